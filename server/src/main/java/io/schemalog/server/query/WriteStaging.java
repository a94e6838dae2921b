package io.schemalog.server.query;

import io.schemalog.agent.memory.Reservation;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.server.execution.ExecutionResult;
import io.schemalog.server.execution.RowChange;
import io.schemalog.server.storage.TableLayout;
import io.schemalog.server.storage.WriteSet;
import io.schemalog.server.storage.tree.SliceScheduler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds one statement's changes to a write set, and checks that they lose no update. For a large
 * statement it runs in slices, while the table's gate is held.
 */
final class WriteStaging {
  private static final int ENTRIES_PER_STEP = 64;

  private final WritePath path;
  private final @Nullable OpenTransaction transaction;
  private final String table;
  private final TableLayout layout;
  private final ExecutionResult.Changes result;
  private WriteSet writes;
  private int nextRowIndex;
  private long stagedBytes;
  private @Nullable SqlException failure;

  WriteStaging(
      WritePath path,
      @Nullable OpenTransaction transaction,
      String table,
      TableLayout layout,
      ExecutionResult.Changes result) {
    this.path = path;
    this.transaction = transaction;
    this.table = table;
    this.layout = layout;
    this.result = result;
    this.writes = transaction == null ? WriteSet.EMPTY : transaction.getWrites();
  }

  /** Does the work of {@link #finish} in slices. {@code memory} is closed before the callback. */
  void runInSlices(SliceScheduler slices, Reservation memory, Runnable onFinished) {
    long resultBytes = OpenTransaction.measureBytes(result);
    memory.forceReserve(resultBytes);
    slices.add(() -> {
      try {
        stageRows(Math.ceilDiv(ENTRIES_PER_STEP, layout.countEntriesPerRow()), memory);
        if (hasRemainingRows()) {
          return false;
        }
      } catch (SqlException e) {
        failure = e;
      }
      stagedBytes = memory.getSizeBytes() - resultBytes;
      memory.close();
      onFinished.run();
      return true;
    });
  }

  /**
   * Returns the transaction's writes followed by the statement's, which are charged to {@code
   * memory}, or throws if they must not be made.
   */
  WriteSet finish(Reservation memory) {
    if (failure != null) {
      throw failure;
    }
    memory.reserve(stagedBytes);
    if (hasRemainingRows()) {
      stageRows(result.lockedKeys().size(), memory);
    }
    return writes;
  }

  /** Every change locks its key, so there are at least as many keys as changes. */
  private boolean hasRemainingRows() {
    return nextRowIndex < result.lockedKeys().size();
  }

  private void stageRows(int rowCount, Reservation memory) {
    if (transaction != null
        && transaction.wouldLoseUpdate(
            layout, getNextElements(result.lockedKeys(), rowCount), path.getLatestView())) {
      throw new SqlException(
          SqlError.CONFLICT,
          "A row of table '%s' changed after this transaction read it; retry, or read its columns with SELECT ... FOR UPDATE"
              .formatted(table));
    }
    List<RowChange> changes = getNextElements(result.changes(), rowCount);
    writes =
        transaction == null
            ? writes.plusChanges(layout, changes, memory)
            : transaction.extendWrites(writes, layout, changes, memory);
    nextRowIndex += rowCount;
  }

  private <T> List<T> getNextElements(List<T> elements, int count) {
    int size = elements.size();
    return nextRowIndex == 0 && count >= size
        ? elements
        : elements.subList(Math.min(nextRowIndex, size), Math.min(nextRowIndex + count, size));
  }
}
