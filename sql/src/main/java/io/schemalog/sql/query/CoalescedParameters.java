package io.schemalog.sql.query;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.ValueCoercion;
import io.schemalog.plan.Arithmetic;
import io.schemalog.plan.DateText;
import io.schemalog.plan.Expression;
import io.schemalog.plan.NumericText;
import io.schemalog.plan.Operator;
import java.time.LocalDateTime;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the placeholders in a COALESCE that MySQL types as numbers, dates or times, from its other
 * operands. A string argument is converted there, whereas a string literal makes the result text.
 * So is one that is compared with a computed number, whereas a string literal is a DOUBLE.
 */
final class CoalescedParameters {
  /** Stands for any number that may have a fraction, as BIGINT does for any integer. */
  static final ColumnType FRACTIONAL = ColumnType.DOUBLE;

  /** Stands for a number beside a string literal, where an argument that is none stays text. */
  private static final ColumnType NUMBER_OR_TEXT = ColumnType.of(TypeKind.FLOAT);

  private static final ColumnType TEXT = ColumnType.of(TypeKind.TEXT);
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
    new ParameterWalker(definition, (expression, _) -> finder.visitExpression(expression, null))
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
      if (isNumber(type) || type.equals(NUMBER_OR_TEXT)) {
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

  /**
   * Returns the value that a read gives to {@code text}, which is not valid for {@code type}, or
   * else {@code text}.
   */
  static @Nullable Object convertInvalidArgument(String text, ColumnType type) {
    if ((type.kind() == TypeKind.DATE || type.equals(DATETIME)) && DateText.isNullArgument(text)) {
      return null;
    }
    return isNumber(type)
        ? Arithmetic.toExactOperand(NumericText.findPrefix(text, type.equals(ColumnType.BIGINT)))
        : text;
  }

  /**
   * Returns {@code shape} with each placeholder in {@code valueIndexes} negated twice. An argument
   * that is not a number then fails the statement, but only if it is evaluated.
   */
  static Shape requireNumbers(Shape shape, ScannedStatement scanned, BitSet valueIndexes) {
    if (valueIndexes.isEmpty()) {
      return shape;
    }
    int[] slots = ParameterWalker.listSlots(shape, scanned);
    BitSet numericSlots = new BitSet();
    valueIndexes.stream().forEach(index -> numericSlots.set(slots[index]));
    return shape.withStatement(
        new StatementRewriter(expression -> negateTwice(expression, numericSlots))
            .rewriteStatement(shape.getStatement()));
  }

  private static Expression negateTwice(Expression expression, BitSet slots) {
    return switch (expression) {
      case Expression.Parameter(int slot) when slots.get(slot) ->
          new Expression.Call(
              Operator.NEGATE, List.of(new Expression.Call(Operator.NEGATE, List.of(expression))));
      case Expression.Call call when call.operator() != Operator.IS_NULL || !call.isConstant() ->
          new Expression.Call(
              call.operator(),
              call.operands().stream().map(operand -> negateTwice(operand, slots)).toList(),
              call.collation());
      default -> expression;
    };
  }

  static boolean isNumber(ColumnType type) {
    return type.equals(ColumnType.BIGINT) || type.equals(FRACTIONAL);
  }

  /** Returns the type of a placeholder under two definitions, or null if they disagree. */
  static @Nullable ColumnType mergeTypes(ColumnType type, @Nullable ColumnType other) {
    if (type.equals(other)) {
      return type;
    }
    return other != null && isNumber(type) && isNumber(other) ? FRACTIONAL : null;
  }

  /** {@code outerType} is that of the COALESCE of which {@code expression} is an operand. */
  private void visitExpression(Expression expression, @Nullable ColumnType outerType) {
    if (!(expression instanceof Expression.Call call)) {
      return;
    }
    boolean isCoalesce = call.operator() == Operator.COALESCE;
    ColumnType type = null;
    if (isCoalesce) {
      type =
          call.operands().stream().allMatch(this::isPlaceholder)
              ? outerType
              : inferArgumentType(call);
    } else if (call.operator().isComparison() && call.operator() != Operator.LIKE) {
      type = inferComparedType(call.operands());
    }
    for (Expression operand : call.operands()) {
      if (type != null
          && type.collation() == null
          && operand instanceof Expression.Parameter(int slot)
          && isPlaceholder(operand)) {
        typesBySlot.put(slot, type);
      }
      visitExpression(operand, isCoalesce ? type : null);
    }
  }

  /** Returns the type of the placeholders in a comparison of computed numbers, or else null. */
  private @Nullable ColumnType inferComparedType(List<Expression> operands) {
    List<Expression> others =
        isPlaceholder(operands.getFirst()) ? operands : operands.subList(0, 1);
    List<ColumnType> types = listTypes(others.stream());
    return others.stream().noneMatch(Expression.Name.class::isInstance)
            && types.stream().allMatch(CoalescedParameters::isNumber)
        ? combineTypes(types)
        : null;
  }

  private ColumnType inferArgumentType(Expression.Call coalesce) {
    ColumnType type = inferCommonType(coalesce);
    boolean startsWithNumber =
        flattenOperands(coalesce)
            .filter(operand -> !isPlaceholder(operand))
            .map(this::inferWidestType)
            .limit(1)
            .anyMatch(CoalescedParameters::isNumber);
    boolean hasTextColumn =
        listTypes(flattenOperands(coalesce).filter(operand -> !operand.isConstant()))
            .contains(TEXT);
    return type.equals(TEXT) && startsWithNumber && !hasTextColumn ? NUMBER_OR_TEXT : type;
  }

  private ColumnType inferCommonType(Expression.Call coalesce) {
    if (coalesce.isConstant()
        && coalesce.operands().stream()
            .filter(operand -> !isPlaceholder(operand))
            .limit(1)
            .anyMatch(this::isNull)) {
      return TEXT;
    }
    return Objects.requireNonNullElse(combineTypes(listTypes(flattenOperands(coalesce))), TEXT);
  }

  private List<ColumnType> listTypes(Stream<Expression> operands) {
    return operands
        .filter(operand -> !isPlaceholder(operand) && !isNull(operand))
        .map(this::inferWidestType)
        .toList();
  }

  private static @Nullable ColumnType combineTypes(List<ColumnType> types) {
    if (types.stream().map(CoalescedParameters::isNumber).distinct().count() > 1) {
      return TEXT;
    }
    return Stream.concat(
            Stream.of(TEXT, FRACTIONAL, ColumnType.BIGINT).filter(types::contains), types.stream())
        .findFirst()
        .orElse(null);
  }

  private boolean isNull(Expression operand) {
    return operand instanceof Expression.Parameter(int slot)
        ? slotValues[slot] == null
        : operand instanceof Expression.Constant constant && constant.value() == null;
  }

  private boolean isPlaceholder(Expression operand) {
    return operand instanceof Expression.Parameter(int slot)
        && ScannedStatement.PLACEHOLDER.equals(slotValues[slot]);
  }

  private static Stream<Expression> flattenOperands(Expression expression) {
    return expression instanceof Expression.Call call && call.operator() == Operator.COALESCE
        ? call.operands().stream().flatMap(CoalescedParameters::flattenOperands)
        : Stream.of(expression);
  }

  /** Returns TEXT for an operand that converts no argument. */
  private ColumnType inferWidestType(Expression operand) {
    return switch (operand) {
      case Expression.Call call ->
          switch (call.operator()) {
            case CONCAT -> TEXT;
            case NOW -> DATETIME;
            case CURRENT_DATE -> ColumnType.of(TypeKind.DATE);
            case COALESCE -> inferCommonType(call);
            case DIVIDE -> FRACTIONAL;
            case NEGATE, ADD, SUBTRACT, MULTIPLY, MODULO ->
                ColumnType.BIGINT.equals(combineTypes(listTypes(call.operands().stream())))
                    ? ColumnType.BIGINT
                    : FRACTIONAL;
            default -> ColumnType.BIGINT;
          };
      case Expression.Name(_, String name) when definition.resolveOrdinal(name) >= 0 ->
          getWidestType(definition.columnTypes().get(definition.resolveOrdinal(name)).family());
      case Expression.Parameter(int slot) -> getLiteralType(slotValues[slot]);
      case Expression.Constant constant -> getLiteralType(constant.value());
      default -> TEXT;
    };
  }

  private static ColumnType getLiteralType(@Nullable Object value) {
    return value instanceof Long ? ColumnType.BIGINT : value instanceof Number ? FRACTIONAL : TEXT;
  }

  private static ColumnType getWidestType(TypeKind.Family family) {
    return switch (family) {
      case INTEGER, BIT, YEAR -> ColumnType.BIGINT;
      case DECIMAL, FLOAT, DOUBLE -> FRACTIONAL;
      case DATE -> ColumnType.of(TypeKind.DATE);
      case DATETIME -> DATETIME;
      case TIME -> ColumnType.of(TypeKind.TIME, 0, 6);
      case STRING, BYTES, ENUM, SET, JSON -> TEXT;
    };
  }
}
