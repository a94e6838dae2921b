package io.schemalog.catalog.value;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Coercion to the numeric types. */
final class NumberCoercion {
  private static final Pattern NUMBER_PREFIX =
      Pattern.compile("\\s*+([+-]?(?:\\d++\\.?\\d*+|\\.\\d++))(?:[eE]([+-]?\\d++))?\\s*+");

  /** Beyond these limits no type can tell values apart, and arithmetic on them is expensive. */
  private static final int MAX_EXPONENT = 2000;

  private static final int MAX_DIGIT_COUNT = 1000;

  private NumberCoercion() {}

  static Object toInteger(Object value, CoercionTarget target) {
    ColumnType type = target.type();
    int bitCount = type.magnitudeBitCount();
    if (value instanceof String text && isShortDigitString(text)) {
      return toInteger(Long.valueOf(text), target);
    }
    if (value instanceof Long number) {
      long magnitude = number < 0 ? ~number : number;
      if ((number < 0 && type.unsigned())
          || Long.SIZE - Long.numberOfLeadingZeros(magnitude) > bitCount) {
        throw target.createOutOfRangeError();
      }
      return number;
    }
    BigDecimal exact =
        value instanceof LocalDateTime || value instanceof Duration
            ? toTemporalInteger(value)
            : toExact(value, target, SqlError.DATA_TRUNCATED, "integer");
    BigInteger integer = round(value, exact);
    boolean negative = (value instanceof BigDecimal ? exact.signum() : integer.signum()) < 0;
    if ((negative && type.unsigned()) || integer.bitLength() > bitCount) {
      throw target.createOutOfRangeError();
    }
    return Values.fromInteger(integer);
  }

  /** Returns whether {@code text} has only digits, and too few to overflow a long. */
  static boolean isShortDigitString(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) < '0' || text.charAt(index) > '9') {
        return false;
      }
    }
    return !text.isEmpty() && text.length() <= 18;
  }

  static BigDecimal toDecimal(Object value, CoercionTarget target) {
    ColumnType type = target.type();
    BigDecimal exact = toExact(value, target, SqlError.INCORRECT_VALUE, "decimal");
    BigDecimal rounded = exact.setScale(type.scale(), RoundingMode.HALF_UP);
    if (rounded.precision() > type.length() || (type.unsigned() && exact.signum() < 0)) {
      throw target.createOutOfRangeError();
    }
    return rounded;
  }

  static double toApproximate(Object value, CoercionTarget target) {
    ColumnType type = target.type();
    double number =
        value instanceof Number given
            ? given.doubleValue()
            : toExact(value, target, SqlError.DATA_TRUNCATED, null).doubleValue();
    double max = type.kind() == TypeKind.FLOAT ? Float.MAX_VALUE : Double.MAX_VALUE;
    if (type.unsigned() && number < 0) {
      throw target.createOutOfRangeError();
    }
    if (type.length() > 0) {
      double unit = Math.pow(10, type.scale());
      max = Math.min(max, Math.pow(10, type.length() - type.scale()) - 1 / unit);
      number = Math.floor(number) + Math.rint((number - Math.floor(number)) * unit) / unit;
    }
    if (Double.isNaN(number) || Math.abs(number) > max) {
      throw target.createOutOfRangeError();
    }
    return number;
  }

  static Object toBits(Object value, CoercionTarget target) {
    BigInteger bits;
    if (value instanceof Number) {
      BigDecimal exact = toExact(value, target, SqlError.DATA_TRUNCATED, "integer");
      if (value instanceof BigDecimal && exact.signum() < 0) {
        throw target.createOutOfRangeError();
      }
      bits = isApproximate(value) ? exact.toBigInteger() : round(value, exact);
      if (bits.signum() < 0 && bits.bitLength() < Long.SIZE) {
        bits = bits.add(BigInteger.ONE.shiftLeft(Long.SIZE));
      }
    } else {
      bits = new BigInteger(1, StringCoercion.getBytes(value));
    }
    if (bits.signum() < 0 || bits.bitLength() > target.type().length()) {
      throw target.createTooLongError();
    }
    return Values.fromInteger(bits);
  }

  static Long toYear(Object value, CoercionTarget target) {
    BigInteger integer =
        switch (value) {
          case LocalDate date -> BigInteger.valueOf(date.getYear());
          case LocalDateTime dateTime -> BigInteger.valueOf(dateTime.getYear());
          default -> {
            BigDecimal exact = toExact(value, target, SqlError.DATA_TRUNCATED, "integer");
            if (exact.signum() < 0) {
              throw target.createOutOfRangeError();
            }
            yield isApproximate(value) ? exact.toBigInteger() : round(value, exact);
          }
        };
    long year = integer.bitLength() < Long.SIZE ? integer.longValue() : -1;
    if (year == 0 && (value instanceof Number || ValueText.format(value).length() == 4)) {
      return 0L;
    }
    if (year >= 0 && year < 100) {
      return year + (year < 70 ? 2000 : 1900);
    }
    if (year < 1901 || year > 2155) {
      throw target.createOutOfRangeError();
    }
    return year;
  }

  /** Returns a temporal value's digits as a number, such as 20270107182400.5. */
  private static BigDecimal toTemporalNumber(Object value) {
    if (value instanceof LocalDateTime time && (time.getYear() < 0 || time.getYear() > 9999)) {
      throw new SqlException(
          SqlError.TRUNCATED_WRONG_VALUE, "Incorrect datetime value: year " + time.getYear());
    }
    String text = ValueText.format(value);
    return new BigDecimal((text.startsWith("-") ? "-" : "") + text.replaceAll("[-: ]", ""));
  }

  /** Rounds to whole seconds first, so that 23:59:59.9 does not become 235960. */
  static BigDecimal toTemporalInteger(Object value) {
    return toTemporalNumber(
        switch (value) {
          case LocalDateTime dateTime -> dateTime.plusNanos(500_000_000).withNano(0);
          case Duration time ->
              time.plusMillis(time.isNegative() ? -500 : 500).truncatedTo(ChronoUnit.SECONDS);
          default -> value;
        });
  }

  private static boolean isApproximate(Object value) {
    return value instanceof Float || value instanceof Double;
  }

  private static BigInteger round(Object original, BigDecimal exact) {
    return isApproximate(original)
        ? new BigDecimal(Math.rint(((Number) original).doubleValue())).toBigInteger()
        : exact.setScale(0, RoundingMode.HALF_UP).toBigInteger();
  }

  /**
   * @param suffixError the error for a number followed by other text
   * @param typeName names the type when the text has no number; null reports that as truncation
   */
  private static BigDecimal toExact(
      Object value, CoercionTarget target, SqlError suffixError, @Nullable String typeName) {
    switch (value) {
      case Long number -> {
        return BigDecimal.valueOf(number);
      }
      case BigDecimal number -> {
        return number;
      }
      case Number number -> {
        if (!Double.isFinite(number.doubleValue())) {
          throw target.createOutOfRangeError();
        }
        return ValueText.toShortestDecimal(number.doubleValue());
      }
      case LocalDate _, LocalDateTime _, Duration _ -> {
        return toTemporalNumber(value);
      }
      default -> {}
    }
    String text = ValueText.format(value);
    Matcher matcher = NUMBER_PREFIX.matcher(text);
    boolean hasNumber = matcher.lookingAt();
    if (!hasNumber || matcher.end() < text.length()) {
      throw typeName == null || (hasNumber && suffixError == SqlError.DATA_TRUNCATED)
          ? target.createTruncatedError()
          : target.createIncorrectValueError(SqlError.INCORRECT_VALUE, typeName, text);
    }
    if (matcher.group(1).length() > MAX_DIGIT_COUNT) {
      throw target.createOutOfRangeError();
    }
    double exponent = matcher.group(2) == null ? 0 : Double.parseDouble(matcher.group(2));
    return new BigDecimal(matcher.group(1))
        .scaleByPowerOfTen((int) Math.clamp(exponent, -MAX_EXPONENT, MAX_EXPONENT));
  }
}
