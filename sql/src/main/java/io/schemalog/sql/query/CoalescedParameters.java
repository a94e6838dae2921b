package io.schemalog.sql.query;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.ValueCoercion;
import io.schemalog.plan.Arithmetic;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Operator;
import java.time.LocalDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the placeholders in a COALESCE that MySQL types as numbers, dates or times, from its other
 * operands. A string argument is converted there, whereas a string literal makes the result text.
 */
final class CoalescedParameters {
  private static final ColumnType DATETIME = ColumnType.of(TypeKind.DATETIME, 0, 6);

  private final TableDefinition definition;
  private final @Nullable Object[] slotValues;
  private final Map<Integer, ColumnType> typesBySlot = new HashMap<>();

  private CoalescedParameters(TableDefinition definition, @Nullable Object[] slotValues) {
    this.slotValues = slotValues;
    this.definition = definition;
  }

  /** Returns the types of those placeholders, by their index in {@link ScannedStatement#values}. */
  static Map<Integer, ColumnType> findTypes(
      Shape shape, ScannedStatement scanned, TableDefinition definition) {
    CoalescedParameters finder =
        new CoalescedParameters(definition, ParameterWalker.listSlotValues(shape, scanned));
    new ParameterWalker(definition, (expression, _) -> finder.visitExpression(expression, true))
        .visitStatement(shape.getStatement());
    int[] slots = ParameterWalker.listSlots(shape, scanned);
    Map<Integer, ColumnType> types = new HashMap<>();
    for (int index = 0; index < slots.length; index++) {
      ColumnType type = finder.typesBySlot.get(slots[index]);
      if (type != null) {
        types.put(index, type);
      }
    }
    return types;
  }

  /** Returns the value of {@code type} that is all of {@code text}, or else {@code text}. */
  static Object convertArgument(String text, ColumnType type) {
    try {
      if (type.equals(ColumnType.BIGINT)) {
        return Arithmetic.toExactOperand(text);
      } else if (type.kind() == TypeKind.DATE
          && ValueCoercion.coerce(text, DATETIME, "") instanceof LocalDateTime dateTime
          && dateTime.toLocalTime().toNanoOfDay() > 0) {
        return dateTime;
      }
      return ValueCoercion.coerce(text, type, "");
    } catch (SqlException invalid) {
      return text;
    }
  }

  /** {@code acceptsNumber} is false in a comparison that would refuse a number. */
  private void visitExpression(Expression expression, boolean acceptsNumber) {
    if (!(expression instanceof Expression.Call call)) {
      return;
    }
    List<Expression> operands = call.operands();
    if (call.operator() == Operator.COALESCE) {
      operands = flattenOperands(call).toList();
      List<ColumnType> types =
          operands.stream()
              .filter(operand ->
                  operand instanceof Expression.Name || operand instanceof Expression.Call)
              .map(this::inferWidestType)
              .distinct()
              .toList();
      if (types.isEmpty() && acceptsNumber && startsWithNumericLiteral(operands)) {
        types = List.of(ColumnType.BIGINT);
      }
      for (Expression operand : operands) {
        if (operand instanceof Expression.Parameter(int slot)
            && !types.isEmpty()
            && types.stream().allMatch(type -> type.collation() == null)) {
          typesBySlot.put(
              slot, types.contains(ColumnType.BIGINT) ? ColumnType.BIGINT : types.getFirst());
        }
      }
    }
    boolean refusesNumbers =
        call.operator() == Operator.LIKE
            || (call.operator().isComparison()
                && operands.stream()
                    .anyMatch(operand ->
                        operand instanceof Expression.Name
                            && !inferWidestType(operand).equals(ColumnType.BIGINT)));
    operands.forEach(operand -> visitExpression(operand, !refusesNumbers));
  }

  /** Returns whether the first of {@code operands} that is not a placeholder is a number. */
  private boolean startsWithNumericLiteral(List<Expression> operands) {
    for (Expression operand : operands) {
      Object value =
          operand instanceof Expression.Parameter(int slot)
              ? slotValues[slot]
              : ((Expression.Constant) operand).value();
      if (!ScannedStatement.PLACEHOLDER.equals(value)) {
        return value instanceof Number;
      }
    }
    return false;
  }

  private static Stream<Expression> flattenOperands(Expression expression) {
    return expression instanceof Expression.Call call && call.operator() == Operator.COALESCE
        ? call.operands().stream().flatMap(CoalescedParameters::flattenOperands)
        : Stream.of(expression);
  }

  /** Returns BIGINT for any number, and TEXT for an operand that converts no argument. */
  private ColumnType inferWidestType(Expression operand) {
    TypeKind.Family family = TypeKind.Family.STRING;
    if (operand instanceof Expression.Call call) {
      family =
          switch (call.operator()) {
            case CONCAT -> TypeKind.Family.STRING;
            case NOW -> TypeKind.Family.DATETIME;
            case CURRENT_DATE -> TypeKind.Family.DATE;
            default -> TypeKind.Family.INTEGER;
          };
    } else if (operand instanceof Expression.Name(_, String name)
        && definition.resolveOrdinal(name) >= 0) {
      family = definition.columns().get(definition.resolveOrdinal(name)).type().family();
    }
    return switch (family) {
      case INTEGER, DECIMAL, FLOAT, DOUBLE, BIT, YEAR -> ColumnType.BIGINT;
      case DATE -> ColumnType.of(TypeKind.DATE);
      case DATETIME -> DATETIME;
      case TIME -> ColumnType.of(TypeKind.TIME, 0, 6);
      case STRING, BYTES, ENUM, SET, JSON -> ColumnType.of(TypeKind.TEXT);
    };
  }
}
