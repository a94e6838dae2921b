package io.schemalog.sql.query;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Operator;
import io.schemalog.plan.Plan;
import io.schemalog.sql.query.syntax.Statement;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes a shard compute with the wider type that a column has on other shards. Equal rows then have
 * equal values in the expressions that a merge compares or adds.
 *
 * @param typesByOrdinal the wider types, by the ordinal of their column on this shard
 */
public record OperandWidening(Map<Integer, ColumnType> typesByOrdinal) {
  public static final OperandWidening NONE = new OperandWidening(Map.of());

  /**
   * A column in such an expression. A quotient's digits and a number's text depend on its scale.
   */
  public record Operand(String name, boolean dependsOnScale) {}

  /** Returns the widening for a shard with {@code definition}, among all {@code definitions}. */
  public static OperandWidening find(
      Query query, TableDefinition definition, List<TableDefinition> definitions) {
    if (definitions.equals(List.of(definition))
        || !(query.getShape().getStatement() instanceof Statement.Select select)) {
      return NONE;
    }
    Map<Integer, ColumnType> types = new HashMap<>();
    for (Operand operand : listOperands(select)) {
      int ordinal = definition.resolveOrdinal(operand.name());
      for (TableDefinition other : definitions) {
        int otherOrdinal = other.resolveOrdinal(operand.name());
        if (ordinal >= 0 && otherOrdinal >= 0) {
          ColumnType type = types.getOrDefault(ordinal, definition.columnTypes().get(ordinal));
          ColumnType otherType = other.columnTypes().get(otherOrdinal);
          if (needsConversion(operand, type, otherType)) {
            types.put(ordinal, otherType);
          }
        }
      }
    }
    return new OperandWidening(Map.copyOf(types));
  }

  /** Returns the columns in the expressions whose values a merge compares or adds across shards. */
  public static Set<Operand> listOperands(Statement.Select select) {
    Set<Operand> operands = new LinkedHashSet<>();
    List<Statement.Ordering> order = select.selection().order();
    if (select.distinct() || order.stream().anyMatch(Statement.Ordering::positional)) {
      select.items().forEach(item -> addOperands(item.expression(), false, operands));
    }
    order.forEach(ordering -> addOperands(ordering.expression(), false, operands));
    for (Plan.Aggregate aggregate : select.aggregates()) {
      addOperands(aggregate.argument(), false, operands);
    }
    return operands;
  }

  /** Returns {@code operand}, converted if it is a column that has a wider type. */
  Expression convertOperand(Expression operand) {
    ColumnType type =
        operand instanceof Expression.Field field && field.source() == Expression.Source.TABLE
            ? typesByOrdinal.get(field.ordinal())
            : null;
    if (type == null) {
      return operand;
    }
    if (isTime(type)) {
      return new Expression.Call(
          Operator.WIDEN_TIME, List.of(operand, new Expression.Constant((long) type.scale())));
    }
    Object one =
        type.kind() == TypeKind.DOUBLE
            ? Double.valueOf(1)
            : BigDecimal.ONE.setScale(type.scale() - ((Expression.Field) operand).type().scale());
    return new Expression.Call(Operator.MULTIPLY, List.of(operand, new Expression.Constant(one)));
  }

  private static void addOperands(
      @Nullable Expression expression, boolean dependsOnScale, Set<Operand> operands) {
    if (expression instanceof Expression.Call call) {
      boolean usesScale =
          (dependsOnScale && !call.operator().isComparison() && call.operator() != Operator.IS_NULL)
              || call.operator() == Operator.DIVIDE
              || call.operator() == Operator.CONCAT
              || call.operator() == Operator.LIKE;
      for (Expression operand : call.operands()) {
        if (operand instanceof Expression.Name name) {
          operands.add(new Operand(name.name(), usesScale));
        } else {
          addOperands(operand, usesScale, operands);
        }
      }
    }
  }

  private static boolean needsConversion(Operand operand, ColumnType type, ColumnType other) {
    if (isTime(other)) {
      return operand.dependsOnScale()
          && TypeConversion.isWidening(type, other)
          && (other.family() != type.family() || other.scale() > type.scale());
    }
    return TypeConversion.isWidening(type, other)
        && (other.kind() == TypeKind.DECIMAL
            ? operand.dependsOnScale() && other.scale() > type.scale()
            : type.kind() == TypeKind.FLOAT && other.kind() == TypeKind.DOUBLE);
  }

  private static boolean isTime(ColumnType type) {
    return type.family() == TypeKind.Family.DATETIME || type.family() == TypeKind.Family.TIME;
  }
}
