package io.schemalog.sql.routing;

import io.schemalog.sql.dml.Expression.ColumnReference;
import io.schemalog.sql.dml.Query;
import io.schemalog.sql.routing.Relation.Origin;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The names that an expression can use: those of its own tables, and then those of outer queries.
 *
 * @param items the select list, whose aliases a subquery may prefer to a column
 * @param outer null if no other name is known
 */
record Scope(@Nullable Relation relation, List<Query.Item> items, @Nullable Scope outer) {
  static final Scope EMPTY = new Scope(null, List.of(), null);

  Origin resolveColumn(ColumnReference column) {
    Origin origin =
        relation == null ? Origin.ABSENT : relation.resolveColumn(column.table(), column.name());
    if (!origin.equals(Origin.ABSENT)) {
      return origin;
    }
    return outer == null || hasAlias(column) || outer.hasAlias(column)
        ? Origin.UNKNOWN
        : outer.resolveColumn(column);
  }

  private boolean hasAlias(ColumnReference column) {
    return column.table() == null
        && items.stream().anyMatch(item -> column.name().equalsIgnoreCase(item.alias()));
  }
}
