/** The messages with which a router runs planned statements on a server. */
@NullMarked
package io.schemalog.protocol.query;

import org.jspecify.annotations.NullMarked;
