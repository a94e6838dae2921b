package io.schemalog.mysql.server;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.catalog.value.ValueCoercion;
import io.schemalog.codec.ByteReader;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The result types of a statement's first execution. DBD::MariaDB reads all later results into
 * buffers of these types, and silently truncates a number that does not fit.
 */
record CachedColumnTypes(List<ColumnType> types) {
  /** The driver reads all other types as strings. */
  private static final Set<TypeKind.Family> BINARY_FAMILIES =
      Set.of(
          TypeKind.Family.INTEGER,
          TypeKind.Family.YEAR,
          TypeKind.Family.FLOAT,
          TypeKind.Family.DOUBLE);

  /** Returns error 9001 if the client would change a value of {@code rows}. */
  @Nullable SqlException checkRows(ResultLayout result, byte[] rows) {
    for (int ordinal = 0; ordinal < types.size(); ordinal++) {
      ColumnType cached = types.get(ordinal);
      ColumnType current = result.getTypes().get(ordinal);
      if (BINARY_FAMILIES.contains(cached.family())
          && (cached.kind() != current.kind() || cached.unsigned() != current.unsigned())
          && !fitsColumn(ordinal, current, rows)) {
        return new SqlException(
            SqlError.SCHEMA_MISMATCH,
            "Column '%s' has a value that its former type %s cannot hold; prepare the statement again"
                .formatted(result.getNames().get(ordinal), cached.kind()));
      }
    }
    return null;
  }

  private boolean fitsColumn(int ordinal, ColumnType current, byte[] rows) {
    ByteReader reader = new ByteReader(rows);
    RowCursor row = new RowCursor();
    while (reader.remaining() > 0) {
      int length = reader.readLength();
      Object value = row.reset(rows, reader.skip(length), length).seek(ordinal).getValue(current);
      if (value != null && !fitsBuffer(value, types.get(ordinal))) {
        return false;
      }
    }
    return true;
  }

  private static boolean fitsBuffer(Object value, ColumnType type) {
    ColumnType buffer =
        switch (type.kind()) {
          case MEDIUMINT -> ColumnType.INT.withUnsigned(type.unsigned());
          case YEAR -> ColumnType.of(TypeKind.SMALLINT).withUnsigned(true);
          default -> ColumnType.of(type.kind()).withUnsigned(type.unsigned());
        };
    try {
      if (!(value instanceof Number number)) {
        return value instanceof String
            && ValueCoercion.coerce(value, buffer, "").toString().equals(value);
      }
      Number converted = (Number) ValueCoercion.coerce(number, buffer, "");
      return (type.kind() == TypeKind.FLOAT && converted.doubleValue() == number.doubleValue())
          || new BigDecimal(number.toString()).compareTo(new BigDecimal(converted.toString())) == 0;
    } catch (SqlException outOfRange) {
      return false;
    }
  }
}
