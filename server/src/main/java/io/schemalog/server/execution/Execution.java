package io.schemalog.server.execution;

import io.schemalog.plan.WorkMeter;
import org.jspecify.annotations.Nullable;

/** One run of a plan, which proceeds in slices so that a long scan never stalls the event loop. */
public interface Execution {

  /**
   * Processes at most {@code rowBudget} rows, or fewer if they are expensive, and returns null if
   * more remain.
   *
   * @throws SqlException if the statement fails, which ends the execution
   * @throws WorkMeter.PreemptedException if one row is too expensive, which ends it too
   */
  @Nullable ExecutionResult resume(int rowBudget);

  /**
   * Ends a step. Many executions can be between steps at once, so this drops the last row's copies
   * and charges those that must stay.
   *
   * @throws SqlException if there is no memory for them
   */
  default void suspend() {}

  /**
   * Returns the condition that a finished execution must lock so that its selection stays complete,
   * or null if the locks on its rows suffice. {@code parameters} are those that it was started
   * with.
   */
  default @Nullable RowPredicate createPredicate(byte[] parameters) {
    return null;
  }

  /** Returns the size of the rows that a SELECT has produced so far. */
  default int getResultBytes() {
    return 0;
  }
}
