package io.schemalog.sql.query.syntax;

import io.schemalog.plan.ColumnCondition;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Operator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the lists of values to which a WHERE clause restricts its columns, if these are never NULL.
 * A row with such a value need not match, so the lists choose shards but replace no condition.
 */
public final class ImpliedEqualities {
  private ImpliedEqualities() {}

  /** Returns the conditions, those with the fewest values first. */
  public static List<ColumnCondition> findAll(List<Expression> conjuncts) {
    List<ColumnCondition> conditions = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      findValues(conjunct)
          .forEach((name, values) ->
              conditions.add(
                  new ColumnCondition(
                      conjunct,
                      new Expression.Name(Expression.Source.TABLE, name),
                      Operator.IN,
                      values)));
    }
    conditions.sort(Comparator.comparingInt(condition -> condition.values().size()));
    return List.copyOf(conditions);
  }

  private static Map<String, List<Expression>> findValues(Expression condition) {
    Map<String, List<Expression>> valuesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    if (!(condition instanceof Expression.Call(Operator operator, List<Expression> operands, _))) {
      return valuesByName;
    }
    switch (operator) {
      case AND ->
          operands.forEach(operand -> findValues(operand).forEach(valuesByName::putIfAbsent));
      case OR -> {
        valuesByName.putAll(findValues(operands.getFirst()));
        for (Expression operand : operands.subList(1, operands.size())) {
          Map<String, List<Expression>> alternative = findValues(operand);
          valuesByName.keySet().removeIf(name -> !alternative.containsKey(name));
          valuesByName.forEach(
              (name, values) -> values.addAll(alternative.getOrDefault(name, List.of())));
        }
      }
      case NULL_SAFE_EQUAL ->
          valuesByName.putAll(findValues(new Expression.Call(Operator.EQUAL, operands)));
      default -> {
        for (ColumnCondition direct : ColumnCondition.findAll(List.of(condition))) {
          if (direct.operator() == Operator.IN) {
            valuesByName.put(
                ((Expression.Name) direct.column()).name(), new ArrayList<>(direct.values()));
          }
        }
      }
    }
    return valuesByName;
  }
}
