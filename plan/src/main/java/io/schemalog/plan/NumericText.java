package io.schemalog.plan;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Converts a string that is compared with a computed number. As in MySQL, a read takes the number
 * with which the string starts, and a write fails unless that is all of it.
 */
public record NumericText(Evaluator evaluator, boolean isWrite) {
  private static final Pattern INTEGER_PREFIX = Pattern.compile("[ \\t]*+([+-]?\\d++)");
  private static final Pattern NUMBER_PREFIX =
      Pattern.compile("[ \\t]*+([+-]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?)");
  private static final int MAX_QUOTED_LENGTH = 128;

  /** Returns the number with which {@code text} starts, or "0". */
  public static String findPrefix(String text, boolean isInteger) {
    Matcher matcher = (isInteger ? INTEGER_PREFIX : NUMBER_PREFIX).matcher(text);
    return matcher.lookingAt() ? matcher.group(1) : "0";
  }

  static SqlException createTruncationError(String text) {
    return new SqlException(
        SqlError.TRUNCATED_WRONG_VALUE,
        "Truncated incorrect numeric value: '"
            + text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH))
            + "'");
  }

  /** Throws error 1292 if {@code value} is text that a write in MySQL refuses as a number. */
  static void checkUntruncated(Object value, Expression operand) {
    boolean isExempt =
        switch (operand) {
          case Expression.Field field -> !field.type().labels().isEmpty();
          case Expression.Call call -> call.operator() == Operator.COALESCE;
          default -> false;
        };
    if (!isExempt
        && value instanceof String text
        && !text.isBlank()
        && Numbers.parse(text) == null) {
      throw createTruncationError(text);
    }
  }

  /**
   * Returns {@code text}, the value of {@code operand}, as {@code comparison} compares it with
   * {@code numericOperand}. It stays a string where the rules of {@link Comparisons} apply.
   */
  Object convertText(
      String text, Expression operand, Expression numericOperand, Expression.Call comparison) {
    if (!evaluator.getParameters().hasTypedStrings() || !isConvertible(operand, numericOperand)) {
      return text;
    }
    boolean isExact =
        comparison.operands().size() == 2
            && operand.isConstant()
            && !numericOperand.isConstant()
            && isDecimal(numericOperand);
    BigDecimal number = Numbers.parse(text);
    if (number == null
        && (numericOperand instanceof Expression.Call || !numericOperand.isConstant())) {
      if (isWrite && (isExact || !text.isBlank())) {
        throw createTruncationError(text);
      }
      number = Numbers.parse(findPrefix(text, /* isInteger= */ false));
    }
    if (number == null) {
      return text;
    }
    return isExact ? number : Double.valueOf(number.doubleValue());
  }

  /** A string column is converted only beside COALESCE, whose arguments may have been strings. */
  private static boolean isConvertible(Expression operand, Expression numericOperand) {
    if (operand instanceof Expression.Field field) {
      return field.type().family() == TypeKind.Family.STRING
          && numericOperand instanceof Expression.Call call
          && call.operator() == Operator.COALESCE;
    }
    return !(numericOperand instanceof Expression.Field field)
        || (field.source() == Expression.Source.AGGREGATES
            && field.type().kind() != TypeKind.YEAR
            && field.type().kind() != TypeKind.BIT);
  }

  private boolean isDecimal(Expression expression) {
    return switch (expression) {
      case Expression.Field field -> field.type().kind() == TypeKind.DECIMAL;
      case Expression.Call call ->
          switch (call.operator()) {
            case DIVIDE -> true;
            case NEGATE, ADD, SUBTRACT, MULTIPLY, MODULO, COALESCE ->
                call.operands().stream().anyMatch(this::isDecimal);
            default -> false;
          };
      default ->
          evaluator.evaluate(expression, FieldValues.NONE) instanceof BigDecimal decimal
              && !Arithmetic.isUnsignedLiteral(decimal);
    };
  }
}
