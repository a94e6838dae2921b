package io.schemalog.server.execution;

import io.schemalog.plan.PlanKind;
import org.jspecify.annotations.Nullable;

/** One run of a plan, which proceeds in slices so that a long scan never stalls the event loop. */
public interface Execution {
  PlanKind kind();

  /**
   * Processes at most {@code rowBudget} rows, and returns null if more remain.
   *
   * @throws SqlException if the statement fails, which ends the execution
   */
  @Nullable ExecutionResult resume(int rowBudget);
}
