package io.schemalog.router;

import io.schemalog.catalog.Catalog;
import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.sql.drift.TableDrift;
import io.schemalog.tracker.ClusterView;
import io.schemalog.tracker.ShardView;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Counts the tables that differ between a router's views. It compares them on a thread of its own,
 * so that a scrape never delays the tracker, and only after a catalog has changed.
 */
final class DriftMetrics {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final ClusterView view;
  private final Supplier<Set<String>> changingTables;
  private volatile Set<String> differingTables = Set.of();

  /** {@code changingTables} gives the tables of the unfinished rollouts. */
  DriftMetrics(ClusterView view, Supplier<Set<String>> changingTables) {
    this.view = view;
    this.changingTables = changingTables;
  }

  void start(MetricRegistry registry) {
    registry.addGauge(
        "router_differing_tables",
        "Tables that are not equivalent on all shards.",
        () -> differingTables.size());
    registry.addGauge(
        "router_drifted_tables",
        "Differing tables that no unfinished rollout changes.",
        () -> {
          Set<String> drifted = new HashSet<>(differingTables);
          drifted.removeAll(changingTables.get());
          return drifted.size();
        });
    Thread.ofPlatform().name("drift-metrics").daemon().start(this::compareContinuously);
  }

  private void compareContinuously() {
    List<Catalog> compared = List.of();
    while (true) {
      Futures.sleep(INTERVAL);
      List<Catalog> catalogs = listDistinctCatalogs();
      if (!catalogs.equals(compared)) {
        differingTables = findDifferingTables(catalogs);
        compared = catalogs;
      }
    }
  }

  private List<Catalog> listDistinctCatalogs() {
    Set<Catalog> catalogs = new LinkedHashSet<>();
    for (int shard = 0; shard < view.getShardCount(); shard++) {
      ShardView shardView = view.getShardView(shard);
      if (shardView != null) {
        catalogs.add(shardView.catalog());
      }
    }
    return List.copyOf(catalogs);
  }

  /** Visits only the tables whose fingerprints differ, which the catalogs' hash trees give. */
  private static Set<String> findDifferingTables(List<Catalog> catalogs) {
    Set<String> tables = new HashSet<>();
    catalogs.forEach(catalog -> tables.addAll(catalogs.getFirst().findDifferences(catalog)));
    Map<String, Integer> variantCounts = TableDrift.countVariants(tables, catalogs, Catalog::find);
    variantCounts.values().removeIf(count -> count == 1);
    return variantCounts.keySet();
  }
}
