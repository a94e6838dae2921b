/** Authenticated, framed connections between processes, and the event loop that runs them. */
@NullMarked
package io.schemalog.protocol.transport;

import org.jspecify.annotations.NullMarked;
