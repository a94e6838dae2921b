package io.schemalog.plan;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The expressions that can supply the value of nested COALESCE calls. */
final class Alternatives {
  private Alternatives() {}

  static boolean isCoalesce(Expression expression) {
    return expression instanceof Expression.Call call && call.operator() == Operator.COALESCE;
  }

  /** Returns only {@code expression} itself if it is no COALESCE. */
  static List<Expression> list(Expression expression) {
    if (!isCoalesce(expression)) {
      return List.of(expression);
    }
    List<Expression> alternatives = new ArrayList<>();
    for (Expression operand : ((Expression.Call) expression).operands()) {
      alternatives.addAll(list(operand));
    }
    return alternatives;
  }

  static boolean hasColumnOf(Expression expression, TypeKind kind) {
    return hasColumn(expression, type -> type.kind() == kind);
  }

  static boolean hasColumn(Expression expression, Predicate<ColumnType> condition) {
    return isCoalesce(expression)
        ? ((Expression.Call) expression)
            .operands().stream().anyMatch(operand -> hasColumn(operand, condition))
        : expression instanceof Expression.Field field && condition.test(field.type());
  }
}
