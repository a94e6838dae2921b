package io.schemalog.catalog.value;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.Values;
import io.schemalog.codec.ByteWriter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDateTime;

/** Renders values as MySQL's text protocol does. */
public final class ValueText {
  private static final MathContext FLOAT_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);

  /**
   * MySQL switches to exponent notation beyond this many digits before or zeros after the point.
   */
  private static final int MAX_PLAIN_EXPONENT = 15;

  private ValueText() {}

  /** Formats a value of {@code type}. Binary strings are decoded as UTF-8; BIT gives its number. */
  public static String format(Object value, ColumnType type) {
    String text =
        switch (value) {
          case Duration time -> formatTime(time, type.scale());
          case LocalDateTime dateTime -> formatDateTime(dateTime, type.scale());
          case Long year when type.kind() == TypeKind.YEAR && year == 0 -> "0000";
          case Number number
              when type.length() > 0 && (number instanceof Float || number instanceof Double) ->
              new BigDecimal(number.doubleValue())
                  .setScale(type.scale(), RoundingMode.HALF_EVEN)
                  .toPlainString();
          default -> format(value);
        };
    return type.zerofill()
        ? "0".repeat(Math.max(0, computeDisplayWidth(type) - text.length())) + text
        : text;
  }

  /** Formats a value whose type is unknown, with fractional seconds only if it has any. */
  public static String format(Object value) {
    return switch (value) {
      case BigDecimal number -> number.toPlainString();
      case Float number ->
          formatApproximate(number, new BigDecimal(number.doubleValue(), FLOAT_DIGITS));
      case Double number -> formatApproximate(number, toShortestDecimal(number));
      case byte[] bytes -> new String(bytes, UTF_8);
      case Duration time -> formatTime(time, time.toNanosPart() == 0 ? 0 : 6);
      case LocalDateTime dateTime ->
          formatDateTime(
              dateTime, Values.toEpochMicros(dateTime) % Values.MICROS_PER_SECOND == 0 ? 0 : 6);
      default -> value.toString();
    };
  }

  static BigDecimal toShortestDecimal(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros();
  }

  private static int computeDisplayWidth(ColumnType type) {
    return switch (type.kind()) {
      case DECIMAL -> type.length() + (type.scale() > 0 ? 1 : 0);
      case FLOAT -> type.length() > 0 ? type.length() : 12;
      case DOUBLE -> type.length() > 0 ? type.length() : 22;
      default -> type.length();
    };
  }

  private static String formatApproximate(double value, BigDecimal rounded) {
    if (value == 0) {
      return 1 / value < 0 ? "-0" : "0";
    }
    BigDecimal digits = rounded.stripTrailingZeros();
    int exponent = digits.precision() - digits.scale() - 1;
    if (exponent >= -MAX_PLAIN_EXPONENT && (exponent < MAX_PLAIN_EXPONENT || digits.scale() > 0)) {
      return digits.toPlainString();
    }
    return digits.scaleByPowerOfTen(-exponent).toPlainString() + "e" + exponent;
  }

  private static String formatTime(Duration time, int scale) {
    ByteWriter writer = new ByteWriter(32);
    TextWriter.writeTime(Values.toMicros(time), scale, writer);
    return new String(writer.array(), 0, writer.size(), US_ASCII);
  }

  private static String formatDateTime(LocalDateTime dateTime, int scale) {
    ByteWriter writer = new ByteWriter(32);
    TextWriter.writeDateTime(Values.toEpochMicros(dateTime), scale, ' ', writer);
    return new String(writer.array(), 0, writer.size(), US_ASCII);
  }

  /** Removes the padding that MySQL ignores; other whitespace stays. */
  public static String stripTrailingSpaces(String text) {
    int end = text.length();
    while (end > 0 && text.charAt(end - 1) == ' ') {
      end--;
    }
    return text.substring(0, end);
  }
}
