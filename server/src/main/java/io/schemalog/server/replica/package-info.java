/** Runs a member of the replicated log on a real event loop, disk and network. */
@NullMarked
package io.schemalog.server.replica;

import org.jspecify.annotations.NullMarked;
