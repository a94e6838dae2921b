package io.schemalog.server.execution;

import io.schemalog.plan.Evaluator;
import io.schemalog.plan.Parameters;
import io.schemalog.plan.Plan;
import io.schemalog.plan.StatementMemory;
import io.schemalog.plan.WorkMeter;

/** Starts the executions of one server. Immutable. */
public final class PlanExecutor {
  // Decoding a request, and turning an IN list into sorted key ranges.
  private static final int WORK_PER_PLAN_BYTE = 64;
  private static final int WORK_PER_PARAMETER_BYTE = 8;

  // The decoded request and those ranges.
  private static final int HEAP_BYTES_PER_PLAN_BYTE = 24;
  private static final int HEAP_BYTES_PER_VALUE = 24;

  private final Placement placement;

  public PlanExecutor(int shard, int shardCount) {
    placement = new Placement(shard, shardCount);
  }

  /**
   * Prepares to run a plan that the guard has matched with {@code table}'s definition.
   *
   * @throws MalformedDataException if {@code plan} or {@code parameters} is not a valid encoding
   * @throws SqlException if a constant of the statement cannot be evaluated
   * @throws WorkMeter.PreemptedException if the request is too large for a preemptible meter
   */
  public Execution start(
      byte[] plan, byte[] parameters, TableReader table, WorkMeter meter, StatementMemory memory) {
    meter.addWork(
        (long) WORK_PER_PLAN_BYTE * plan.length
            + (long) WORK_PER_PARAMETER_BYTE * parameters.length);
    memory.reserve((long) HEAP_BYTES_PER_PLAN_BYTE * plan.length);
    CompiledPlan compiled = CompiledPlanCache.INSTANCE.getPlan(plan, table.definition());
    memory.reserve(parameters.length);
    Parameters arguments =
        Parameters.fromBytes(
            parameters, valueCount -> memory.reserve(HEAP_BYTES_PER_VALUE * (valueCount + 1L)));
    Evaluator evaluator = new Evaluator(arguments, compiled.plan().kind().isWrite(), meter, memory);
    compiled.checkOperands(evaluator);
    Execution rows =
        switch (compiled.plan()) {
          case Plan.Select select -> new SelectExecution(select, compiled, evaluator, table);
          case Plan.Insert insert ->
              new InsertExecution(
                  insert,
                  arguments,
                  evaluator,
                  new ChangeSet(table, compiled.keys(), placement, evaluator));
          case Plan.Update _, Plan.Delete _ ->
              new ModifyExecution(
                  compiled,
                  arguments,
                  evaluator,
                  new ChangeSet(table, compiled.keys(), placement, evaluator));
        };
    return new MeteredExecution(rows, evaluator);
  }
}
