package io.schemalog.server.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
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
  private long entryCount;
  private boolean finished;
  private @Nullable SqlException conflict;

  UniqueKeyCheck(WritePath path, List<OpenTransaction.TableWrites> tableWrites) {
    for (OpenTransaction.TableWrites writes : tableWrites) {
      StoredTable table = requireNonNull(path.getContext().rows().findTable(writes.table()));
      changesByTable
          .computeIfAbsent(
              writes.table(),
              _ -> new TableChanges(table.getView(path.getLatestView()), new ArrayList<>()))
          .changes()
          .addAll(writes.changes());
      entryCount += (long) writes.changes().size() * table.getLayout().countEntriesPerRow();
    }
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
