package io.schemalog.sql.dml;

import io.schemalog.sql.parser.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@code FROM} clause, or a part of one. An alias that is not written is the table's name. */
public sealed interface TableReference {
  /** A table or a view. */
  record Table(TableName name, String alias) implements TableReference {}

  /** A use of the innermost common table of that name. */
  record CommonTableUse(String name, String alias) implements TableReference {}

  /** A subquery. {@code columnNames} is empty if it has no list. */
  record Derived(Query query, boolean isLateral, String alias, List<String> columnNames)
      implements TableReference {}

  /** A {@code JSON_TABLE} of {@code document}. */
  record JsonTable(Expression document, String alias) implements TableReference {}

  /** A join. A comma is an inner join without a condition. */
  record Join(
      JoinKind kind,
      TableReference left,
      TableReference right,
      @Nullable Expression condition,
      List<String> usingColumns,
      boolean isNatural)
      implements TableReference {
    static Join createCrossJoin(TableReference left, TableReference right) {
      return new Join(JoinKind.INNER, left, right, null, List.of(), false);
    }
  }

  /** Which operand keeps its rows that have no match. */
  enum JoinKind {
    INNER,
    LEFT,
    RIGHT
  }
}
