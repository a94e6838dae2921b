package io.schemalog.tracker;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import java.util.List;

/** Builds definitions and changes against a history. */
final class TestChanges {
  private TestChanges() {}

  /** Returns a different definition for each {@code number}. */
  static TableDefinition createShape(int number) {
    return TableDefinition.of(
        List.of(
            Column.of(1, "id", ColumnType.BIGINT, false),
            Column.of(2, "column" + number, ColumnType.INT, true)),
        List.of(IndexDefinition.primaryKey(1)));
  }

  /** Creates the table, or truncates it if it exists. */
  static TableChange create(SchemaHistory history, String table, int shape) {
    return new TableChange.Create(table, getIndex(history, table), createShape(shape));
  }

  static TableChange alter(SchemaHistory history, String table, int shape) {
    return new TableChange.Alter(
        table, getIndex(history, table), table, createShape(shape), List.of());
  }

  static TableChange drop(SchemaHistory history, String table) {
    return new TableChange.Drop(table, getIndex(history, table));
  }

  private static long getIndex(SchemaHistory history, String table) {
    TableVersion version = history.findCurrent(table);
    return version == null ? TableChange.ABSENT : version.index();
  }
}
