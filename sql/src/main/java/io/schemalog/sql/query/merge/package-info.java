/** Merges the results of a query on several stand-in shards. */
@NullMarked
package io.schemalog.sql.query.merge;

import org.jspecify.annotations.NullMarked;
