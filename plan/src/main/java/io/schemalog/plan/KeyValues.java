package io.schemalog.plan;

import io.schemalog.catalog.ColumnType;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDateTime;
import org.jspecify.annotations.Nullable;

/**
 * Converts the constant of a condition to a key part, for finding rows and shards. The result does
 * not depend on a type's width, so shards agree on it while a key column is being widened.
 */
final class KeyValues {
  /** No value of the column equals the constant. */
  static final Object NO_MATCH = new Object();

  /** Above this magnitude, several integers equal one double. */
  private static final double MAX_EXACT_DOUBLE = 0x1p53;

  private KeyValues() {}

  /**
   * Returns the one value of {@code type} that equals {@code constant}, or {@link #NO_MATCH}, or
   * null if only a comparison with each row can tell.
   */
  static @Nullable Object convert(@Nullable Object constant, ColumnType type) {
    if (constant == null) {
      return NO_MATCH;
    }
    Object value = Comparisons.convertConstant(constant, type);
    return switch (type.family()) {
      case INTEGER, BIT, YEAR, DECIMAL ->
          value instanceof Number number ? convertToExact(number, type) : null;
      case FLOAT, JSON -> null;
      case DOUBLE -> value instanceof Number number ? Double.valueOf(number.doubleValue()) : null;
      case STRING, ENUM, SET -> convertToString(value);
      case BYTES -> Strings.findBytes(value);
      case DATE -> value instanceof LocalDateTime dateTime ? convertToDate(dateTime) : null;
      case DATETIME -> value instanceof LocalDateTime ? value : null;
      case TIME -> value instanceof Duration ? value : null;
    };
  }

  private static @Nullable Object convertToExact(Number number, ColumnType type) {
    if (number instanceof Long) {
      return number;
    }
    if (Numbers.isApproximate(number)
        && (type.scale() > 0 || !(Math.abs(number.doubleValue()) < MAX_EXACT_DOUBLE))) {
      return null;
    }
    BigDecimal exact = Numbers.toDecimal(number).stripTrailingZeros();
    boolean fits =
        exact.scale() <= type.scale()
            && exact.precision() - exact.scale() <= ColumnType.MAX_DECIMAL_PRECISION;
    return fits ? exact : NO_MATCH;
  }

  private static @Nullable Object convertToString(Object value) {
    if (value instanceof String) {
      return value;
    }
    byte[] bytes = Strings.findBytes(value);
    return bytes != null && Strings.decodeIfUtf8(bytes, 0, bytes.length) instanceof String text
        ? text
        : null;
  }

  private static Object convertToDate(LocalDateTime dateTime) {
    return dateTime.toLocalTime().toNanoOfDay() == 0 ? dateTime.toLocalDate() : NO_MATCH;
  }
}
