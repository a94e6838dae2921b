package io.schemalog.router.forwarding;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Who chooses the {@code AUTO_INCREMENT} values of an insert. Only MySQL's set {@code
 * LAST_INSERT_ID()}.
 */
public enum KeyOrigin {
  GENERATED,
  GIVEN,
  /** The rows differ, or a value is computed or is 0, whose meaning depends on the mode. */
  UNKNOWN;

  /** Returns the origin in a table with {@code definition}. */
  public static KeyOrigin of(
      Statement.Insert insert, TableDefinition definition, @Nullable Object[] arguments) {
    List<String> names =
        insert.columnNames().isEmpty()
            ? definition.columns().stream()
                .filter(column -> !column.invisible())
                .map(Column::name)
                .toList()
            : insert.columnNames();
    for (int index = 0; index < names.size(); index++) {
      int ordinal = definition.resolveOrdinal(names.get(index));
      if (ordinal < 0) {
        return UNKNOWN;
      } else if (definition.columns().get(ordinal).autoIncrement()) {
        return ofColumn(insert.rows(), index, arguments);
      }
    }
    return GENERATED;
  }

  private static KeyOrigin ofColumn(
      List<Expression.Row> rows, int index, @Nullable Object[] arguments) {
    Set<KeyOrigin> origins = new HashSet<>();
    for (Expression.Row row : rows) {
      origins.add(
          index < row.operands().size()
              ? ofExpression(row.operands().get(index), arguments)
              : GENERATED);
    }
    return origins.size() == 1 ? origins.iterator().next() : UNKNOWN;
  }

  private static KeyOrigin ofExpression(Expression expression, @Nullable Object[] arguments) {
    return switch (expression) {
      case Expression.Literal literal -> ofValue(literal.value());
      case Expression.Parameter(int index) -> ofValue(arguments[index]);
      case Expression.Operation operation when operation.operator().equals("DEFAULT") -> GENERATED;
      default -> UNKNOWN;
    };
  }

  private static KeyOrigin ofValue(@Nullable Object value) {
    return value == null
        ? GENERATED
        : value instanceof Long number && number != 0 ? GIVEN : UNKNOWN;
  }
}
