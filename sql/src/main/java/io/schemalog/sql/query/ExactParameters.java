package io.schemalog.sql.query;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.plan.Expression;
import io.schemalog.plan.NumericScale;
import io.schemalog.plan.Operator;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the placeholders in arithmetic that MySQL types as integers or DECIMAL, from the other
 * operands or else from the assigned column. A string argument is an exact number there, whereas a
 * string literal is a DOUBLE.
 */
final class ExactParameters {
  /** Among an operator's operands, a later constant prevails. */
  private enum OperandType {
    UNKNOWN,
    INTEGER,
    DECIMAL,
    APPROXIMATE
  }

  private final TableDefinition definition;

  // Indexed like Expression.Parameter, so one element serves all rows of a template.
  private final @Nullable Object[] slotValues;
  private final Map<Integer, OperandType> arithmeticSlots = new HashMap<>();

  private ExactParameters(TableDefinition definition, @Nullable Object[] slotValues) {
    this.definition = definition;
    this.slotValues = slotValues;
  }

  /** Returns the indexes of those placeholders in {@link ScannedStatement#values}. */
  static BitSet findValueIndexes(
      Shape shape, ScannedStatement scanned, TableDefinition definition) {
    return findIndexes(
        shape, scanned, definition, EnumSet.of(OperandType.INTEGER, OperandType.DECIMAL));
  }

  /** Returns the placeholders in arithmetic where an integer argument is a DOUBLE. */
  static BitSet findApproximateIndexes(
      Shape shape, ScannedStatement scanned, TableDefinition definition) {
    return findIndexes(shape, scanned, definition, EnumSet.of(OperandType.APPROXIMATE));
  }

  /** Returns the placeholders in arithmetic that MySQL does not type as integers. */
  static BitSet findFractionalIndexes(
      Shape shape, ScannedStatement scanned, TableDefinition definition) {
    return findIndexes(
        shape, scanned, definition, EnumSet.complementOf(EnumSet.of(OperandType.INTEGER)));
  }

  private static BitSet findIndexes(
      Shape shape, ScannedStatement scanned, TableDefinition definition, Set<OperandType> types) {
    int[] slots = ParameterWalker.listSlots(shape, scanned);
    @Nullable Object[] slotValues = new Object[shape.getParameterCount()];
    for (int index = 0; index < slots.length; index++) {
      if (!ScannedStatement.PLACEHOLDER.equals(slotValues[slots[index]])) {
        slotValues[slots[index]] = scanned.values()[index];
      }
    }
    ExactParameters finder = new ExactParameters(definition, slotValues);
    new ParameterWalker(
            definition,
            (expression, column) ->
                finder.markOperands(expression, finder.getColumnType(column), false))
        .visitStatement(shape.getStatement());
    BitSet indexes = new BitSet();
    for (int index = 0; index < slots.length; index++) {
      indexes.set(
          index,
          finder.arithmeticSlots.containsKey(slots[index])
              && types.contains(finder.arithmeticSlots.get(slots[index]))
              && ScannedStatement.PLACEHOLDER.equals(scanned.values()[index]));
    }
    return indexes;
  }

  private void markOperands(Expression expression, OperandType context, boolean isInArithmetic) {
    if (expression instanceof Expression.Parameter(int slot)) {
      if (isInArithmetic) {
        arithmeticSlots.put(slot, context);
      }
    } else if (expression instanceof Expression.Call call) {
      boolean keepsType = keepsType(call.operator());
      OperandType own = inferCommonType(call.operands());
      for (Expression operand : call.operands()) {
        markOperands(
            operand,
            keepsType && own == OperandType.UNKNOWN ? context : own,
            call.operator().isArithmetic() || (keepsType && isInArithmetic));
      }
    }
  }

  private OperandType inferCommonType(List<Expression> operands) {
    return operands.stream()
        .map(this::inferType)
        .max(Comparator.naturalOrder())
        .orElse(OperandType.UNKNOWN);
  }

  private OperandType inferType(Expression expression) {
    return switch (expression) {
      case Expression.Name name -> getColumnType(name.name());
      case Expression.Call call when keepsType(call.operator()) -> inferCommonType(call.operands());
      case Expression.Parameter(int slot)
          when ScannedStatement.PLACEHOLDER.equals(slotValues[slot]) ->
          OperandType.UNKNOWN;
      default -> {
        NumericScale scale =
            NumericScale.inferScale(expression, parameter -> slotValues[parameter.index()]);
        boolean isDecimal =
            scale.digitCount() > 0
                || (expression instanceof Expression.Field field
                    && field.type().kind() == TypeKind.DECIMAL);
        yield scale.isApproximate()
            ? OperandType.APPROXIMATE
            : isDecimal ? OperandType.DECIMAL : OperandType.INTEGER;
      }
    };
  }

  /** A column that this router has yet to learn of counts as exact, which loses no digit. */
  private OperandType getColumnType(@Nullable String name) {
    if (name == null) {
      return OperandType.UNKNOWN;
    }
    int ordinal = definition.resolveOrdinal(name);
    return ordinal < 0
        ? OperandType.INTEGER
        : inferType(Expression.Field.of(Expression.Source.TABLE, definition, ordinal));
  }

  private static boolean keepsType(Operator operator) {
    return operator.isArithmetic() || operator == Operator.COALESCE;
  }
}
