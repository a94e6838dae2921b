/**
 * Adds best-effort datagrams to a connection. On a mostly idle TCP connection nearly every message
 * costs a second packet, its acknowledgement; a datagram costs one. See journal/datagrams.md.
 */
@NullMarked
package io.schemalog.protocol.datagram;

import org.jspecify.annotations.NullMarked;
