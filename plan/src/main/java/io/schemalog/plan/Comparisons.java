package io.schemalog.plan;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.value.ValueCoercion;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** MySQL's comparison of two values, which may be of different types. */
final class Comparisons {
  private static final ColumnType DATETIME = ColumnType.of(TypeKind.DATETIME, 0, 6);
  private static final ColumnType TIME = ColumnType.of(TypeKind.TIME, 0, 6);
  private static final Pattern NONZERO_OFFSET = Pattern.compile("[+-](?!00:00)\\d\\d:\\d\\d\\s*$");
  private static final Pattern ZERO_TEXT = Pattern.compile("[0 :.-]*+");
  private static final Pattern SUFFIXED_DATE =
      Pattern.compile("\\s*+\\d[\\d\\p{Punct} T]{5,40}[A-Za-z]++\\s*+");

  /** Stands for MySQL's 0000-00-00, which precedes every date. */
  private static final LocalDateTime ZERO_DATE = LocalDateTime.MIN;

  /** The kinds of value that compare with each other without a conversion. */
  private enum Category {
    NUMBER,
    STRING,
    DATE,
    TIME
  }

  private Comparisons() {}

  /** Compares two values. A value's type is given if it is a field's, and is otherwise null. */
  static int compare(
      Object left,
      @Nullable ColumnType leftType,
      Object right,
      @Nullable ColumnType rightType,
      Collation collation) {
    Object first = convert(left, leftType, findCategory(right), rightType);
    Object second = convert(right, rightType, findCategory(left), leftType);
    if (first instanceof Number one && second instanceof Number other) {
      return Numbers.compare(one, other);
    } else if (Strings.isString(first) && Strings.isString(second)) {
      return Strings.compare(first, second, collation);
    } else if (first instanceof LocalDateTime one && second instanceof LocalDateTime other) {
      return one.compareTo(other);
    } else if (first instanceof Duration one && second instanceof Duration other) {
      return one.compareTo(other);
    }
    throw createRefusal(left, right);
  }

  /** Returns {@code constant} as it is compared with the values of a column of {@code type}. */
  static Object convertConstant(Object constant, ColumnType type) {
    Category category =
        switch (type.family()) {
          case INTEGER, DECIMAL, FLOAT, DOUBLE, BIT, YEAR -> Category.NUMBER;
          case STRING, BYTES, ENUM, SET, JSON -> Category.STRING;
          case DATE, DATETIME -> Category.DATE;
          case TIME -> Category.TIME;
        };
    return convert(constant, null, category, type);
  }

  /** Compares two strings of a BETWEEN whose other bound is a number. */
  static int compareAsNumbers(
      Object left, @Nullable ColumnType leftType, Object right, @Nullable ColumnType rightType) {
    return Numbers.compare(convertToDouble(left, leftType), convertToDouble(right, rightType));
  }

  private static double convertToDouble(Object value, @Nullable ColumnType type) {
    if (convertToNumber(value, type, null) instanceof Number number) {
      return number.doubleValue();
    } else if (value instanceof String text) {
      return Double.parseDouble(NumericText.findPrefix(text, /* isInteger= */ false));
    }
    throw createRefusal(value, 0L);
  }

  /**
   * Converts a string of a BETWEEN or IN that has a date as another operand. In MySQL, an invalid
   * date fails a write, is NULL as a date argument, and is otherwise the zero date. A literal
   * cannot be told from an argument, so it is refused if {@code mayBeDateArgument}.
   */
  static LocalDateTime parseDateOrZero(Object value, boolean isWrite, boolean mayBeDateArgument) {
    if (!(value instanceof String text)) {
      throw createRefusal(value, ZERO_DATE);
    }
    if (DateText.isNoDate(text)) {
      if (isWrite) {
        throw new SqlException(
            SqlError.TRUNCATED_WRONG_VALUE,
            "Incorrect datetime value: '" + text.substring(0, Math.min(text.length(), 128)) + "'");
      } else if (!mayBeDateArgument || ZERO_TEXT.matcher(text).matches()) {
        return ZERO_DATE;
      }
    }
    return (LocalDateTime) parse(text, DATETIME);
  }

  private static Category findCategory(Object value) {
    if (value instanceof Number) {
      return Category.NUMBER;
    } else if (value instanceof LocalDate || value instanceof LocalDateTime) {
      return Category.DATE;
    }
    return value instanceof Duration ? Category.TIME : Category.STRING;
  }

  /** Converts {@code value} for a comparison with a value of {@code otherCategory}, if it can. */
  private static Object convert(
      Object value,
      @Nullable ColumnType type,
      Category otherCategory,
      @Nullable ColumnType otherType) {
    if (value instanceof LocalDate date) {
      return date.atStartOfDay();
    }
    return switch (otherCategory) {
      case NUMBER -> convertToNumber(value, type, otherType == null ? null : otherType.kind());
      case DATE -> type == null && value instanceof String text ? parse(text, DATETIME) : value;
      case TIME -> type == null && value instanceof String text ? parse(text, TIME) : value;
      case STRING -> value;
    };
  }

  private static Object convertToNumber(
      Object value, @Nullable ColumnType type, @Nullable TypeKind otherKind) {
    if (type != null) {
      return value instanceof String labels && !type.labels().isEmpty()
          ? Values.fromUnsignedBits(ValueCoercion.toLabelNumber(labels, type))
          : value;
    }
    Object converted = value;
    if (value instanceof BinaryLiteral literal) {
      converted = literal.toNumber();
    } else if (value instanceof String text && otherKind != TypeKind.BIT) {
      converted = Objects.requireNonNullElse(Numbers.parse(text), value);
    } else if (otherKind == TypeKind.BIGINT
        && value instanceof Double number
        && Arithmetic.isLargeInteger(number)) {
      converted = new BigDecimal(number);
    }
    if (otherKind == TypeKind.YEAR
        && converted instanceof Number year
        && year.doubleValue() < 100
        && (year.doubleValue() > 0 || value instanceof String)) {
      throw Refusals.create("comparing a YEAR with a year of fewer than four digits");
    }
    return converted;
  }

  /** Refuses a date among several values of IN that has a time-zone offset, which MySQL ignores. */
  static void checkListedDate(@Nullable Object value) {
    if (value instanceof String text && NONZERO_OFFSET.matcher(text).find()) {
      throw Refusals.create("a time-zone offset among several values of IN; use OR");
    }
  }

  private static Object parse(String text, ColumnType type) {
    if (type.kind() == TypeKind.TIME && text.isBlank()) {
      throw Refusals.create("comparing a TIME with an empty string");
    }
    try {
      return ValueCoercion.coerce(text, type, "");
    } catch (SqlException invalid) {
      if (type.kind() == TypeKind.TIME) {
        throw Refusals.create("comparing a TIME with a string that is not one");
      } else if (SUFFIXED_DATE.matcher(text).matches()) {
        throw Refusals.create("comparing a date with a string that has a suffix such as Z or UTC");
      }
      throw new SqlException(
          SqlError.WRONG_VALUE,
          "Incorrect DATETIME value: '" + text.substring(0, Math.min(text.length(), 128)) + "'",
          invalid);
    }
  }

  private static SqlException createRefusal(Object left, Object right) {
    return Refusals.create(
        "comparing " + Refusals.describeType(left) + " with " + Refusals.describeType(right));
  }
}
