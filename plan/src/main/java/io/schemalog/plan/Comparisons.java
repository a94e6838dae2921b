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
  private static final Pattern SUFFIXED_DATE =
      Pattern.compile("\\s*+\\d[\\d\\p{Punct} T]{5,40}[A-Za-z]++\\s*+");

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

  /**
   * Throws the error of a comparison of {@code constant} with any value of {@code kind}, and {@code
   * type} if it is a field's.
   */
  static void checkConstant(
      @Nullable Object constant, OperandKind kind, @Nullable ColumnType type) {
    Category category =
        switch (kind) {
          case NUMBER -> Category.NUMBER;
          case DATE, DATETIME -> Category.DATE;
          case TIME -> Category.TIME;
          case STRING, NULL -> Category.STRING;
        };
    if (constant != null && findCategory(convert(constant, null, category, type)) != category) {
      throw Refusals.create(
          "comparing " + kind.getLabel() + " with " + Refusals.describeType(constant));
    }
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
    if (otherKind == TypeKind.YEAR) {
      checkYear(value instanceof String ? value : converted);
    }
    return converted;
  }

  /** Refuses a constant that MySQL would round, or expand to four digits, beside a YEAR. */
  static void checkYear(@Nullable Object value) {
    Number year = value instanceof String text ? Numbers.parse(text) : null;
    year = value instanceof Number number ? number : year;
    if (year != null
        && (year.doubleValue() % 1 != 0
            || (year.doubleValue() < 100 && (year.doubleValue() > 0 || value instanceof String)))) {
      throw Refusals.create("a YEAR beside a year with a fraction or fewer than four digits");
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
