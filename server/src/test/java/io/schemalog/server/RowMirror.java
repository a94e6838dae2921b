package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.Row;
import io.schemalog.stream.TableOperation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** One shard's tables, built with the stream library's events and row conversion. */
final class RowMirror {
  private final Predicate<String> isSelected;
  private final Map<String, List<Row>> tables = new HashMap<>();
  private long appliedIndex;

  RowMirror(Predicate<String> isSelected) {
    this.isSelected = isSelected;
  }

  /** Applies {@code events}, and returns false at the first that requires a new snapshot. */
  boolean apply(List<ChangeEvent> events) {
    for (ChangeEvent event : events) {
      long index = event.position().index();
      switch (event) {
        case ChangeEvent.SnapshotStarted _ -> {
          tables.clear();
          appliedIndex = index;
        }
        case ChangeEvent.RowChanged row
            when index > appliedIndex || row.operation() == ChangeEvent.Operation.SNAPSHOT -> {
          applyRow(row);
          appliedIndex = row.lastInTransaction() ? index : appliedIndex;
        }
        case ChangeEvent.SchemaChanged change when index > appliedIndex || change.isSnapshot() -> {
          if (!change.operations().stream().allMatch(TableOperation::previouslySelected)) {
            return false;
          }
          applyOperations(change.operations());
          appliedIndex = index;
        }
        default -> {}
      }
    }
    return true;
  }

  Map<String, List<Map<String, String>>> getTables() {
    Map<String, List<Map<String, String>>> formatted = new TreeMap<>();
    tables.forEach(
        (name, rows) -> formatted.put(name, rows.stream().map(RowMirror::formatRow).toList()));
    return formatted;
  }

  private void applyRow(ChangeEvent.RowChanged event) {
    List<Row> rows = tables.get(event.table());
    if (event.before() != null) {
      assertThat(rows.remove(event.before())).as("%s contains %s", rows, event.before()).isTrue();
    }
    if (event.after() != null) {
      // As a consumer does that stores values instead of rows.
      rows.add(Row.of(event.definition(), event.after().toMap()));
    }
  }

  private void applyOperations(List<TableOperation> operations) {
    Map<String, List<Row>> changed = new HashMap<>();
    for (TableOperation table : operations) {
      List<Row> previous = table.before() == null ? null : tables.remove(table.previousName());
      if (table.after() != null && isSelected.test(table.name())) {
        List<Row> rows = new ArrayList<>();
        if (table.keepsRows()) {
          rows.addAll(previous);
          rows.replaceAll(table.createRowConverter());
        }
        changed.put(table.name(), rows);
      }
    }
    tables.putAll(changed);
  }

  private static Map<String, String> formatRow(Row row) {
    Map<String, String> values = new HashMap<>();
    row.definition()
        .columns()
        .forEach(column ->
            values.put(
                column.name(), EventValues.format(row.get(column.name()), column.type().toSql())));
    return values;
  }
}
