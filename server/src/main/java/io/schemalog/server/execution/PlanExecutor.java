package io.schemalog.server.execution;

import io.schemalog.plan.Evaluator;
import io.schemalog.plan.Parameters;
import io.schemalog.plan.Plan;

/** Starts the executions of one server. Confined to that server's event loop. */
public final class PlanExecutor {
  private final Placement placement;
  private final CompiledPlanCache cache = new CompiledPlanCache();

  public PlanExecutor(int shard, int shardCount) {
    placement = new Placement(shard, shardCount);
  }

  /**
   * Prepares to run a plan that the guard has matched with {@code table}'s definition.
   *
   * @throws MalformedDataException if {@code plan} or {@code parameters} is not a valid encoding
   * @throws SqlException if a constant of the statement cannot be evaluated
   */
  public Execution start(byte[] plan, byte[] parameters, TableReader table) {
    CompiledPlan compiled = cache.getPlan(plan, table.definition());
    Parameters arguments = Parameters.fromBytes(parameters);
    Evaluator evaluator = new Evaluator(arguments, compiled.plan().kind().isWrite());
    return switch (compiled.plan()) {
      case Plan.Select select -> new SelectExecution(select, compiled, evaluator, table);
      case Plan.Insert insert ->
          new InsertExecution(
              insert, arguments, evaluator, new ChangeSet(table, compiled.keys(), placement));
      case Plan.Update _, Plan.Delete _ ->
          new ModifyExecution(
              compiled, arguments, evaluator, new ChangeSet(table, compiled.keys(), placement));
    };
  }
}
