package io.schemalog.stream;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.catalog.row.RowConverter;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.catalog.value.ValueCoercion;
import io.schemalog.catalog.value.ZeroDates;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One complete row image with the definition that it was written in. Values are decoded on access,
 * to the Java types that {@link Values} lists. Immutable.
 *
 * <p>Column names are case-insensitive. A name that the definition lacks is an {@link
 * IllegalArgumentException}; test with {@link #hasColumn} while a rollout is in progress.
 */
public final class Row {
  private final TableDefinition definition;
  private final byte[] encoded;

  /** Wraps {@code encoded}, which is in {@link RowCodec}'s format and is not copied. */
  public Row(TableDefinition definition, byte[] encoded) {
    this.definition = definition;
    this.encoded = encoded;
  }

  /**
   * Returns the row whose {@link #toMap} is {@code values}, so that a consumer which stores values
   * can pass them to {@link TableOperation#createRowConverter}.
   *
   * @throws IllegalArgumentException if a column has no entry, or a value that it cannot hold
   */
  public static Row of(TableDefinition definition, Map<String, ? extends @Nullable Object> values) {
    List<Column> columns = definition.columns();
    @Nullable Object[] fields = new Object[columns.size()];
    for (int ordinal = 0; ordinal < fields.length; ordinal++) {
      Column column = columns.get(ordinal);
      if (!values.containsKey(column.name())) {
        throw new IllegalArgumentException("values has no entry for column " + column.name());
      }
      try {
        fields[ordinal] = coerceValue(values.get(column.name()), column);
      } catch (SqlException e) {
        throw new IllegalArgumentException(e.getMessage(), e);
      }
    }
    return new Row(definition, RowCodec.encode(definition.columnTypes(), fields));
  }

  /**
   * Also accepts the text that only MySQL stores: zero dates, invalid labels, any character set.
   */
  private static @Nullable Object coerceValue(@Nullable Object value, Column column) {
    ColumnType type = column.type();
    if (value instanceof String text
        && (text.equals(ZeroDates.findValue(text, type))
            || (type.kind() == TypeKind.ENUM && text.isEmpty())
            || (type.family() == TypeKind.Family.STRING && type.findCollator() == null))) {
      return text;
    }
    Object coerced = ValueCoercion.coerce(value, column);
    // Parsing validates a document, but turns the decimals that MySQL can store in it into doubles.
    return type.family() == TypeKind.Family.JSON && value instanceof String ? value : coerced;
  }

  public TableDefinition definition() {
    return definition;
  }

  public boolean hasColumn(String column) {
    return definition.resolveOrdinal(column) >= 0;
  }

  /** Returns the value of {@code column}, or null for SQL NULL. */
  public @Nullable Object get(String column) {
    return get(getOrdinal(column));
  }

  /** Returns the value at the zero-based {@code ordinal} of {@link #definition}. */
  public @Nullable Object get(int ordinal) {
    ColumnType type = definition.columnTypes().get(ordinal);
    return open(new RowCursor()).seek(ordinal).getValue(type);
  }

  /** Returns an integer, or throws if the value is NULL, of another type or out of range. */
  public long getLong(String column) {
    int ordinal = getOrdinal(column);
    ColumnType type = definition.columnTypes().get(ordinal);
    RowCursor cursor = open(new RowCursor()).seek(ordinal);
    if (type.family() != TypeKind.Family.INTEGER || cursor.isNull() || !cursor.fitsLong()) {
      throw new IllegalArgumentException(
          "column %s %s holds %s, which is not a long".formatted(column, type, get(ordinal)));
    }
    return cursor.getLong();
  }

  /** Returns an integer or DECIMAL, so that it survives a change from one to the other. */
  public @Nullable BigDecimal getDecimal(String column) {
    return switch (get(column)) {
      case null -> null;
      case Long number -> BigDecimal.valueOf(number);
      case BigDecimal number -> number;
      default -> throw new IllegalArgumentException("column " + column + " is not an exact number");
    };
  }

  /** Returns the values of the primary key's columns, in key order. */
  public List<Object> getKey() {
    List<Object> key = new ArrayList<>();
    for (int ordinal : definition.primaryKeyOrdinals()) {
      key.add(requireNonNull(get(ordinal)));
    }
    return key;
  }

  /** Returns all values by column name, in column order. */
  public Map<String, @Nullable Object> toMap() {
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    RowCursor cursor = open(new RowCursor());
    for (Column column : definition.columns()) {
      values.put(column.name(), cursor.next().getValue(column.type()));
    }
    return values;
  }

  /** Positions {@code cursor} before the first field, to read the row without any allocation. */
  public RowCursor open(RowCursor cursor) {
    return cursor.reset(encoded);
  }

  Row convert(RowConverter converter) {
    return new Row(converter.target(), converter.convert(encoded));
  }

  private int getOrdinal(String column) {
    int ordinal = definition.resolveOrdinal(column);
    if (ordinal < 0) {
      throw new IllegalArgumentException("no column " + column + " in " + definition);
    }
    return ordinal;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Row row
        && definition.equals(row.definition)
        && Arrays.equals(encoded, row.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }

  @Override
  public String toString() {
    return toMap().toString();
  }
}
