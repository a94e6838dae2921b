package io.schemalog.examples;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.stream.ChangeEvent.ChangedTable;
import java.util.List;

/** A schema change has altered rows in a way that no row event describes. */
final class SnapshotRequiredException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private SnapshotRequiredException(String message) {
    super(message);
  }

  /**
   * Throws unless {@code table} keeps its own rows and the values of {@code columns}. Other columns
   * may be added, dropped or moved, and these may be moved or widened.
   */
  static void checkValuesAreKept(ChangedTable table, List<String> columns) {
    TableDefinition before = table.before();
    TableDefinition after = table.after();
    if (!table.name().equals(table.rowSource()) || before == null || after == null) {
      throw new SnapshotRequiredException(
          table.name() + " now has the rows of " + table.rowSource());
    }
    for (String name : columns) {
      Column oldColumn = before.findColumn(name);
      Column newColumn = after.findColumn(name);
      if (oldColumn == null
          || newColumn == null
          || newColumn.id() != oldColumn.id()
          || newColumn.type().scale() < oldColumn.type().scale()) {
        throw new SnapshotRequiredException(table.name() + "." + name + " was replaced or rounded");
      }
    }
  }
}
