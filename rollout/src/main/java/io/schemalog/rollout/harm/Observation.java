package io.schemalog.rollout.harm;

import io.schemalog.protocol.statistics.Execution;
import io.schemalog.protocol.statistics.ShardTraffic;
import java.util.Set;

/**
 * The traffic of all routers on a rollout's tables in one interval.
 *
 * @param savedShards those that had the change when the interval began
 * @param startedShards those whose step had begun when it ended, the saved ones included
 */
public record Observation(
    long startMillis,
    long endMillis,
    ShardTraffic traffic,
    Set<Integer> savedShards,
    Set<Integer> startedShards) {
  /** A statement of several shards counts as changed if any shard is. */
  boolean isChanged(int shard) {
    return shard == Execution.NO_SHARD ? !savedShards.isEmpty() : savedShards.contains(shard);
  }

  /** A shard is neither changed nor unchanged during its step, which may stall statements. */
  boolean isUnchanged(int shard) {
    return shard == Execution.NO_SHARD ? startedShards.isEmpty() : !startedShards.contains(shard);
  }

  double getSeconds() {
    return Math.max(1, endMillis - startMillis) / 1e3;
  }
}
