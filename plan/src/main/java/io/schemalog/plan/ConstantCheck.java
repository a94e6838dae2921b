package io.schemalog.plan;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.ValueCoercion;
import java.time.Duration;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The constants that {@link OperandCheck} allows beside {@code typed}, a number, a date or a time.
 * A string argument of a prepared statement is replaced in {@link Parameters#values} by its value,
 * since MySQL gives a placeholder the type of the operands beside it.
 */
record ConstantCheck(Evaluator evaluator) {
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,65}(\\.\\d{1,30})?");
  private static final Pattern DATE =
      Pattern.compile(
          "\\d{4}-\\d\\d?-\\d\\d?([ T]\\d\\d:\\d\\d(:\\d\\d(\\.\\d{1,6})?(\\+00:00)?)?)?");
  private static final Pattern TIME = Pattern.compile("-?\\d{1,3}:\\d\\d(:\\d\\d(\\.\\d{1,6})?)?");
  private static final ColumnType DATE_TYPE = ColumnType.of(TypeKind.DATE);
  private static final ColumnType DATETIME_TYPE = ColumnType.of(TypeKind.DATETIME, 0, 6);
  private static final ColumnType TIME_TYPE = ColumnType.of(TypeKind.TIME, 0, 6);
  private static final int WORK_PER_CONVERSION = 64;
  private static final int MAX_DOUBLE_DIGITS = 15;
  private static final int NANOSECOND_DIGITS = 9;
  private static final int MIN_YEAR = 1901;
  private static final int MAX_YEAR = 2155;

  boolean isArgument(Expression operand) {
    return operand instanceof Expression.Parameter(int index)
        && evaluator.getParameters().argumentIndexes().get(index);
  }

  /** Such a constant has the same text whichever numeric type it has. */
  boolean isSmallInteger(Expression operand) {
    Object value = operand.isConstant() ? evaluate(operand) : null;
    return value instanceof Long
        || (value instanceof Double number && number.doubleValue() == number.intValue());
  }

  boolean isBinary(Expression operand) {
    return operand.isConstant() && evaluate(operand) instanceof BinaryLiteral;
  }

  boolean isIntegerString(Expression operand) {
    return evaluate(operand) instanceof String text && !text.contains(".");
  }

  /** Returns the value of the string {@code operand}, or refuses the construct {@code name}. */
  @Nullable Object convertString(Expression operand, Expression typed, String name) {
    Object value = evaluate(operand);
    OperandKind kind = OperandKind.inferKind(typed, evaluator);
    if (value == null || (value instanceof BinaryLiteral && kind == OperandKind.NUMBER)) {
      return value;
    }
    evaluator.getMeter().addWork(WORK_PER_CONVERSION);
    Object parsed =
        value instanceof String text && !Alternatives.hasColumnOf(typed, TypeKind.BIT)
            ? parse(text, kind)
            : null;
    if (parsed == null) {
      throw createRefusal(name, typed);
    } else if (kind == OperandKind.TIME) {
      checkTimeScale(operand, typed);
    } else if (kind == OperandKind.NUMBER) {
      checkNumber(operand, typed);
      if (operand instanceof Expression.Call) {
        checkFitsDouble(operand, typed);
      }
    }
    replaceArgument(operand, parsed);
    return parsed;
  }

  /** Refuses a string that MySQL would round to the scale of a TIME column. */
  void checkTimeScale(Expression operand, Expression typed) {
    if (evaluate(operand) instanceof String text
        && parse(text, OperandKind.TIME) instanceof Duration time
        && Alternatives.hasColumn(
            typed,
            type -> time.toNanos() % Math.powExact(10, NANOSECOND_DIGITS - type.scale()) != 0)) {
      throw Refusals.create("a TIME beside a string with more fractional digits");
    }
  }

  /** Checks a string literal of COALESCE, which makes the result text. */
  void checkFallbackText(Expression operand, Expression typed, String name) {
    Object value = evaluate(operand);
    if (value != null
        && (!(value instanceof String) || Alternatives.hasColumnOf(typed, TypeKind.BIT))) {
      throw createRefusal(name, typed);
    }
  }

  /** Converts {@code operand} if it is an argument, and all of it a number. */
  void convertNumericArgument(Expression operand) {
    if (isArgument(operand) && evaluate(operand) instanceof String text) {
      replaceArgument(operand, Arithmetic.toExactOperand(text));
    }
  }

  /** Refuses a number that MySQL would round, wrap around or take for a two-digit year. */
  void checkNumber(Expression operand, Expression typed) {
    boolean isYear = Alternatives.hasColumnOf(typed, TypeKind.YEAR);
    if (!isYear && !isArgument(operand)) {
      return;
    }
    Object value = evaluate(operand);
    double number =
        switch (value) {
          case Number given -> given.doubleValue();
          case String text -> Double.parseDouble(text);
          case null, default -> 0;
        };
    if (isYear) {
      Comparisons.checkYear(value);
    }
    if (isArgument(operand)
        && (isYear
            ? number != 0 && (number < MIN_YEAR || number > MAX_YEAR)
            : number < 0
                && Alternatives.hasColumn(
                    typed, type -> type.unsigned() || type.kind() == TypeKind.BIT))) {
      throw Refusals.create(
          "an argument outside the range of the YEAR or unsigned column beside it");
    }
  }

  /** Refuses a constant string that MySQL would round to a DOUBLE. */
  void checkFitsDouble(Expression operand, Expression typed) {
    if (operand.isConstant()
        && !isArgument(operand)
        && evaluate(operand) instanceof String text
        && text.length() > MAX_DOUBLE_DIGITS
        && OperandKind.inferKind(typed, evaluator) == OperandKind.NUMBER) {
      throw Refusals.create(
          "a string of more than "
              + MAX_DOUBLE_DIGITS
              + " digits that is compared as a DOUBLE; send a number");
    }
  }

  private void replaceArgument(Expression operand, Object value) {
    if (isArgument(operand)) {
      evaluator.getParameters().values()[((Expression.Parameter) operand).index()] = value;
    }
  }

  private @Nullable Object evaluate(Expression operand) {
    return evaluator.getConstant(operand);
  }

  private SqlException createRefusal(String name, Expression typed) {
    OperandKind kind = OperandKind.inferKind(typed, evaluator);
    if (Alternatives.hasColumnOf(typed, TypeKind.BIT)) {
      return Refusals.create(name + " of a BIT and a string");
    }
    return Refusals.create(
        "%s of %s and a string that is not a valid one, such as %s"
            .formatted(
                name,
                kind.getLabel(),
                switch (kind) {
                  case DATE, DATETIME -> "'2024-12-31' or '2024-12-31 23:59:59'";
                  case TIME -> "'23:59:59'";
                  case NUMBER, NULL, STRING -> "'-12.5'";
                }));
  }

  /** Returns null unless {@code text} is canonical. */
  private static @Nullable Object parse(String text, OperandKind kind) {
    if (kind == OperandKind.NUMBER) {
      return NUMBER.matcher(text).matches() ? Arithmetic.toExactOperand(text) : null;
    } else if (!(kind == OperandKind.TIME ? TIME : DATE).matcher(text).matches()) {
      return null;
    }
    try {
      boolean isDate = kind == OperandKind.DATE && !text.contains(":");
      return ValueCoercion.coerce(
          text, kind == OperandKind.TIME ? TIME_TYPE : isDate ? DATE_TYPE : DATETIME_TYPE, "");
    } catch (SqlException outOfRange) {
      return null;
    }
  }
}
