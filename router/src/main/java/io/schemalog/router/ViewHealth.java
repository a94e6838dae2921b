package io.schemalog.router;

import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.tracker.ClusterView;
import io.schemalog.tracker.ShardView;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Reports the state of a router's views to health checks and metrics. Thread-safe. */
record ViewHealth(ClusterView view) {
  private static final int MAX_NAMED_SHARDS = 10;

  /** Returns why the router cannot serve every shard, or empty if it can. */
  Optional<String> findProblem() {
    List<Integer> shards = listUnavailableShards();
    return shards.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%d of %d shards have no primary or no view, among them %s"
                .formatted(
                    shards.size(),
                    view.getShardCount(),
                    shards.subList(0, Math.min(shards.size(), MAX_NAMED_SHARDS))));
  }

  /** Blocks until the router can serve every shard, or {@code timeout} has passed. */
  void waitUntilServing(Duration timeout) {
    Deadline deadline = Deadline.after(timeout);
    while (!listUnavailableShards().isEmpty() && !deadline.hasPassed()) {
      Futures.sleep(Duration.ofMillis(5));
    }
  }

  void register(MetricRegistry registry) {
    registry.addGauge(
        "router_unavailable_shards",
        "Shards without a known primary or a view.",
        () -> listUnavailableShards().size());
    registry.addGauge(
        "router_schema_index",
        "Log index of the last schema change in the view.",
        "shard",
        this::listSchemaIndexes);
  }

  private List<Integer> listUnavailableShards() {
    return IntStream.range(0, view.getShardCount())
        .filter(shard ->
            view.getShardView(shard) == null || view.getShardStatus(shard).primary() == null)
        .boxed()
        .toList();
  }

  private Map<String, ? extends Number> listSchemaIndexes() {
    Map<String, Long> indexes = new HashMap<>();
    for (int shard = 0; shard < view.getShardCount(); shard++) {
      ShardView shardView = view.getShardView(shard);
      if (shardView != null) {
        indexes.put(Integer.toString(shard), shardView.schemaIndex());
      }
    }
    return indexes;
  }
}
