package io.schemalog.binlog.translate;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.ScannedTables;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.UnknownDefinitions;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.protocol.change.RowBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Invalidates single tables: it adds the markers at which their readers are refused, while the
 * shard and all other readers continue. It also finds a date that an earlier copy set to zero.
 * Confined to one thread.
 */
final class UnloggedWrites {
  /** In place of the statement, in a change that has only invalidations. */
  static final String INVALIDATION_TEXT = "-- Rows change without events";

  /** The cause for each table that the current transaction must mark. */
  private final Map<String, String> causes = new TreeMap<>();

  private ScannedTables scanned;

  UnloggedWrites(ScannedTables scanned) {
    this.scanned = scanned;
  }

  ScannedTables getScannedTables() {
    return scanned;
  }

  /** Call after {@link #markTables} for the scan's own transaction. */
  void addScan(ScannedTables later) {
    scanned = scanned.addScan(later);
  }

  /**
   * Returns the change of transaction {@code gtid} with the markers that must precede its rows.
   *
   * @param knownCauses by table name, the causes that its row events have shown
   */
  @Nullable SchemaChange markTables(
      Gtid gtid,
      @Nullable SchemaChange change,
      RowSpool rows,
      Map<String, String> knownCauses,
      SchemaHistory history)
      throws IOException {
    if (change == null && rows.isEmpty() && knownCauses.isEmpty()) {
      return null;
    }
    if (!scanned.tableIds().isEmpty() && !scanned.executedSet().contains(gtid)) {
      scanned = ScannedTables.EMPTY;
    }
    causes.clear();
    causes.putAll(knownCauses);

    for (String table : rows.getTables()) {
      TableVersion version = history.findCurrent(table);
      if (version != null
          && scanned.tableIds().contains(version.tableId())
          && hadZeroDate(table, version.definition(), rows)) {
        markCopy(table, version);
      }
    }
    return causes.isEmpty() ? change : addMarkers(gtid.toChangeId(), change, causes, history);
  }

  private void markCopy(String table, TableVersion version) {
    causes.put(table, ScannedTables.UNLOGGED_CAUSE);
    scanned = scanned.removeTable(version.tableId());
  }

  /**
   * Returns the second change of transaction {@code gtid}, whose first has created {@code tables}
   * although they have rows.
   */
  static SchemaChange markMovedTables(Gtid gtid, List<String> tables, SchemaHistory history) {
    Map<String, String> causes = new TreeMap<>();
    tables.forEach(table ->
        causes.put(
            table,
            UnknownDefinitions.isPlaceholder(history.catalog().find(table))
                ? "an unknown definition from another database"
                : "a rename from another database"));
    return addMarkers("rows " + gtid.toChangeId(), null, causes, history);
  }

  static SchemaChange addMarkers(
      String changeId,
      @Nullable SchemaChange change,
      Map<String, String> causes,
      SchemaHistory history) {
    List<TableChange> tables = new ArrayList<>(change == null ? List.of() : change.tables());
    tables.replaceAll(table ->
        table instanceof TableChange.Alter alter && causes.containsKey(alter.sourceName())
            ? alter.markUnlogged(requireNonNull(causes.remove(alter.sourceName())))
            : table);
    causes.forEach((name, cause) -> {
      if (tables.stream().anyMatch(table -> table.name().equals(name))) {
        throw new MalformedDataException("the new table `" + name + "` has " + cause);
      }
      TableVersion version = requireNonNull(history.findCurrent(name));
      tables.add(
          new TableChange.Alter(name, version.index(), name, version.definition(), List.of())
              .markUnlogged(cause));
    });
    return change == null
        ? new SchemaChange(changeId, INVALIDATION_TEXT, null, tables)
        : new SchemaChange(change.changeId(), change.ddl(), change.rolloutId(), tables);
  }

  private static boolean hadZeroDate(String table, TableDefinition definition, RowSpool rows)
      throws IOException {
    for (int index = 0; index < rows.getBlockCount(); index++) {
      for (RowBatch batch : rows.readBlock(index)) {
        if (batch.table().equals(table)
            && batch.decodeRows().stream().anyMatch(row -> hasZeroDate(row.before(), definition))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean hasZeroDate(byte @Nullable [] row, TableDefinition definition) {
    if (row == null) {
      return false;
    }
    RowCursor cursor = new RowCursor().reset(row);
    for (Column column : definition.columns()) {
      cursor.next();
      if (isDate(column)
          && cursor.getValue(column.type()) instanceof String text
          && text.startsWith("0000-00-00")) {
        return true;
      }
    }
    return false;
  }

  private static boolean isDate(Column column) {
    return column.type().kind() == TypeKind.DATE || column.type().kind() == TypeKind.DATETIME;
  }
}
