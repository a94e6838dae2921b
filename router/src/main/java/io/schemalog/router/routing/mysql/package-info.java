/** Statements and commits on MySQL shards, which run the client's SQL. */
@NullMarked
package io.schemalog.router.routing.mysql;

import org.jspecify.annotations.NullMarked;
