package io.schemalog.sql.routing;

import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Expression.ColumnReference;
import io.schemalog.sql.dml.Expression.Operation;
import io.schemalog.sql.dml.Expression.Row;
import io.schemalog.sql.dml.Expression.Subquery;
import io.schemalog.sql.dml.Query;
import io.schemalog.sql.routing.Relation.Origin;
import io.schemalog.sql.routing.Relation.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a true condition implies about one table's key. Only comparisons count, which are
 * never true for the NULL that an outer join supplies.
 *
 * @param subqueryColumns returns the columns of a subquery, or null if they are not known
 */
record ConditionAnalysis(
    TableUse use, Scope scope, Function<Query, @Nullable List<Output>> subqueryColumns) {
  @Nullable KeyBound findBound(Expression condition) {
    if (!(condition instanceof Operation(String operator, List<Expression> operands))) {
      return null;
    }
    return switch (operator) {
      case "AND" -> requireAll(operands, this::findBound);
      case "OR" -> requireAny(operands, this::findBound);
      case "=" ->
          requireAll(
              List.of(operands, operands.reversed()),
              pair ->
                  pair.getFirst() instanceof Row
                      ? findListBound(pair.getFirst(), List.of(pair.getLast()))
                      : findEquality(pair.getFirst(), pair.getLast()));
      case "IN" ->
          operands.getLast() instanceof Row list
              ? findListBound(operands.getFirst(), list.operands())
              : findEquality(operands.getFirst(), operands.getLast());
      case "<", "<=", ">", ">=" ->
          requireAll(
              List.of(true, false),
              isKeyFirst ->
                  findInequality(
                      operator, isKeyFirst ? operands : operands.reversed(), isKeyFirst));
      case "BETWEEN" ->
          findEquality(operands.getFirst(), operands.get(1)) instanceof KeyBound.Constant low
                  && findEquality(operands.getFirst(), operands.getLast())
                      instanceof KeyBound.Constant high
              ? new KeyBound.Between(low.value(), high.value(), true)
              : null;
      default -> null;
    };
  }

  /**
   * Returns the bound of {@code use} if the columns {@code target} and {@code source} are equal.
   */
  static @Nullable KeyBound findBound(TableUse use, Origin target, Origin source) {
    if (!(target instanceof Origin.Stored stored)
        || !stored.isDirect()
        || !stored.use().equals(use)
        || !stored.isKey()) {
      return null;
    }
    return switch (source) {
      case Origin.Constant(Expression value) -> new KeyBound.Constant(value);
      case Origin.Stored other when other.isKey() && areColocated(use, other.use()) ->
          new KeyBound.KeyOf(other.use());
      default -> null;
    };
  }

  static boolean areColocated(TableUse first, TableUse second) {
    return first.key != null && second.key != null && first.key.isColocatedWith(second.key);
  }

  /** {@code operands} begin with the one that may be the key. */
  private @Nullable KeyBound findInequality(
      String operator, List<Expression> operands, boolean isKeyFirst) {
    if (!(operands.getFirst() instanceof ColumnReference column)
        || !(findEquality(column, operands.getLast()) instanceof KeyBound.Constant constant)) {
      return null;
    }
    boolean isUpper = operator.startsWith("<") == isKeyFirst;
    return new KeyBound.Between(
        isUpper ? null : constant.value(),
        isUpper ? constant.value() : null,
        operator.endsWith("="));
  }

  private @Nullable KeyBound findListBound(Expression left, List<Expression> items) {
    List<Expression> values = new ArrayList<>();
    for (Expression item : items) {
      KeyBound bound = findEquality(left, item);
      if (!(bound instanceof KeyBound.Constant(Expression value))) {
        return items.size() == 1 && bound instanceof KeyBound.KeyOf ? bound : null;
      }
      values.add(value);
    }
    return new KeyBound.Listed(values);
  }

  private @Nullable KeyBound findEquality(Expression left, Expression right) {
    List<Expression> targets = left instanceof Row row ? row.operands() : List.of(left);
    List<KeyBound> bounds = new ArrayList<>();
    for (int index = 0; index < targets.size(); index++) {
      if (targets.get(index) instanceof ColumnReference column && use.isKeyName(column.name())) {
        KeyBound bound =
            findBound(use, scope.resolveColumn(column), findSource(right, index, targets.size()));
        if (bound != null) {
          bounds.add(bound);
        }
      }
    }
    return combine(bounds, KeyBound.AllOf::new);
  }

  /** Returns the origin of element {@code index} of {@code value}, a row of {@code width}. */
  private Origin findSource(Expression value, int index, int width) {
    if (value instanceof Subquery(Query query)) {
      List<Output> columns = subqueryColumns.apply(query);
      return columns != null && columns.size() == width
          ? columns.get(index).origin()
          : Origin.UNKNOWN;
    }
    if (value instanceof Row(List<Expression> elements)) {
      return elements.size() == width ? findSource(elements.get(index), 0, 1) : Origin.UNKNOWN;
    }
    return width == 1 ? findOrigin(value, scope) : Origin.UNKNOWN;
  }

  static Origin findOrigin(Expression value, Scope scope) {
    return switch (value) {
      case ColumnReference column -> scope.resolveColumn(column);
      case Expression.Literal _, Expression.Parameter _ -> new Origin.Constant(value);
      // Drivers write binary arguments so. The key's type decides whether the bytes count.
      case Operation(String operator, List<Expression> operands)
          when operator.equals("_BINARY")
              && operands.getFirst() instanceof Expression.Literal(byte[] _) ->
          new Origin.Constant(operands.getFirst());
      default -> Origin.UNKNOWN;
    };
  }

  private static <T> @Nullable KeyBound requireAll(
      List<T> parts, Function<T, @Nullable KeyBound> finder) {
    List<KeyBound> bounds = new ArrayList<>();
    for (T part : parts) {
      KeyBound bound = finder.apply(part);
      if (bound != null) {
        bounds.add(bound);
      }
    }
    return combine(bounds, KeyBound.AllOf::new);
  }

  private static @Nullable KeyBound requireAny(
      List<Expression> alternatives, Function<Expression, @Nullable KeyBound> finder) {
    List<KeyBound> bounds = new ArrayList<>();
    for (Expression alternative : alternatives) {
      KeyBound bound = finder.apply(alternative);
      if (bound == null) {
        return null;
      }
      bounds.add(bound);
    }
    return combine(bounds, KeyBound.AnyOf::new);
  }

  private static @Nullable KeyBound combine(
      List<KeyBound> bounds, Function<List<KeyBound>, KeyBound> combiner) {
    return bounds.isEmpty()
        ? null
        : bounds.size() == 1 ? bounds.getFirst() : combiner.apply(bounds);
  }
}
