package io.schemalog.catalog.value;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import org.jspecify.annotations.Nullable;

/** Converts any {@link Values value} to a column's type as MySQL 8.4 does in strict mode. */
public final class ValueCoercion {
  private ValueCoercion() {}

  /** Like {@link #coerce(Object, ColumnType, String)}, and checks NULL against the column. */
  public static @Nullable Object coerce(@Nullable Object value, Column column) {
    if (value != null) {
      return coerce(value, column.type(), column.name());
    }
    if (!column.nullable()) {
      throw new SqlException(
          SqlError.NULL_NOT_ALLOWED, "Column '" + column.name() + "' cannot be null");
    }
    return null;
  }

  /**
   * Returns what a column of {@code type} holds after {@code given} is stored in it.
   *
   * @throws SqlException naming {@code columnName}, if MySQL would refuse the value
   */
  public static Object coerce(Object given, ColumnType type, String columnName) {
    Object value = given instanceof EncodedText literal ? literal.resolve(type.family()) : given;
    CoercionTarget target = new CoercionTarget(type, columnName);
    return switch (type.family()) {
      case INTEGER -> NumberCoercion.toInteger(value, target);
      case DECIMAL -> NumberCoercion.toDecimal(value, target);
      case FLOAT -> Float.valueOf((float) NumberCoercion.toApproximate(value, target));
      case DOUBLE -> Double.valueOf(NumberCoercion.toApproximate(value, target));
      case BIT -> NumberCoercion.toBits(value, target);
      case YEAR -> NumberCoercion.toYear(value, target);
      case STRING -> StringCoercion.toText(value, target);
      case BYTES -> StringCoercion.toBytes(value, target);
      case DATE -> TemporalCoercion.toDateTime(value, target).toLocalDate();
      case DATETIME -> TemporalCoercion.toDateTime(value, target);
      case TIME -> TemporalCoercion.toTime(value, target);
      case ENUM -> LabelCoercion.toEnum(value, target);
      case SET -> LabelCoercion.toSet(value, target);
      case JSON -> JsonNormalizer.normalize(value, target);
    };
  }

  /**
   * Returns what MySQL puts in existing rows of a NOT NULL column added without a default, or null
   * for the types whose zero value strict mode refuses.
   */
  public static @Nullable Object getImplicitDefault(ColumnType type) {
    return switch (type.family()) {
      case INTEGER, DECIMAL, FLOAT, DOUBLE, BIT, YEAR, TIME -> coerce(0L, type, "");
      case STRING, BYTES, SET -> coerce("", type, "");
      case ENUM -> type.labels().getFirst();
      case JSON -> "null";
      case DATE, DATETIME -> null;
    };
  }

  /**
   * Returns an ENUM value's one-based index or a SET value's bit mask, by which MySQL sorts them.
   */
  public static long toLabelNumber(String value, ColumnType type) {
    if (type.kind() == TypeKind.ENUM) {
      return type.labels().indexOf(value) + 1L;
    }
    long mask = 0;
    for (String label : value.split(",", -1)) {
      int index = type.labels().indexOf(label);
      mask |= index < 0 ? 0 : 1L << index;
    }
    return mask;
  }
}
