package io.schemalog.binlog.translate;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.ScannedTables;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.MergeTables;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.UnknownDefinitions;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.protocol.change.RowBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes without events that a transaction reveals: a date that an earlier copy set to
 * zero, and a write through a MERGE table. Confined to one thread.
 */
final class UnloggedWrites {
  /**
   * The MERGE tables whose members are marked since the last DDL. A later reader is refused at its
   * start.
   */
  private final Set<String> markedMergeTables = new HashSet<>();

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
    if (change != null) {
      markedMergeTables.clear();
      change.tables().forEach(table -> inspectChange(table, history));
    }
    for (String table : rows.getTables()) {
      TableVersion version = history.findCurrent(table);
      if (version != null) {
        markMembers(table, version.definition(), history);
        if (scanned.tableIds().contains(version.tableId())
            && hadZeroDate(table, version.definition(), rows)) {
          markCopy(table, version);
        }
      }
    }
    return causes.isEmpty() ? change : addMarkers(gtid.toChangeId(), change, causes, history);
  }

  private void inspectChange(TableChange change, SchemaHistory history) {
    TableVersion source = history.findCurrent(change.name());
    if (source != null && change instanceof TableChange.Create) {
      markMembers(change.name(), source.definition(), history);
    }
  }

  private void markCopy(String table, TableVersion version) {
    causes.put(table, ScannedTables.UNLOGGED_CAUSE);
    scanned = scanned.removeTable(version.tableId());
  }

  private void markMembers(String table, TableDefinition definition, SchemaHistory history) {
    if (MergeTables.isMergeTable(definition) && markedMergeTables.add(table)) {
      history
          .catalog()
          .forEach((name, other) -> {
            if (MergeTables.mayBeMember(other, definition)) {
              causes.put(name, "a write through MERGE table " + table);
            }
          });
    }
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

  private static SchemaChange addMarkers(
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
      TableVersion version = requireNonNull(history.findCurrent(name));
      tables.add(
          new TableChange.Alter(name, version.index(), name, version.definition(), List.of())
              .markUnlogged(cause));
    });
    return change == null
        ? new SchemaChange(changeId, "-- Rows change without events", null, tables)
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
