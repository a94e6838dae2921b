package io.schemalog.sql.query.syntax;

import io.schemalog.catalog.Collation;
import io.schemalog.plan.CollationRules;
import org.jspecify.annotations.Nullable;

/**
 * A statement split into its shape and what varies between statements of that shape.
 *
 * @param values the lifted literals and the placeholders, in order of appearance
 * @param rowTemplates for each row of an INSERT's VALUES, which row of the shape it is like
 * @param introducedCollation null, or the collation that introducers give to the literals that have
 *     one, which is {@link CollationRules#INTRODUCED} if there are several
 */
public record ScannedStatement(
    ShapeKey key,
    @Nullable String databaseName,
    String tableName,
    @Nullable Object[] values,
    int placeholderCount,
    int[] rowTemplates,
    @Nullable Collation introducedCollation) {
  /** Stands in {@link #values} for an argument of a prepared statement. */
  public static final Object PLACEHOLDER = new Object();
}
