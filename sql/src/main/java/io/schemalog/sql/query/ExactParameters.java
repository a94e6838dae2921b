package io.schemalog.sql.query;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.plan.Expression;
import io.schemalog.plan.NumericScale;
import io.schemalog.plan.Operator;
import io.schemalog.sql.query.syntax.ScannedStatement;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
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
  private final Set<Integer> integerComparisonSlots = new HashSet<>();
  private final Set<Expression> integerQuotients = new HashSet<>();
  private final ScannedStatement scanned;
  private final int[] slots;

  ExactParameters(Shape shape, ScannedStatement scanned, TableDefinition definition) {
    this.definition = definition;
    this.scanned = scanned;
    this.slots = ParameterWalker.listSlots(shape, scanned);
    this.slotValues = ParameterWalker.listSlotValues(shape, scanned);
    new ParameterWalker(
            definition,
            (expression, column) -> markOperands(expression, getAssignedType(column), false))
        .visitStatement(shape.getStatement());
    if (shape.getColumnNames().stream().anyMatch(name -> definition.resolveOrdinal(name) < 0)) {
      integerQuotients.clear();
    }
  }

  /** Returns the indexes of those placeholders in {@link ScannedStatement#values}. */
  BitSet findValueIndexes() {
    return findIndexes(EnumSet.of(OperandType.INTEGER, OperandType.DECIMAL));
  }

  /** Returns the placeholders in arithmetic where an integer argument is a DOUBLE. */
  BitSet findApproximateIndexes() {
    return findIndexes(EnumSet.of(OperandType.APPROXIMATE));
  }

  /** Returns the placeholders in arithmetic that MySQL types as integers. */
  BitSet findIntegerIndexes() {
    return findIndexes(EnumSet.of(OperandType.INTEGER));
  }

  /** Returns the placeholders in arithmetic that MySQL does not type as integers. */
  BitSet findFractionalIndexes() {
    return findIndexes(EnumSet.complementOf(EnumSet.of(OperandType.INTEGER)));
  }

  /** Returns the placeholders that are compared with an integer column. */
  BitSet findComparedIndexes() {
    return findPlaceholders(integerComparisonSlots::contains);
  }

  /** Returns the divisions that {@link IntegerQuotients} describes. */
  Set<Expression> getIntegerQuotients() {
    return integerQuotients;
  }

  private BitSet findIndexes(Set<OperandType> types) {
    return findPlaceholders(
        slot -> arithmeticSlots.containsKey(slot) && types.contains(arithmeticSlots.get(slot)));
  }

  private BitSet findPlaceholders(IntPredicate acceptsSlot) {
    BitSet indexes = new BitSet();
    for (int index = 0; index < slots.length; index++) {
      indexes.set(
          index,
          acceptsSlot.test(slots[index])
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
      boolean compares = call.operator().isComparison();
      OperandType own =
          keepsType || compares ? inferCommonType(call.operands()) : OperandType.UNKNOWN;
      if (call.operator() == Operator.DIVIDE
          && own == OperandType.UNKNOWN
          && context == OperandType.INTEGER) {
        integerQuotients.add(call);
      }
      boolean comparesIntegerColumn =
          compares
              && own == OperandType.INTEGER
              && call.operands().stream().anyMatch(Expression.Name.class::isInstance);
      for (Expression operand : call.operands()) {
        if (comparesIntegerColumn && operand instanceof Expression.Parameter(int slot)) {
          integerComparisonSlots.add(slot);
        }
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
      case Expression.Call call when keepsType(call.operator()) -> {
        OperandType common = inferCommonType(call.operands());
        yield switch (call.operator()) {
          case INTEGER_DIVIDE -> OperandType.INTEGER;
          case DIVIDE -> common == OperandType.INTEGER ? OperandType.DECIMAL : common;
          default -> common;
        };
      }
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

  /** Arithmetic that is stored as text keeps the types of its arguments. */
  private OperandType getAssignedType(@Nullable String name) {
    int ordinal = name == null ? -1 : definition.resolveOrdinal(name);
    return ordinal >= 0 && definition.columnTypes().get(ordinal).collation() != null
        ? OperandType.UNKNOWN
        : getColumnType(name);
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
