package io.schemalog.server.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.server.execution.RowChange;
import io.schemalog.server.execution.UniqueKeys;
import io.schemalog.server.storage.LargeWrites;
import io.schemalog.server.storage.StoredTable;
import io.schemalog.server.storage.TableView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks a transaction's rows against the latest ones. Locks cover primary keys, so another
 * transaction may have taken a unique value meanwhile. Used by one thread at a time.
 */
final class UniqueKeyCheck {
  private record TableChanges(TableView view, List<RowChange> changes) {}

  private final Map<String, TableChanges> changesByTable = new HashMap<>();
  private final List<OpenTransaction.TableWrites> tableWrites;
  private long entryCount;
  private boolean finished;
  private @Nullable SqlException conflict;

  UniqueKeyCheck(WritePath path, OpenTransaction transaction) {
    // An abort clears the transaction's list, possibly while the worker runs the check.
    tableWrites = new ArrayList<>(transaction.getTableWrites());
    for (Map.Entry<String, Long> count : transaction.getChangeCountsByTable().entrySet()) {
      StoredTable table = requireNonNull(path.getContext().rows().findTable(count.getKey()));
      changesByTable.put(
          count.getKey(), new TableChanges(table.getView(path.getLatestView()), new ArrayList<>()));
      entryCount += count.getValue() * table.getLayout().countEntriesPerRow();
    }
  }

  /** Returns the checked changes as the batches of a log entry. */
  List<RowBatch> encodeBatches() {
    return tableWrites.stream().map(OpenTransaction.TableWrites::toBatch).toList();
  }

  Set<String> getTables() {
    return changesByTable.keySet();
  }

  boolean isLarge() {
    return LargeWrites.isLarge(entryCount);
  }

  /** Runs the check on the first call. */
  @Nullable SqlException findConflict() {
    if (!finished) {
      finished = true;
      tableWrites.forEach(writes ->
          requireNonNull(changesByTable.get(writes.table())).changes().addAll(writes.changes()));
      try {
        changesByTable.values().forEach(table -> UniqueKeys.check(table.view(), table.changes()));
      } catch (SqlException e) {
        conflict =
            e.error().isRetryable()
                ? e
                : new SqlException(
                    SqlError.CONFLICT,
                    "A concurrent transaction committed first: " + e.getMessage());
      }
    }
    return conflict;
  }
}
