package io.schemalog.plan;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.collation.Collator;
import io.schemalog.catalog.row.KeyCodec;
import io.schemalog.codec.MalformedDataException;
import java.math.BigInteger;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates expressions with the parameters of one execution. Values are those of {@link Values}; a
 * truth value is 1, 0 or NULL. A conversion that MySQL would make with a warning, or by rules that
 * are not implemented here, is refused. An expression must first pass {@link OperandCheck}.
 */
public final class Evaluator {

  private static final Long TRUE = 1L;
  private static final Long FALSE = 0L;
  static final int MAX_TIME_SCALE = 6;

  /** The work of evaluating one node of an expression, in {@link WorkMeter}'s units. */
  private static final int WORK_PER_NODE = 16;

  private final Parameters parameters;
  private final boolean isWrite;
  private final boolean strict;
  private final WorkMeter meter;
  private final StatementMemory memory;

  /** The length of the strings that were computed for the current row and may still be in use. */
  private long computedLength;

  private boolean isInCondition;

  /** Division by zero is an error in a write ({@code strict}), and NULL in a read. */
  public Evaluator(Parameters parameters, boolean strict, WorkMeter meter, StatementMemory memory) {
    this.parameters = parameters;
    this.isWrite = strict;
    this.strict = strict && !parameters.allowsDivisionByZero();
    this.meter = meter;
    this.memory = memory;
  }

  /** Creates an evaluator for a router, whose expressions read no stored row. */
  public Evaluator(Parameters parameters, boolean strict) {
    this(parameters, strict, WorkMeter.createNonPreemptible(), StatementMemory.UNACCOUNTED);
  }

  public Parameters getParameters() {
    return parameters;
  }

  boolean isWrite() {
    return isWrite;
  }

  public WorkMeter getMeter() {
    return meter;
  }

  public StatementMemory getMemory() {
    return memory;
  }

  /** Starts the limits on one row's work and intermediate values again. */
  public void startRow() {
    meter.startRow();
    computedLength = 0;
  }

  /** Throws error 9008 unless the current row may compute a further string of this length. */
  void checkComputedLength(long length) {
    if (computedLength + length > memory.getMaxStatementBytes()) {
      throw new SqlException(
          SqlError.LIMIT_EXCEEDED,
          "The strings that the statement computes for one row exceed the limit of %d characters"
              .formatted(memory.getMaxStatementBytes()));
    }
  }

  /** Returns whether all {@code conditions} are true. */
  public boolean matchesAll(List<Expression> conditions, FieldValues row) {
    isInCondition = true;
    boolean matches = true;
    for (int index = 0; matches && index < conditions.size(); index++) {
      matches = TRUE.equals(evaluateTruth(conditions.get(index), row));
    }
    isInCondition = false;
    return matches;
  }

  /** Returns a value of {@link Values}, or a {@link BinaryLiteral}. */
  public @Nullable Object evaluate(Expression expression, FieldValues row) {
    Object value =
        switch (expression) {
          case Expression.Field field -> row.getValue(field);
          case Expression.Parameter parameter -> getParameter(parameter.index());
          case Expression.Constant constant -> constant.value();
          case Expression.Call call -> {
            long outerLength = computedLength;
            Object result = evaluateCall(call, row);
            computedLength = outerLength + (result instanceof String text ? text.length() : 0);
            yield result;
          }
          case Expression.Name name -> throw new IllegalArgumentException("unresolved " + name);
        };
    // Charged here for the operator that is about to process the value.
    meter.addWork((long) WORK_PER_NODE + WorkMeter.measureValue(value));
    return value;
  }

  NumericScale inferScale(Expression expression) {
    return NumericScale.inferScale(expression, parameter -> evaluate(parameter, FieldValues.NONE));
  }

  /** Returns the collation by which the values of {@code expression} are sorted. */
  public Collation getCollation(Expression expression) {
    return resolveCollation(CollationRules.deriveCollation(expression));
  }

  /** Returns the codec that tells which rows of {@code types} DISTINCT takes for equal. */
  public KeyCodec createDistinctCodec(List<ColumnType> types) {
    return KeyCodec.ofAllFields(
        types.stream()
            .map(type ->
                type.collation() == null
                    ? type
                    : type.withCollation(resolveCollation(type.collation())))
            .toList());
  }

  private Collation resolveCollation(Collation derived) {
    return derived.equals(CollationRules.CONNECTION) ? parameters.connectionCollation() : derived;
  }

  /** Returns the value of a LIMIT or an OFFSET, at most {@link Integer#MAX_VALUE}. */
  public long evaluateRowCount(@Nullable Expression expression, long valueIfAbsent) {
    if (expression == null) {
      return valueIfAbsent;
    }
    Object value = evaluate(expression, FieldValues.NONE);
    Number number = value instanceof String text ? Numbers.parse(text) : null;
    number = value instanceof Number given ? given : number;
    if (number == null || number.doubleValue() < 0 || number.doubleValue() % 1 != 0) {
      throw new SqlException(
          SqlError.WRONG_ARGUMENTS, "LIMIT and OFFSET must be non-negative integers");
    }
    return (long) Math.min(number.doubleValue(), Integer.MAX_VALUE);
  }

  /** Returns the statement's time, truncated to {@code scale} fractional digits. */
  public LocalDateTime getCurrentTime(int scale) {
    long unitMicros = Math.powExact(10L, MAX_TIME_SCALE - scale);
    return Values.fromEpochMicros(parameters.timestampMicros() / unitMicros * unitMicros);
  }

  /** Like {@link #evaluate} for a constant, but a plain value is looked up without any charge. */
  @Nullable Object getConstant(Expression constant) {
    return constant instanceof Expression.Parameter(int index)
        ? getParameter(index)
        : evaluate(constant, FieldValues.NONE);
  }

  private @Nullable Object getParameter(int index) {
    if (index >= parameters.values().length) {
      throw new MalformedDataException("parameter " + index + " of " + parameters.values().length);
    }
    return parameters.values()[index];
  }

  private @Nullable Object evaluateCall(Expression.Call call, FieldValues row) {
    List<Expression> operands = call.operands();
    return switch (call.operator()) {
      case AND -> evaluateJunction(operands, FALSE, row);
      case OR -> evaluateJunction(operands, TRUE, row);
      case XOR -> {
        Long left = evaluateTruth(operands.get(0), row);
        Long right = left == null ? null : evaluateTruth(operands.get(1), row);
        yield left == null || right == null ? null : toTruth(!left.equals(right));
      }
      case NOT -> {
        Long truth = evaluateTruth(operands.get(0), row);
        yield truth == null ? null : toTruth(truth.equals(FALSE));
      }
      case IS_NULL -> toTruth(evaluate(operands.get(0), row) == null);
      case IS_TRUE -> toTruth(TRUE.equals(evaluateTruth(operands.get(0), row)));
      case EQUAL, NULL_SAFE_EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          evaluateComparison(call.operator(), evaluate(operands.get(0), row), call, 1, row);
      case IN -> evaluateIn(call, row);
      case BETWEEN -> evaluateBetween(call, row);
      case LIKE -> {
        Object text = evaluateText(operands.get(0), row);
        Object pattern = evaluateText(operands.get(1), row);
        yield text == null || pattern == null
            ? null
            : toTruth(matchesLike(text, pattern, call.collation()));
      }
      case NEGATE, ADD, SUBTRACT, MULTIPLY, DIVIDE, INTEGER_DIVIDE, MODULO -> {
        Number result = evaluateNumber(call, row);
        yield result instanceof BigInteger unsigned ? Values.fromInteger(unsigned) : result;
      }
      case COALESCE -> new ScalarFunctions(this).evaluateCoalesce(call, row);
      case CONCAT -> new ScalarFunctions(this).evaluateConcat(operands, row);
      case NOW -> getCurrentTime(evaluateTimeScale(operands.get(0), row));
      case WIDEN_TIME -> {
        Object value = evaluate(operands.get(0), row);
        yield value instanceof LocalDate date ? date.atStartOfDay() : value;
      }
      case CURRENT_DATE -> getCurrentTime(0).toLocalDate();
    };
  }

  private @Nullable Long evaluateTruth(Expression expression, FieldValues row) {
    Number number = evaluateNumber(expression, row);
    return number == null ? null : toTruth(Numbers.compare(number, FALSE) != 0);
  }

  /** Evaluates AND or OR, whose result is {@code decisive} as soon as one operand is. */
  private @Nullable Long evaluateJunction(
      List<Expression> operands, Long decisive, FieldValues row) {
    boolean unknown = false;
    for (Expression operand : operands) {
      Long truth = evaluateTruth(operand, row);
      if (decisive.equals(truth)) {
        return decisive;
      }
      unknown |= truth == null;
    }
    return unknown ? null : toTruth(decisive.equals(FALSE));
  }

  /** Compares {@code left}, the first operand's value, with the operand at {@code rightIndex}. */
  private @Nullable Long evaluateComparison(
      Operator operator,
      @Nullable Object left,
      Expression.Call call,
      int rightIndex,
      FieldValues row) {
    return left == null && operator != Operator.NULL_SAFE_EQUAL
        ? null
        : compareValues(
            operator, left, evaluate(call.operands().get(rightIndex), row), call, rightIndex);
  }

  private @Nullable Long compareValues(
      Operator operator,
      @Nullable Object left,
      @Nullable Object right,
      Expression.Call call,
      int rightIndex) {
    List<Expression> operands = call.operands();
    if (left == null || right == null) {
      return operator == Operator.NULL_SAFE_EQUAL ? toTruth(left == null && right == null) : null;
    }
    if (operands.size() > 2 && left instanceof String && right instanceof Duration) {
      // MySQL compares times only if the first operand is one.
      right = new OperandText(this).formatValue(right, operands.get(rightIndex));
    }
    if (left instanceof Number && right instanceof String text) {
      right =
          new NumericText(this).convertText(text, operands.get(rightIndex), operands.get(0), call);
    } else if (left instanceof String text && right instanceof Number) {
      left =
          new NumericText(this).convertText(text, operands.get(0), operands.get(rightIndex), call);
    }
    int order =
        Comparisons.compare(
            left,
            operands.size() > 2 && left instanceof Double
                ? ColumnType.DOUBLE
                : findComparedType(operands.get(0), left),
            right,
            findComparedType(operands.get(rightIndex), right),
            resolveCollation(call.collation(), left, right));
    // MySQL ignores the scale in BETWEEN, and in IN with several values.
    if (order != 0
        && operands.size() == 2
        && (Numbers.isApproximate(left) || Numbers.isApproximate(right))
        && new FixedScaleEquality(this, isInCondition).areEqual(operands, left, right)) {
      order = 0;
    }
    return toTruth(
        switch (operator) {
          case NOT_EQUAL -> order != 0;
          case LESS -> order < 0;
          case LESS_OR_EQUAL -> order <= 0;
          case GREATER -> order > 0;
          case GREATER_OR_EQUAL -> order >= 0;
          default -> order == 0;
        });
  }

  /** Converts the first operand of BETWEEN, whose two comparisons have one type. */
  private Object convertBesideBounds(Object value, List<Expression> operands) {
    if (operands.getFirst() instanceof Expression.Field
        && operands.get(1).isConstant()
        && operands.get(2).isConstant()) {
      return value;
    }
    for (Expression bound : operands.subList(1, operands.size())) {
      OperandKind kind = OperandKind.inferKind(bound, this);
      if (value instanceof String text && kind == OperandKind.NUMBER) {
        return Arithmetic.toOperand(text, null);
      } else if (value instanceof String && kind.isDate()) {
        return Comparisons.convertConstant(value, ColumnType.of(TypeKind.DATETIME));
      } else if (value instanceof Number number && inferScale(bound).isApproximate()) {
        return number.doubleValue();
      }
    }
    return value;
  }

  /** A DOUBLE is converted to an integer only if it is constant, and not beside an aggregate. */
  private static @Nullable ColumnType findComparedType(Expression operand, Object value) {
    if (operand instanceof Expression.Field field
        && field.source() == Expression.Source.AGGREGATES
        && field.type().kind() == TypeKind.BIGINT) {
      return ColumnType.DOUBLE;
    }
    return value instanceof Double && !operand.isConstant() ? ColumnType.DOUBLE : findType(operand);
  }

  private @Nullable Long evaluateIn(Expression.Call call, FieldValues row) {
    List<Expression> operands = call.operands();
    Object value = evaluate(operands.get(0), row);
    if (value == null) {
      return null;
    }
    boolean unknown = false;
    Collation collation = resolveCollation(call.collation());
    Collator collator = Strings.findTextCollator(value, collation);
    // Each comparison without the collator may convert the whole value again.
    int conversionWork =
        value instanceof String || (value instanceof byte[] && !collation.equals(Collation.BINARY))
            ? WorkMeter.measureValue(value)
            : 0;
    for (int index = 1; index < operands.size(); index++) {
      Object item = evaluate(operands.get(index), row);
      if (collator != null && item instanceof String) {
        if (collator.compare(value.toString(), Strings.convertToText(item, collation)) == 0) {
          return TRUE;
        }
        continue;
      }
      meter.addWork(item == null || index == 1 ? 0 : conversionWork);
      Long equal = compareValues(Operator.EQUAL, value, item, call, index);
      if (TRUE.equals(equal)) {
        return TRUE;
      }
      unknown |= equal == null;
    }
    return unknown ? null : FALSE;
  }

  private @Nullable Long evaluateBetween(Expression.Call call, FieldValues row) {
    Object value = evaluate(call.operands().getFirst(), row);
    value = value == null ? null : convertBesideBounds(value, call.operands());
    Long aboveLower = evaluateComparison(Operator.GREATER_OR_EQUAL, value, call, 1, row);
    Long belowUpper = evaluateComparison(Operator.LESS_OR_EQUAL, value, call, 2, row);
    if (FALSE.equals(aboveLower) || FALSE.equals(belowUpper)) {
      return FALSE;
    }
    return aboveLower == null || belowUpper == null ? null : TRUE;
  }

  /** Evaluates an operand of LIKE, in which COALESCE may have converted a string argument. */
  private @Nullable Object evaluateText(Expression operand, FieldValues row) {
    Object value = evaluate(operand, row);
    return value != null && !Strings.isString(value) && Alternatives.isCoalesce(operand)
        ? new OperandText(this).formatValue(value, operand)
        : value;
  }

  private boolean matchesLike(Object text, Object pattern, Collation derived) {
    return Strings.matchesLike(
        text, pattern, resolveCollation(derived, text, pattern), meter::addLikeComparisons);
  }

  /** Among constants, a binary string prevails over the connection's collation. */
  private Collation resolveCollation(Collation derived, Object left, Object right) {
    if (!derived.equals(CollationRules.CONNECTION)) {
      return derived;
    }
    return Strings.isBinary(left) || Strings.isBinary(right)
        ? Collation.BINARY
        : parameters.connectionCollation();
  }

  /** Returns an operand of {@link Arithmetic}. */
  private @Nullable Number evaluateNumber(Expression expression, FieldValues row) {
    if (!(expression instanceof Expression.Call call && call.operator().isArithmetic())) {
      Object value = evaluate(expression, row);
      return value == null ? null : Arithmetic.toOperand(value, findType(expression));
    }
    Number left = evaluateNumber(call.operands().get(0), row);
    if (call.operator() == Operator.NEGATE) {
      return left == null ? null : Arithmetic.negate(left, call.isConstant());
    }
    Number right = evaluateNumber(call.operands().get(1), row);
    if (left == null || right == null) {
      return null;
    }
    Number result = Arithmetic.apply(call.operator(), left, right);
    if (result == null && strict) {
      throw new SqlException(SqlError.DIVISION_BY_ZERO, "Division by 0");
    }
    return result;
  }

  int evaluateTimeScale(Expression expression, FieldValues row) {
    if (evaluate(expression, row) instanceof Long scale && scale >= 0 && scale <= MAX_TIME_SCALE) {
      return scale.intValue();
    }
    throw new SqlException(
        SqlError.PRECISION_TOO_BIG, "Too-big precision specified for 'now'. Maximum is 6.");
  }

  /** Returns the declared type of a field, which its Java value does not always show. */
  static @Nullable ColumnType findType(Expression expression) {
    return expression instanceof Expression.Field field ? field.type() : null;
  }

  private static Long toTruth(boolean value) {
    return value ? TRUE : FALSE;
  }
}
