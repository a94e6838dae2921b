package io.schemalog.binlog.snapshot;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.protocol.change.SourceRecord;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.stream.TableFilter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A log position, and what makes the rows of a read view exactly those at that position. MySQL does
 * not say which of the transactions that commit while a view is opened are in it. The position
 * follows all of them, and their row events replace the view's rows.
 *
 * @param tables the selected tables at {@code position}
 * @param overlays by table name; only for the tables that those transactions have written
 */
record SnapshotCut(
    LogPosition position,
    NavigableMap<String, TableDefinition> tables,
    Map<String, RowOverlay> overlays) {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);

  /** Applies after that timeout too, since each attempt lasts as long as the replication lag. */
  private static final int MIN_ATTEMPT_COUNT = 5;

  /**
   * Opens {@code view}, and waits until its position is saved.
   *
   * @param countingView connects the view that {@link RowOverlay#needsCounts}
   */
  static SnapshotCut openView(
      ReadView view,
      MysqlSnapshot.ViewSupplier countingView,
      AppliedLog log,
      TableFilter filter,
      SnapshotLimits.Allocation allocation)
      throws SQLException {
    Deadline deadline = Deadline.after(RETRY_TIMEOUT);
    for (int attemptCount = 1; ; attemptCount++) {
      LogWindow window = new LogWindow(log, allocation.getLimits().getLargeReadLock());
      ReadView.Bounds bounds = view.start(window.getLoggedSet());
      OverlayBuilder builder = new OverlayBuilder(window, filter, bounds.lower(), allocation);
      SchemaHistory history = window.readThrough(bounds.upper(), builder);
      if (builder.changedTable == null) {
        NavigableMap<String, TableDefinition> tables = new TreeMap<>();
        history
            .getVersionsAt(window.getPosition().index())
            .forEach((name, version) -> tables.put(name, version.definition()));
        tables.keySet().removeIf(name -> !filter.matches(name));
        SnapshotCut cut = new SnapshotCut(window.getPosition(), tables, builder.overlays);
        if (cut.overlays.values().stream().anyMatch(RowOverlay::needsCounts)) {
          cut.openCountingView(countingView.getView(), window);
        }
        return cut;
      } else if (attemptCount >= MIN_ATTEMPT_COUNT && deadline.hasPassed()) {
        throw new SQLException("table `" + builder.changedTable + "` keeps changing");
      }
      builder
          .overlays
          .values()
          .forEach(overlay -> allocation.removeBytes(overlay.getChargedBytes()));
    }
  }

  /**
   * Opens a later view such that each transaction which writes an overlay's row is certainly in it
   * or certainly not, and subtracts those that are. A view that fails this precedes the next one,
   * so what has been subtracted stays right.
   */
  private void openCountingView(ReadView view, LogWindow window) throws SQLException {
    Deadline deadline = Deadline.after(RETRY_TIMEOUT);
    for (int attemptCount = 1; ; attemptCount++) {
      ReadView.Bounds bounds = view.start(window.getLoggedSet());
      Set<String> uncertainTables = new TreeSet<>();
      var _ =
          window.readThrough(
              bounds.upper(),
              record -> {
                for (RowBatch batch : record.batches()) {
                  if (undoLaterChanges(batch) && !bounds.lower().contains(record.gtid())) {
                    uncertainTables.add(batch.table());
                  }
                }
              });
      if (uncertainTables.isEmpty()) {
        return;
      } else if (attemptCount >= MIN_ATTEMPT_COUNT && deadline.hasPassed()) {
        throw new SQLException(
            "equal rows are written to the tables %s without a pause; give them primary keys"
                .formatted(uncertainTables));
      }
    }
  }

  /** Returns whether {@code batch} writes a row that must be counted. */
  private boolean undoLaterChanges(RowBatch batch) throws SQLException {
    RowOverlay overlay = overlays.get(batch.table());
    if (overlay == null || !overlay.needsCounts()) {
      return false;
    } else if (batch.versionIndex() > position.index()) {
      throw new SQLException("table `" + batch.table() + "` has just changed");
    }
    boolean hasCountedRow = false;
    for (RowImages change : batch.decodeRows()) {
      hasCountedRow |= overlay.undoLaterChange(change);
    }
    return hasCountedRow;
  }

  /** Collects the rows from the first transaction on that the view may lack. */
  private static final class OverlayBuilder implements LogWindow.Visitor {
    private final LogWindow window;
    private final TableFilter filter;
    private final GtidSet visibleSet;
    private final SnapshotLimits.Allocation allocation;
    private final Map<String, RowOverlay> overlays = new HashMap<>();
    private boolean hasStarted;

    /** A selected table that DDL has changed among those transactions, or null. */
    private @Nullable String changedTable;

    private OverlayBuilder(
        LogWindow window,
        TableFilter filter,
        GtidSet visibleSet,
        SnapshotLimits.Allocation allocation) {
      this.window = window;
      this.filter = filter;
      this.visibleSet = visibleSet;
      this.allocation = allocation;
    }

    @Override
    public void visitRecord(SourceRecord record) throws SQLException {
      hasStarted |= !visibleSet.contains(record.gtid());
      if (hasStarted && record.change() != null) {
        record.change().tables().stream()
            .map(TableChange::name)
            .filter(filter::matches)
            .forEach(name -> changedTable = name);
      }
      for (RowBatch batch : record.batches()) {
        if (hasStarted && changedTable == null && filter.matches(batch.table())) {
          addBatch(batch);
        }
      }
    }

    private void addBatch(RowBatch batch) throws SQLException {
      TableDefinition table = window.getDefinition(batch.table());
      // Other engines have no read views.
      if (table.isInnodb()) {
        RowOverlay overlay =
            overlays.computeIfAbsent(batch.table(), _ -> new RowOverlay(table, allocation));
        for (RowImages change : batch.decodeRows()) {
          overlay.addChange(change);
        }
      }
    }
  }
}
