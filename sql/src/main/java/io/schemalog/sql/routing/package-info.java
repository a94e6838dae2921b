/**
 * Proves on which shards the rows of a statement are, under the user's placement. What it cannot
 * prove counts as every shard.
 */
@NullMarked
package io.schemalog.sql.routing;

import org.jspecify.annotations.NullMarked;
