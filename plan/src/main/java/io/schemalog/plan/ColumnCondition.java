package io.schemalog.plan;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct that compares a column with constants, so that a key can find the rows that satisfy
 * it.
 *
 * @param conjunct the conjunct that implies this condition
 * @param column a {@link Expression.Field} or an {@link Expression.Name}
 * @param operator IN, which also stands for equality, or an inequality with one value
 */
public record ColumnCondition(
    Expression conjunct, Expression column, Operator operator, List<Expression> values) {

  public static List<ColumnCondition> findAll(List<Expression> conjuncts) {
    return conjuncts.stream().flatMap(conjunct -> extract(conjunct).stream()).toList();
  }

  /**
   * Returns the key values for which an IN condition can be true, or null if a key cannot find its
   * rows; see {@link KeyValues#convert}.
   */
  public @Nullable List<Object> evaluateKeyValues(Evaluator evaluator, ColumnType type) {
    if (operator != Operator.IN && !KeyValues.supportsRanges(type)) {
      return null;
    }
    List<Object> keyValues = new ArrayList<>(values.size());
    for (Expression value : values) {
      if (type.kind() == TypeKind.DOUBLE
          && type.length() > 0
          && !FixedScaleEquality.isLiteral(value)) {
        return null;
      }
      Object keyValue = KeyValues.convert(evaluator.evaluate(value, FieldValues.NONE), type);
      if (keyValue == null) {
        return null;
      }
      if (!KeyValues.NO_MATCH.equals(keyValue)) {
        keyValues.add(keyValue);
      }
    }
    return KeyValues.hasBoundedKeys(keyValues, type) ? keyValues : null;
  }

  private static List<ColumnCondition> extract(Expression conjunct) {
    if (!(conjunct instanceof Expression.Call call)) {
      return List.of();
    }
    List<Expression> operands = call.operands();
    return switch (call.operator()) {
      case IN -> create(call, operands.get(0), Operator.IN, operands.subList(1, operands.size()));
      case EQUAL -> createEitherWay(call, Operator.IN, Operator.IN);
      case LESS -> createEitherWay(call, Operator.LESS, Operator.GREATER);
      case GREATER -> createEitherWay(call, Operator.GREATER, Operator.LESS);
      case LESS_OR_EQUAL ->
          createEitherWay(call, Operator.LESS_OR_EQUAL, Operator.GREATER_OR_EQUAL);
      case GREATER_OR_EQUAL ->
          createEitherWay(call, Operator.GREATER_OR_EQUAL, Operator.LESS_OR_EQUAL);
      case BETWEEN ->
          Stream.of(
                  create(call, operands.get(0), Operator.GREATER_OR_EQUAL, operands.subList(1, 2)),
                  create(call, operands.get(0), Operator.LESS_OR_EQUAL, operands.subList(2, 3)))
              .flatMap(List::stream)
              .toList();
      case OR -> mergeAlternatives(call);
      default -> List.of();
    };
  }

  /** Turns {@code id = 1 OR id IN (2, 3)} into one IN condition. */
  private static List<ColumnCondition> mergeAlternatives(Expression.Call disjunction) {
    Set<Expression> columns = new HashSet<>();
    List<Expression> values = new ArrayList<>();
    for (Expression alternative : disjunction.operands()) {
      List<ColumnCondition> conditions = extract(alternative);
      if (conditions.isEmpty() || conditions.getFirst().operator() != Operator.IN) {
        return List.of();
      }
      columns.add(conditions.getFirst().column());
      values.addAll(conditions.getFirst().values());
    }
    return columns.size() == 1
        ? create(disjunction, columns.iterator().next(), Operator.IN, values)
        : List.of();
  }

  private static List<ColumnCondition> createEitherWay(
      Expression.Call call, Operator operator, Operator mirrored) {
    List<Expression> operands = call.operands();
    return operands.get(0).isConstant()
        ? create(call, operands.get(1), mirrored, operands.subList(0, 1))
        : create(call, operands.get(0), operator, operands.subList(1, 2));
  }

  private static List<ColumnCondition> create(
      Expression conjunct, Expression column, Operator operator, List<Expression> values) {
    boolean isColumn = column instanceof Expression.Field || column instanceof Expression.Name;
    return isColumn && values.stream().allMatch(Expression::isConstant)
        ? List.of(new ColumnCondition(conjunct, column, operator, List.copyOf(values)))
        : List.of();
  }
}
