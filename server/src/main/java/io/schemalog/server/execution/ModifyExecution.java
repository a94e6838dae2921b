package io.schemalog.server.execution;

import io.schemalog.plan.Evaluator;
import io.schemalog.plan.Parameters;
import io.schemalog.plan.Plan;
import org.jspecify.annotations.Nullable;

/**
 * Runs an UPDATE or a DELETE. The selection reads the table as it was before the statement, so a
 * row is never found again because of its own change.
 */
final class ModifyExecution implements Execution, RowSelector.Sink {
  private final CompiledPlan compiled;
  private final boolean countFoundRows;
  private final ChangeSet changes;
  private final @Nullable RowUpdater updater;
  private final long limit;
  private final RowSelector selector;
  private long matchedRows;
  private long changedRows;

  ModifyExecution(
      CompiledPlan compiled, Parameters parameters, Evaluator evaluator, ChangeSet changes) {
    this.compiled = compiled;
    this.countFoundRows = parameters.countFoundRows();
    this.changes = changes;
    this.updater =
        compiled.plan() instanceof Plan.Update update
            ? new RowUpdater(compiled.keys().definition(), update.assignments(), evaluator)
            : null;
    this.limit = evaluator.evaluateRowCount(compiled.selection().limit(), Integer.MAX_VALUE);
    this.selector = new RowSelector(compiled, evaluator, changes.table(), limit);
  }

  @Override
  public @Nullable ExecutionResult resume(int rowBudget) {
    return selector.feedRows(this, rowBudget)
        ? changes.finish(
            countFoundRows ? matchedRows : changedRows,
            updater == null ? 0 : 1 + matchedRows - changedRows)
        : null;
  }

  @Override
  public @Nullable RowPredicate createPredicate(byte[] parameters) {
    return selector.createPredicate(parameters);
  }

  @Override
  public void suspend() {
    selector.suspend();
  }

  @Override
  public boolean isFull() {
    return matchedRows >= limit;
  }

  @Override
  public void acceptRow(StoredRow stored) {
    matchedRows++;
    if (updater == null) {
      changes.deleteRow(stored);
      changedRows++;
      return;
    }
    byte[] after = updater.updateRow(stored.row());
    if (after == null) {
      changes.lockRow(stored.key());
      return;
    } else if (compiled.assignsKey()) {
      changes.updateRow(stored, after);
    } else {
      changes.updateValues(stored, after);
    }
    changedRows++;
  }
}
