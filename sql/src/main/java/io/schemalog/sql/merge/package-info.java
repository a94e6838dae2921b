/** Rewrites a query for several MySQL shards, and plans how their rows are merged. */
@NullMarked
package io.schemalog.sql.merge;

import org.jspecify.annotations.NullMarked;
