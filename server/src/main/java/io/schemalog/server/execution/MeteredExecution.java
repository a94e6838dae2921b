package io.schemalog.server.execution;

import io.schemalog.plan.Evaluator;
import org.jspecify.annotations.Nullable;

/** Ends a step early when its rows are large or their expressions are expensive. */
record MeteredExecution(Execution rows, Evaluator evaluator) implements Execution {
  /** The work of a typical row, by which a budget of rows is also a budget of work. */
  private static final long WORK_PER_ROW = 1024;

  @Override
  public @Nullable ExecutionResult resume(int rowBudget) {
    long workLimit = evaluator.getMeter().getTotalWork() + rowBudget * WORK_PER_ROW;
    for (int count = 0;
        count < rowBudget && evaluator.getMeter().getTotalWork() < workLimit;
        count++) {
      evaluator.startRow();
      ExecutionResult result = rows.resume(1);
      if (result != null) {
        return result;
      }
    }
    rows.suspend();
    return null;
  }

  @Override
  public int getResultBytes() {
    return rows.getResultBytes();
  }

  @Override
  public @Nullable RowPredicate createPredicate(byte[] parameters) {
    return rows.createPredicate(parameters);
  }
}
