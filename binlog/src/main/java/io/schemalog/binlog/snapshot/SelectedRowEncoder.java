package io.schemalog.binlog.snapshot;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.catalog.value.ZeroDates;
import io.schemalog.codec.ByteWriter;
import io.schemalog.sql.ddl.render.SqlText;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Selects a table's values as exact text, and encodes them as their row images are encoded. */
final class SelectedRowEncoder {
  private final TableDefinition definition;

  SelectedRowEncoder(TableDefinition definition) {
    this.definition = definition;
  }

  String formatSelectList() {
    return definition.columns().stream()
        .map(SelectedRowEncoder::formatExpression)
        .collect(joining(","));
  }

  /** Returns the expression for the stored bytes of a row's large objects; empty if it has none. */
  String formatLargeObjectSize() {
    return definition.columns().stream()
        .filter(column ->
            column.type().family() == TypeKind.Family.JSON || column.type().kind().isLargeObject())
        .map(column ->
            "IFNULL(%s(%s), 0)"
                .formatted(
                    column.type().family() == TypeKind.Family.JSON ? "JSON_STORAGE_SIZE" : "LENGTH",
                    SqlText.quoteIdentifier(column.name())))
        .collect(joining(" + "));
  }

  /**
   * Returns null if MySQL has sent no text for a JSON value, as above {@code max_allowed_packet}.
   */
  byte @Nullable [] encodeRow(ResultSet result) throws SQLException {
    ByteWriter writer = new ByteWriter();
    int columnNumber = 0;
    for (ColumnType type : definition.columnTypes()) {
      byte[] text = readText(result, ++columnNumber, type);
      if (text == null) {
        RowCodec.writeNull(writer);
      } else if (text.length == 0 && type.family() == TypeKind.Family.JSON) {
        return null;
      } else {
        writeField(text, type, writer);
      }
    }
    return writer.finish();
  }

  private static byte @Nullable [] readText(ResultSet result, int columnNumber, ColumnType type)
      throws SQLException {
    if (type.family() != TypeKind.Family.FLOAT && type.family() != TypeKind.Family.DOUBLE) {
      return result.getBytes(columnNumber);
    }
    String text = result.getString(columnNumber);
    return text == null ? null : text.getBytes(US_ASCII);
  }

  /**
   * Results are strings, so the driver interprets none. But MySQL shows a FLOAT with 6 digits, and
   * cuts a DOUBLE to 22 characters in a string.
   */
  static String formatExpression(Column column) {
    String name = SqlText.quoteIdentifier(column.name());
    if (column.type().kind() == TypeKind.TIMESTAMP) {
      // The value in UTC, whatever the session's time zone. A zero date has no instant.
      return "IF(UNIX_TIMESTAMP(%1$s) > 0, CONCAT(CAST('1970-01-01' AS DATETIME) + INTERVAL UNIX_TIMESTAMP(%1$s) SECOND), CONCAT(%1$s))"
          .formatted(name);
    }
    if (column.type().kind() == TypeKind.VECTOR) {
      // The driver does not know the type's code.
      return "CAST(" + name + " AS BINARY)";
    }
    return switch (column.type().family()) {
      case STRING, BYTES -> name;
      case FLOAT, DOUBLE -> "CAST(" + name + " AS DOUBLE)";
      case BIT, YEAR -> "CONCAT(" + name + " + 0)";
      case INTEGER, DECIMAL, DATE, TIME, DATETIME, ENUM, SET, JSON -> "CONCAT(" + name + ")";
    };
  }

  private static void writeField(byte[] bytes, ColumnType type, ByteWriter writer) {
    switch (type.family()) {
      case STRING, BYTES, ENUM, SET, JSON -> RowCodec.writeBytes(bytes, writer);
      case INTEGER, BIT, YEAR, DECIMAL ->
          RowCodec.writeValue(new BigDecimal(toText(bytes)), type, writer);
      case FLOAT -> RowCodec.writeValue((float) Double.parseDouble(toText(bytes)), type, writer);
      case DOUBLE -> RowCodec.writeValue(Double.parseDouble(toText(bytes)), type, writer);
      case DATE, DATETIME -> RowCodec.writeLong(ZeroDates.parseField(toText(bytes), type), writer);
      case TIME -> RowCodec.writeLong(parseTime(toText(bytes)), writer);
    }
  }

  private static long parseTime(String text) {
    String[] parts = text.replace("-", "").split(":", -1);
    long minutes = Long.parseLong(parts[0]) * 60 + Long.parseLong(parts[1]);
    long micros =
        minutes * 60 * Values.MICROS_PER_SECOND
            + new BigDecimal(parts[2]).movePointRight(6).longValue();
    return text.startsWith("-") ? -micros : micros;
  }

  private static String toText(byte[] bytes) {
    return new String(bytes, US_ASCII);
  }
}
