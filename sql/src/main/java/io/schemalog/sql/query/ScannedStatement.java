package io.schemalog.sql.query;

import org.jspecify.annotations.Nullable;

/**
 * A statement split into its shape and what varies between statements of that shape.
 *
 * @param values the lifted literals and the placeholders, in order of appearance
 * @param rowTemplates for each row of an INSERT's VALUES, which row of the shape it is like
 */
record ScannedStatement(
    ShapeKey key,
    @Nullable String databaseName,
    String tableName,
    @Nullable Object[] values,
    int placeholderCount,
    int[] rowTemplates) {
  /** Stands in {@link #values} for an argument of a prepared statement. */
  static final Object PLACEHOLDER = new Object();
}
