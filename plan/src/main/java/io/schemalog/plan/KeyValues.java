package io.schemalog.plan;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.collation.Collator;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.List;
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

  /** Bounds the keys of one condition to about 4 MiB more than its constants. */
  private static final int MAX_NON_ASCII_COUNT = (4 << 20) / Collator.MAX_KEY_BYTES_PER_CHARACTER;

  private KeyValues() {}

  /**
   * Returns the one value of {@code type} that equals {@code constant}, or {@link #NO_MATCH}, or
   * null if only a comparison with each row can tell.
   */
  static @Nullable Object convert(@Nullable Object constant, ColumnType type) {
    if (constant == null) {
      return NO_MATCH;
    }
    Object value =
        Comparisons.convertConstant(
            constant, type.family() == TypeKind.Family.INTEGER ? ColumnType.BIGINT : type);
    return switch (type.family()) {
      case INTEGER, BIT, YEAR, DECIMAL ->
          value instanceof Number number ? convertToExact(number, type) : null;
      case FLOAT, JSON -> null;
      case DOUBLE -> value instanceof Number number ? Double.valueOf(number.doubleValue()) : null;
      case STRING -> Strings.findText(value, requireNonNull(type.collation()));
      case ENUM, SET -> convertToLabels(value, type);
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

  /** Keys hold the declared spelling of a label, which another shard may have and this one lack. */
  private static @Nullable Object convertToLabels(Object value, ColumnType type) {
    String text = Strings.findText(value, requireNonNull(type.collation()));
    Collator collator = type.findCollator();
    if (text == null || collator == null || collator.equals(Collator.CODE_POINT)) {
      return text;
    }
    List<String> matches =
        type.labels().stream().filter(label -> collator.compare(label, text) == 0).toList();
    return matches.size() == 1 ? matches.getFirst() : null;
  }

  /** Returns false if collation weights could make the keys of {@code values} too large. */
  static boolean hasBoundedKeys(List<Object> values, ColumnType type) {
    Collator collator = type.findCollator();
    if (collator == null || !collator.hasExpansions()) {
      return true;
    }
    int nonAsciiCount = 0;
    for (Object value : values) {
      String text = (String) value;
      for (int index = 0; index < text.length(); index++) {
        nonAsciiCount += text.charAt(index) < 0x80 ? 0 : 1;
      }
    }
    return nonAsciiCount <= MAX_NON_ASCII_COUNT;
  }

  /** Returns whether the order of the keys of {@code type} is that of comparisons. */
  static boolean supportsRanges(ColumnType type) {
    return (type.kind() != TypeKind.ENUM && type.kind() != TypeKind.SET)
        || Collator.CODE_POINT.equals(type.findCollator());
  }

  private static Object convertToDate(LocalDateTime dateTime) {
    return dateTime.toLocalTime().toNanoOfDay() == 0 ? dateTime.toLocalDate() : NO_MATCH;
  }
}
