package io.schemalog.rollout.driver;

import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.ShardProgress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The unfinished rollouts, as the {@link LeaseWatcher} last read them. A scrape therefore sends no
 * request, and keeps the last values while shard 0 is down. Thread-safe.
 */
public final class RolloutMetrics {
  private volatile Map<Rollout, List<String>> rollouts = Map.of();

  RolloutMetrics() {}

  public void register(MetricRegistry registry) {
    registry.addGauge(
        "rollouts_unfinished", "Rollouts that hold or await their tables.", () -> rollouts.size());
    registry.addGauge(
        "rollout_status",
        "1 for the status of each unfinished rollout.",
        List.of("rollout", "status"),
        () ->
            rollouts.keySet().stream()
                .collect(
                    Collectors.toMap(
                        rollout -> List.of(rollout.id(), rollout.status().getLabel()), _ -> 1)));
    registry.addGauge(
        "rollout_shards",
        "The shards of each unfinished rollout, by their state.",
        List.of("rollout", "state"),
        this::countShards);
  }

  /** Returns the unfinished rollouts, with the tables that each one changes. */
  public Map<Rollout, List<String>> getUnfinished() {
    return rollouts;
  }

  void setUnfinished(Map<Rollout, List<String>> tablesByRollout) {
    rollouts = tablesByRollout;
  }

  private Map<List<String>, Integer> countShards() {
    Map<List<String>, Integer> counts = new HashMap<>();
    for (Rollout rollout : rollouts.keySet()) {
      for (ShardProgress.State state : ShardProgress.State.values()) {
        counts.put(List.of(rollout.id(), state.getLabel()), (int) rollout.countShards(state));
      }
    }
    return counts;
  }
}
