package io.schemalog.catalog.value;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;

/** What ALTER TABLE does to the values of a column whose type changes. */
public final class TypeConversion {
  private TypeConversion() {}

  /**
   * Converts a value of type {@code source}. This differs from storing the same value with INSERT,
   * because MySQL chooses a numeric or a textual route from the pair of types.
   *
   * @throws SqlException if MySQL would refuse the change because of this value
   */
  public static Object convert(
      Object value, ColumnType source, ColumnType target, String columnName) {
    if (value instanceof String && isTemporal(source.family()) && isTemporal(target.family())) {
      // A zero date, which only MySQL stores.
      return value;
    }
    if (source.kind() == TypeKind.ENUM
        && target.kind() == TypeKind.ENUM
        && value.equals("")
        && !source.labels().contains("")) {
      // The error value, which only MySQL stores.
      return value;
    }
    Object converted =
        ValueCoercion.coerce(
            toIntermediate(value, source, new CoercionTarget(target, columnName)),
            target,
            columnName);
    // INSERT drops the trailing spaces that do not fit, but shortening a VARCHAR does not if it
    // keeps its collation and the size of its length prefix.
    if (source.kind() == TypeKind.VARCHAR
        && target.kind() == TypeKind.VARCHAR
        && Objects.equals(source.collation(), target.collation())
        && (source.maxByteLength() > 255) == (target.maxByteLength() > 255)
        && !converted.equals(value)) {
      throw new CoercionTarget(target, columnName).createTruncatedError();
    }
    return converted;
  }

  /**
   * Returns whether {@code target} holds every value of {@code source}, and reads it back as that
   * value.
   */
  public static boolean isWidening(ColumnType source, ColumnType target) {
    if (preservesEncoding(source, target)) {
      return true;
    }
    boolean isExact =
        source.family() == TypeKind.Family.INTEGER || source.kind() == TypeKind.DECIMAL;
    boolean signFits = source.unsigned() || !target.unsigned();
    if (isExact && target.kind() == TypeKind.DECIMAL) {
      return signFits
          && target.scale() >= source.scale()
          && target.integerDigitCount() >= source.integerDigitCount();
    }
    return switch (source.kind()) {
      case FLOAT -> signFits && target.kind() == TypeKind.DOUBLE && target.length() == 0;
      case DATE -> target.kind() == TypeKind.DATETIME;
      case SET -> target.kind() == TypeKind.SET && target.labels().containsAll(source.labels());
      default -> false;
    };
  }

  /** Returns whether MySQL converts between the two types in the session's time zone. */
  public static boolean usesTimeZone(ColumnType source, ColumnType target) {
    return (source.kind() == TypeKind.TIMESTAMP) != (target.kind() == TypeKind.TIMESTAMP);
  }

  /**
   * Returns whether every value of {@code source} is valid and has the same bytes in {@code
   * target}.
   */
  public static boolean preservesEncoding(ColumnType source, ColumnType target) {
    if (source.equals(target)) {
      return true;
    }
    boolean signFits = source.unsigned() || !target.unsigned();
    return source.family() == target.family()
        && switch (source.family()) {
          case INTEGER -> signFits && target.magnitudeBitCount() >= source.magnitudeBitCount();
          case DECIMAL ->
              signFits && source.scale() == target.scale() && target.length() >= source.length();
          case FLOAT, DOUBLE -> signFits && target.length() == 0;
          case BIT -> target.length() >= source.length();
          case STRING -> containsCharset(source, target) && containsText(source, target);
          case BYTES ->
              target.kind() != TypeKind.BINARY
                  && (target.kind() != TypeKind.VECTOR || source.kind() == TypeKind.VECTOR)
                  && target.maxByteLength() >= source.maxByteLength();
          case TIME, DATETIME ->
              target.scale() >= source.scale()
                  && (source.kind() == target.kind() || target.kind() == TypeKind.DATETIME);
          case ENUM -> new HashSet<>(target.labels()).containsAll(source.labels());
          case SET -> target.containsLabelsInOrder(source);
          case DATE, YEAR, JSON -> true;
        };
  }

  private static Object toIntermediate(Object value, ColumnType source, CoercionTarget column) {
    ColumnType target = column.type();
    TypeKind.Family from = source.family();
    TypeKind.Family to = target.family();
    if (from == TypeKind.Family.BIT) {
      return target.kind().isLargeObject() || to == TypeKind.Family.JSON
          ? toBitString(value, source)
          : value;
    }
    if (isNumeric(to)) {
      return toNumericIntermediate(value, source, column);
    }
    if (value instanceof byte[] || (isTemporal(from) && isTemporal(to))) {
      return value;
    }
    String text = ValueText.format(value, source);
    Collation collation = source.collation();
    if (to == TypeKind.Family.STRING
        && collation != null
        && collation.charset().equals("latin1")
        && target.length() > 0
        && text.length() > target.length()) {
      // In latin1, a no-break space is whitespace that may be cut off.
      return text.substring(0, target.length())
          + text.substring(target.length()).replace('\u00A0', ' ');
    }
    return to == TypeKind.Family.BYTES && source.collation() != null
        ? CharacterSets.encode(text, source.collation().charset())
        : text;
  }

  private static Object toNumericIntermediate(
      Object value, ColumnType source, CoercionTarget column) {
    TypeKind.Family to = column.type().family();
    boolean isIntegral =
        to == TypeKind.Family.INTEGER || to == TypeKind.Family.BIT || to == TypeKind.Family.YEAR;
    return switch (source.family()) {
      case ENUM, SET ->
          Values.fromUnsignedBits(ValueCoercion.toLabelNumber((String) value, source));
      case DECIMAL -> isIntegral ? ((BigDecimal) value).setScale(0, RoundingMode.HALF_UP) : value;
      case FLOAT, DOUBLE -> isIntegral ? (Object) Math.rint(((Number) value).doubleValue()) : value;
      case DATE, TIME, DATETIME -> isIntegral ? NumberCoercion.toTemporalInteger(value) : value;
      case STRING, BYTES, JSON -> to == TypeKind.Family.BIT ? parseDigits(value, column) : value;
      case INTEGER, BIT, YEAR -> value;
    };
  }

  private static Object parseDigits(Object value, CoercionTarget column) {
    if (!NumberCoercion.isShortDigitString(ValueText.format(value))) {
      throw column.createIncorrectValueError(SqlError.TRUNCATED_WRONG_VALUE, "integer", value);
    }
    return Long.parseLong(ValueText.format(value));
  }

  /** Returns a BIT value as the big-endian bytes that MySQL sends for it. */
  public static byte[] toBitString(Object value, ColumnType type) {
    byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(((Number) value).longValue()).array();
    return Arrays.copyOfRange(
        bytes, Long.BYTES - Math.ceilDiv(type.length(), Byte.SIZE), Long.BYTES);
  }

  private static boolean isNumeric(TypeKind.Family family) {
    return switch (family) {
      case INTEGER, DECIMAL, FLOAT, DOUBLE, BIT, YEAR -> true;
      case STRING, BYTES, DATE, TIME, DATETIME, ENUM, SET, JSON -> false;
    };
  }

  private static boolean isTemporal(TypeKind.Family family) {
    return family == TypeKind.Family.DATE
        || family == TypeKind.Family.TIME
        || family == TypeKind.Family.DATETIME;
  }

  private static boolean containsCharset(ColumnType source, ColumnType target) {
    String from = requireNonNull(source.collation()).charset();
    String to = requireNonNull(target.collation()).charset();
    return from.equals(to) || to.equals("utf8mb4");
  }

  private static boolean containsText(ColumnType source, ColumnType target) {
    if (target.kind() == TypeKind.CHAR && source.kind() != TypeKind.CHAR) {
      return false;
    }
    long characterCount = source.kind().isLargeObject() ? source.maxByteLength() : source.length();
    if (!target.kind().isLargeObject()) {
      return target.length() >= characterCount;
    }
    Collation collation = requireNonNull(target.collation());
    boolean sameCharset = collation.charset().equals(requireNonNull(source.collation()).charset());
    return target.maxByteLength()
        >= (sameCharset
            ? source.maxByteLength()
            : characterCount * collation.maxBytesPerCharacter());
  }
}
