/** Runs a member of the replicated log on a real event loop, disk and network. */
@NullMarked
package io.schemalog.agent.replica;

import org.jspecify.annotations.NullMarked;
