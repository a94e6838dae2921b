/**
 * Queries from SQL text to plans: lifts the literals and the table name out of a statement, parses
 * and plans each remaining shape once, routes it to shards, and merges their results by name.
 */
@NullMarked
package io.schemalog.sql.query;

import org.jspecify.annotations.NullMarked;
