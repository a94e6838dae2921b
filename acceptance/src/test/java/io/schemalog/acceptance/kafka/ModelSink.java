package io.schemalog.acceptance.kafka;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.TypeKind;
import io.schemalog.kafka.sink.RecordLayout;
import io.schemalog.kafka.sink.SinkColumns;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.Row;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * One table of all the sinks that upsert by key, add columns and never alter one. Each has created
 * a column from another record, so a cell lists every value that one of them has.
 */
final class ModelSink {
  private final Map<String, Set<Column>> descriptionsByField = new HashMap<>();
  private final Map<List<Object>, Map<String, Object>> rowsByKey = new HashMap<>();

  /** Omits the trailing zeros of a number, which depend on its column. */
  static String formatValue(Object value) {
    return value instanceof BigDecimal number
        ? number.stripTrailingZeros().toPlainString()
        : String.valueOf(value);
  }

  void applyRow(ChangeEvent.RowChanged event, RecordLayout layout) {
    Row row = event.latestImage();
    Map<String, Object> values = rowsByKey.computeIfAbsent(row.getKey(), _ -> new HashMap<>());
    for (int ordinal = 0; ordinal < layout.getColumns().size(); ordinal++) {
      Column column = layout.getColumns().get(ordinal);
      descriptionsByField.computeIfAbsent(column.name(), _ -> new HashSet<>()).add(column);
      Object value = row.get(ordinal);
      boolean isWidened = !column.type().equals(row.definition().columnTypes().get(ordinal));
      values.put(
          column.name(),
          value != null && isWidened ? SinkColumns.widenValue(value, column.type()) : value);
    }
    if (event.after() == null) {
      rowsByKey.remove(row.getKey());
    }
  }

  void deleteRow(long id) {
    rowsByKey.remove(List.<Object>of(id));
  }

  void deleteRows() {
    rowsByKey.clear();
  }

  Set<List<Object>> getKeys() {
    return rowsByKey.keySet();
  }

  boolean hasField(String field) {
    return descriptionsByField.containsKey(field);
  }

  /** Returns the distinct values that sinks have, separated by " or ". */
  String readCell(long id, String field) {
    Map<String, Object> values = rowsByKey.getOrDefault(List.<Object>of(id), Map.of());
    List<String> stored = new ArrayList<>();
    for (Column column : descriptionsByField.get(field)) {
      stored.add(
          formatValue(
              values.containsKey(field) ? storeValue(values.get(field), column) : getFill(column)));
    }
    return new TreeSet<>(stored).stream().collect(Collectors.joining(" or "));
  }

  private static Object storeValue(Object value, Column column) {
    if (value instanceof BigDecimal number && column.type().kind() != TypeKind.LONGTEXT) {
      return number.setScale(column.type().scale(), RoundingMode.HALF_UP);
    }
    int length = column.type().length();
    return value instanceof String text
            && column.type().kind() == TypeKind.VARCHAR
            && getFill(column) != null
            && text.length() > length
            && text.substring(length).isBlank()
        ? text.substring(0, length)
        : value;
  }

  private static Object getFill(Column column) {
    return !column.nullable()
            && !column.type().kind().isLargeObject()
            && column.defaultValue() instanceof ColumnDefault.Literal literal
        ? literal.value()
        : null;
  }
}
