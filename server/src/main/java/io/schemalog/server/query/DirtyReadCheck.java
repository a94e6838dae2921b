package io.schemalog.server.query;

import io.schemalog.catalog.SqlException;
import io.schemalog.plan.StatementMemory;
import io.schemalog.plan.WorkMeter;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.server.execution.ExecutionResult;
import io.schemalog.server.execution.PlanExecutor;
import io.schemalog.server.storage.StoredTable;
import io.schemalog.server.storage.WriteSet;
import io.schemalog.server.storage.tree.SortedView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's write reads logged commits, which a failover can still lose. So that a hot row's
 * owners need not wait for each other's commits, the write is answered at once if the applied rows
 * give the same outcome. See journal/bugs/dirty-read-of-lost-commit.md.
 */
record DirtyReadCheck(
    WritePath path, PlanExecutor executor, QueryRequest.Execute request, StoredTable table) {
  /**
   * Returns whether the response must wait for the logged writes, and records in {@code
   * transaction} if the rows of {@code result} may have their values. The transaction does not have
   * those rows yet.
   */
  boolean checkWrite(OpenTransaction transaction, ExecutionResult.Changes result) {
    WriteSet overlay = path.getOverlay();
    if (result.changes().isEmpty()) {
      return true;
    } else if (!overlay.containsRowOf(table.getLayout())) {
      return false;
    }
    boolean isCommittedOutcome =
        !transaction.hasUncommittedValues(request.table(), path.getContext().state())
            && executeOnAppliedRows(transaction) instanceof ExecutionResult.Changes committed
            && committed.affectedRows() == result.affectedRows()
            && committed.lastInsertId() == result.lastInsertId()
            && Arrays.deepEquals(committed.lockedKeys().toArray(), result.lockedKeys().toArray());
    if (!isCommittedOutcome
        || result.lockedKeys().stream()
            .map(table.getLayout()::getStorageKey)
            .anyMatch(overlay::containsKey)) {
      transaction.recordDependency(request.table(), path.getContext().log().lastIndex());
    }
    return !isCommittedOutcome;
  }

  /** Returns null if the statement fails on the applied rows, or needs more than one step. */
  private @Nullable ExecutionResult executeOnAppliedRows(OpenTransaction transaction) {
    SortedView rows = transaction.getWrites().overlay(path.getContext().rows().getCurrentView());
    try {
      return executor
          .start(
              request.plan(),
              request.parameters(),
              table.getView(rows),
              WorkMeter.createPreemptible(),
              StatementMemory.UNACCOUNTED)
          .resume(StatementRun.ROWS_PER_STEP);
    } catch (SqlException | WorkMeter.PreemptedException _) {
      return null;
    }
  }
}
