package io.schemalog.binlog.snapshot;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The primary key by which a table is read in chunks. A key's values are the bytes that {@link
 * SelectedRowEncoder} selects for its columns.
 */
final class ChunkKey {
  private record Part(Column column, int ordinal, boolean isDescending) {}

  private final List<Part> parts;

  private ChunkKey(List<Part> parts) {
    this.parts = parts;
  }

  /** Returns null unless MySQL can read ranges of the primary key in order. */
  static @Nullable ChunkKey findKey(TableDefinition table, boolean isSessionInUtc) {
    IndexDefinition primaryKey = table.findPrimaryKey();
    if (primaryKey == null) {
      return null;
    }
    List<Part> parts = new ArrayList<>();
    for (IndexDefinition.KeyPart part : primaryKey.parts()) {
      int ordinal = table.findOrdinalById(part.columnId());
      Column column = table.columns().get(ordinal);
      boolean hasRanges =
          switch (column.type().family()) {
            case INTEGER, DECIMAL, YEAR, STRING, BYTES, DATE, TIME -> true;
            case DATETIME -> isSessionInUtc || column.type().kind() != TypeKind.TIMESTAMP;
            case FLOAT, DOUBLE, BIT, ENUM, SET, JSON -> false;
          };
      if (!hasRanges || part.prefixLength() > 0) {
        return null;
      }
      parts.add(new Part(column, ordinal, part.descending()));
    }
    return new ChunkKey(parts);
  }

  /** Returns the key of the current row of {@code result}, which has all of the table's columns. */
  byte[][] readValues(ResultSet result) throws SQLException {
    byte[][] values = new byte[parts.size()][];
    for (int index = 0; index < values.length; index++) {
      values[index] = requireNonNull(result.getBytes(parts.get(index).ordinal() + 1));
    }
    return values;
  }

  String formatOrder() {
    return parts.stream()
        .map(part -> quoteIdentifier(part.column().name()) + (part.isDescending() ? " DESC" : ""))
        .collect(joining(", "));
  }

  /** Returns the condition that a row follows {@code values} in the key's order. */
  String formatRangeAfter(byte[][] values) {
    StringJoiner ranges = new StringJoiner(" OR ", "(", ")");
    StringBuilder prefix = new StringBuilder();
    for (int index = 0; index < values.length; index++) {
      Part part = parts.get(index);
      ranges.add(prefix + formatComparison(part, part.isDescending() ? "<" : ">", values[index]));
      prefix.append(formatComparison(part, "=", values[index])).append(" AND ");
    }
    return ranges.toString();
  }

  /** Returns a query for the key of the row that the literals of {@code values} select. */
  String formatLookup(String quotedTable, byte[][] values) {
    return "SELECT %s FROM %s FORCE INDEX (PRIMARY) WHERE %s"
        .formatted(
            parts.stream()
                .map(part -> SelectedRowEncoder.formatExpression(part.column()))
                .collect(joining(", ")),
            quotedTable,
            IntStream.range(0, values.length)
                .mapToObj(index -> formatComparison(parts.get(index), "=", values[index]))
                .collect(joining(" AND ")));
  }

  /** Returns whether the result of {@link #formatLookup} is exactly the row with {@code values}. */
  boolean isOnlyRow(ResultSet lookup, byte[][] values) throws SQLException {
    boolean isEqual = lookup.next();
    for (int index = 0; isEqual && index < values.length; index++) {
      isEqual = Arrays.equals(lookup.getBytes(index + 1), values[index]);
    }
    return isEqual && !lookup.next();
  }

  private static String formatComparison(Part part, String operator, byte[] value) {
    ColumnType type = part.column().type();
    String literal =
        switch (type.family()) {
          case STRING ->
              "CONVERT(_utf8mb4 X'%s' USING %s) COLLATE %s"
                  .formatted(
                      HexFormat.of().formatHex(value),
                      requireNonNull(type.collation()).charset(),
                      requireNonNull(type.collation()).name());
          case BYTES -> "X'" + HexFormat.of().formatHex(value) + "'";
          case DATE, TIME, DATETIME -> "'" + new String(value, US_ASCII) + "'";
          default -> new String(value, US_ASCII);
        };
    return quoteIdentifier(part.column().name()) + " " + operator + " " + literal;
  }
}
