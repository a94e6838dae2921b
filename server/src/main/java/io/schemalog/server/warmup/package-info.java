/** Runs a primary's code on a scratch shard in memory, before a server starts. */
@NullMarked
package io.schemalog.server.warmup;

import org.jspecify.annotations.NullMarked;
