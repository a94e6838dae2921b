package io.schemalog.server.execution;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.plan.Evaluator;
import io.schemalog.plan.Parameters;
import io.schemalog.plan.Plan;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Starts the executions of one server. Confined to that server's event loop. */
public final class PlanExecutor {
  /** A power of two. With the next limit, it bounds the memory of decoded plans to a few MB. */
  private static final int CACHE_SLOT_COUNT = 512;

  private static final int MAX_CACHED_PLAN_BYTES = 256;

  private final Placement placement;

  /** Direct-mapped, and keyed by content alone: a miss costs only the decoding. */
  private final @Nullable CompiledPlan[] cache = new CompiledPlan[CACHE_SLOT_COUNT];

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
    CompiledPlan compiled = getCompiledPlan(plan, table.definition());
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

  private CompiledPlan getCompiledPlan(byte[] bytes, TableDefinition definition) {
    int hash = Arrays.hashCode(bytes) ^ definition.hashCode();
    int slot = (hash ^ (hash >>> 16)) & (CACHE_SLOT_COUNT - 1);
    CompiledPlan cached = cache[slot];
    if (cached != null
        && cached.keys().definition().equals(definition)
        && Arrays.equals(cached.bytes(), bytes)) {
      return cached;
    }
    CompiledPlan compiled = CompiledPlan.compile(bytes, definition);
    if (bytes.length <= MAX_CACHED_PLAN_BYTES) {
      cache[slot] = compiled;
    }
    return compiled;
  }
}
