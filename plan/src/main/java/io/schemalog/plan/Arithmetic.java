package io.schemalog.plan;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * MySQL's arithmetic. The class of an operand gives its SQL type: {@link Long} is BIGINT, {@link
 * BigInteger} is BIGINT UNSIGNED, {@link BigDecimal} is DECIMAL and {@link Double} is DOUBLE.
 */
public final class Arithmetic {

  /** MySQL's {@code div_precision_increment}. */
  public static final int DIVISION_SCALE_INCREMENT = 4;

  /** MySQL computes with words of nine decimal digits, and with at most nine words. */
  private static final int WORD_DIGITS = 9;

  private static final int MAX_INTERMEDIATE_DIGITS = 81;

  private Arithmetic() {}

  /** Converts a value, of {@code type} if it is a field's, to an operand. */
  static Number toOperand(Object value, @Nullable ColumnType type) {
    TypeKind.Family family = type == null ? null : type.family();
    boolean unsigned =
        family == TypeKind.Family.BIT
            || family == TypeKind.Family.YEAR
            || (type != null && family == TypeKind.Family.INTEGER && type.unsigned());
    return switch (value) {
      case Long integer -> unsigned ? BigInteger.valueOf(integer) : integer;
      case BigDecimal decimal ->
          unsigned || (type == null && isUnsignedLiteral(decimal))
              ? decimal.toBigInteger()
              : decimal;
      case Number approximate -> Double.valueOf(approximate.doubleValue());
      case BinaryLiteral literal -> Numbers.toDecimal((Number) literal.toNumber()).toBigInteger();
      case String text when type == null && Numbers.parse(text) != null ->
          checkFinite(Double.parseDouble(text));
      default -> throw Refusals.create("using " + Refusals.describeType(value) + " as a number");
    };
  }

  /** Returns the integer or the DECIMAL that is all of {@code text}, or else {@code text}. */
  public static Object toExactOperand(String text) {
    BigDecimal number = Numbers.parse(text);
    if (number == null) {
      return text;
    }
    return number.scale() <= 0 ? Values.fromInteger(number.toBigInteger()) : number;
  }

  /** Returns whether several 64-bit integers can have {@code value} as their nearest double. */
  public static boolean isLargeInteger(double value) {
    return Math.abs(value) >= 0x1p53 && Math.abs(value) < 0x1p64;
  }

  /** Returns whether MySQL types this literal as BIGINT UNSIGNED. */
  public static boolean isUnsignedLiteral(BigDecimal value) {
    return value.scale() == 0 && value.signum() > 0 && value.unscaledValue().bitLength() == 64;
  }

  /** The negation of a constant becomes DECIMAL where that of a column overflows. */
  static Number negate(Number operand, boolean constant) {
    if (operand instanceof Double approximate) {
      return -approximate;
    }
    BigDecimal result = Numbers.toDecimal(operand).negate();
    if (operand instanceof BigDecimal) {
      return result;
    }
    BigInteger integer = result.toBigInteger();
    return constant ? Values.fromInteger(integer) : checkRange(integer, false);
  }

  /** Returns null for a division by zero. */
  static @Nullable Number apply(Operator operator, Number left, Number right) {
    if (left instanceof Long first && right instanceof Long second) {
      try {
        if (operator == Operator.ADD) {
          return Math.addExact(first, second);
        } else if (operator == Operator.SUBTRACT) {
          return Math.subtractExact(first, second);
        }
      } catch (ArithmeticException overflow) {
        throw createRangeError("BIGINT");
      }
    }
    boolean divides =
        operator == Operator.DIVIDE
            || operator == Operator.INTEGER_DIVIDE
            || operator == Operator.MODULO;
    if (divides && Numbers.compare(right, 0L) == 0) {
      return null;
    }
    boolean approximate = left instanceof Double || right instanceof Double;
    if (approximate && operator != Operator.INTEGER_DIVIDE) {
      return applyApproximately(operator, left.doubleValue(), right.doubleValue());
    }
    BigDecimal result = applyExactly(operator, Numbers.toDecimal(left), Numbers.toDecimal(right));
    boolean integers = !(left instanceof BigDecimal || right instanceof BigDecimal);
    if (operator == Operator.INTEGER_DIVIDE || (integers && operator != Operator.DIVIDE)) {
      boolean unsigned =
          left instanceof BigInteger
              || (right instanceof BigInteger && operator != Operator.MODULO);
      return checkRange(result.toBigInteger(), unsigned);
    }
    if (result.precision() - result.scale() > MAX_INTERMEDIATE_DIGITS) {
      throw createRangeError("DECIMAL");
    }
    return result.scale() > MAX_INTERMEDIATE_DIGITS
        ? result.setScale(MAX_INTERMEDIATE_DIGITS, RoundingMode.DOWN)
        : result;
  }

  private static Double applyApproximately(Operator operator, double left, double right) {
    return checkFinite(
        switch (operator) {
          case ADD -> left + right;
          case SUBTRACT -> left - right;
          case MULTIPLY -> left * right;
          case DIVIDE -> left / right;
          case MODULO -> left % right;
          default -> throw new IllegalArgumentException("not binary arithmetic: " + operator);
        });
  }

  private static BigDecimal applyExactly(Operator operator, BigDecimal left, BigDecimal right) {
    return switch (operator) {
      case ADD -> left.add(right);
      case SUBTRACT -> left.subtract(right);
      case MULTIPLY -> left.multiply(right);
      case DIVIDE -> left.divide(right, computeQuotientScale(left, right), RoundingMode.DOWN);
      case INTEGER_DIVIDE -> left.divide(right, 0, RoundingMode.DOWN);
      case MODULO -> left.remainder(right).setScale(Math.max(left.scale(), right.scale()));
      default -> throw new IllegalArgumentException("not binary arithmetic: " + operator);
    };
  }

  /** A quotient keeps whole words of digits; only a result or a stored value is rounded. */
  private static int computeQuotientScale(BigDecimal dividend, BigDecimal divisor) {
    int wordScale = roundUpToWords(dividend.scale()) + roundUpToWords(divisor.scale());
    int minimumScale = dividend.scale() + divisor.scale() + DIVISION_SCALE_INCREMENT;
    return Math.max(wordScale, roundUpToWords(minimumScale));
  }

  private static int roundUpToWords(int digitCount) {
    return Math.ceilDiv(Math.max(digitCount, 0), WORD_DIGITS) * WORD_DIGITS;
  }

  private static Number checkRange(BigInteger value, boolean unsigned) {
    if (unsigned ? value.signum() < 0 || value.bitLength() > 64 : value.bitLength() > 63) {
      throw createRangeError(unsigned ? "BIGINT UNSIGNED" : "BIGINT");
    }
    return unsigned ? value : Long.valueOf(value.longValue());
  }

  private static Double checkFinite(double value) {
    if (!Double.isFinite(value)) {
      throw createRangeError("DOUBLE");
    }
    return value;
  }

  private static SqlException createRangeError(String typeName) {
    return new SqlException(
        SqlError.EXPRESSION_OUT_OF_RANGE, typeName + " value is out of range in an expression");
  }
}
