package io.schemalog.router.web;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Catalog;
import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.rollout.RolloutContent;
import io.schemalog.sql.drift.TableDrift;
import io.schemalog.tracker.ClusterView;
import io.schemalog.tracker.ShardView;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Finds the tables whose differences between a router's views no rollout explains, for the metrics
 * and the status page. It uses the last known views and rollouts, so an outage neither hides drift
 * nor restarts its time. It runs on a thread of its own, so that it never delays the tracker.
 */
public final class DriftMonitor {
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  /** A comparison takes time for each differing table, so thousands are compared less often. */
  private static final int TABLES_PER_INTERVAL = 1000;

  /** Rollouts and views are read apart, so either may show a start or an end first. */
  private static final long CONFIRMATION_MILLIS = 4_000;

  /** {@code catalogs} are those of the shards that should agree on the table, and do not. */
  record Drift(Since since, NavigableMap<Integer, Catalog> catalogs) {}

  private final ClusterView view;
  private final Supplier<Map<Rollout, List<String>>> unfinishedRollouts;
  private final InstantSource clock;
  private final StateTimes<String, Boolean> driftTimes = new StateTimes<>();
  private final StageDifferences stageDifferences;
  private volatile boolean isSettled;
  private volatile int differingTableCount;
  private volatile NavigableMap<String, Drift> drifts = new TreeMap<>();

  /** {@code unfinishedRollouts} gives each one's tables. */
  public DriftMonitor(
      ClusterView view,
      Supplier<Map<Rollout, List<String>>> unfinishedRollouts,
      Function<String, RolloutContent> contentLoader,
      InstantSource clock) {
    this.stageDifferences = new StageDifferences(contentLoader);
    this.view = view;
    this.unfinishedRollouts = unfinishedRollouts;
    this.clock = clock;
  }

  public void start(MetricRegistry registry) {
    registry.addGauge(
        "router_differing_tables",
        "Tables that are not equivalent on all shards.",
        () -> differingTableCount);
    registry.addGauge(
        "router_drifted_tables",
        "Differing tables that no unfinished rollout explains.",
        () -> drifts.size());
    Thread.ofPlatform().name("drift-monitor").daemon().start(this::compareContinuously);
  }

  /** Returns false until the drift that preceded this router's start is confirmed or excluded. */
  boolean isSettled() {
    return isSettled;
  }

  NavigableMap<String, Drift> getDrifts() {
    return drifts;
  }

  private void compareContinuously() {
    int loadedShardCount = 0;
    List<?> comparedInputs = List.of();
    Map<String, NavigableMap<Integer, Catalog>> drifted = Map.of();
    while (true) {
      Futures.sleep(INTERVAL.multipliedBy(1 + differingTableCount / TABLES_PER_INTERVAL));
      NavigableMap<Integer, Catalog> catalogs = listCatalogs();
      Map<Rollout, List<String>> rollouts = unfinishedRollouts.get();
      // Drift on a shard whose first view has just arrived did not begin now.
      if (catalogs.isEmpty() || catalogs.size() != loadedShardCount) {
        loadedShardCount = catalogs.size();
        continue;
      }
      if (!comparedInputs.equals(List.of(catalogs, rollouts))) {
        drifted = findDriftedTables(catalogs, rollouts);
        comparedInputs = List.of(catalogs, rollouts);
      }
      long nowMillis = clock.millis();
      Map<String, Boolean> states = new HashMap<>();
      drifted.keySet().forEach(table -> states.put(table, true));
      NavigableMap<String, Drift> confirmed = new TreeMap<>();
      Map<String, Since> times = driftTimes.observeStates(states, nowMillis);
      for (Map.Entry<String, Since> entry : times.entrySet()) {
        if (nowMillis - entry.getValue().timeMillis() >= CONFIRMATION_MILLIS) {
          confirmed.put(
              entry.getKey(),
              new Drift(entry.getValue(), requireNonNull(drifted.get(entry.getKey()))));
        }
      }
      drifts = confirmed;
      isSettled =
          times.entrySet().stream()
              .allMatch(
                  entry -> entry.getValue().isExact() || confirmed.containsKey(entry.getKey()));
    }
  }

  private NavigableMap<Integer, Catalog> listCatalogs() {
    NavigableMap<Integer, Catalog> catalogs = new TreeMap<>();
    for (int shard = 0; shard < view.getShardCount(); shard++) {
      ShardView shardView = view.getShardView(shard);
      if (shardView != null) {
        catalogs.put(shard, shardView.catalog());
      }
    }
    return catalogs;
  }

  private Map<String, NavigableMap<Integer, Catalog>> findDriftedTables(
      NavigableMap<Integer, Catalog> catalogs, Map<Rollout, List<String>> rollouts) {
    Map<String, NavigableMap<Integer, Catalog>> drifted = new HashMap<>();
    Set<String> differing = findDifferingTables(catalogs.values());
    differing.forEach(table -> drifted.put(table, catalogs));
    differingTableCount = drifted.size();
    rollouts.forEach((rollout, tables) -> {
      if (rollout.started()) {
        Set<String> changing = new HashSet<>(tables);
        drifted.keySet().removeAll(changing);
        Set<String> changed = new HashSet<>(differing);
        changed.retainAll(changing);
        stageDifferences
            .findUnexplainedTables(rollout, changed, catalogs)
            .forEach(table -> drifted.put(table, catalogs));
        Map<String, NavigableMap<Integer, Catalog>> stages = groupByStage(catalogs, rollout);
        NavigableMap<Integer, Catalog> unreached = stages.get("unreached");
        NavigableMap<Integer, Catalog> saved = stages.get("saved");
        if (unreached != null && saved != null) {
          stageDifferences
              .findAlteredTables(
                  rollout,
                  changed,
                  unreached.sequencedValues().getFirst(),
                  saved.sequencedValues().getFirst())
              .forEach(table -> drifted.put(table, catalogs));
        }
        for (NavigableMap<Integer, Catalog> stage : stages.values()) {
          findDifferingTables(stage.values()).stream()
              .filter(changing::contains)
              .forEach(table -> drifted.put(table, stage));
        }
      }
    });
    return drifted;
  }

  /** Groups the shards that are known to have run the same statements of {@code rollout}. */
  private static Map<String, NavigableMap<Integer, Catalog>> groupByStage(
      NavigableMap<Integer, Catalog> catalogs, Rollout rollout) {
    NavigableMap<Integer, Catalog> excluded = new TreeMap<>(catalogs);
    Map<String, NavigableMap<Integer, Catalog>> stages =
        new HashMap<>(Map.of("excluded", excluded));
    for (ShardProgress progress : rollout.shards()) {
      Catalog catalog = excluded.remove(progress.shard());
      boolean isSaved = progress.state() == ShardProgress.State.SAVED;
      boolean isUnreached =
          !rollout.status().needsDriver()
              && progress.state() != ShardProgress.State.PENDING
              && progress.completedStatements() == 0;
      if (catalog != null && (isSaved || isUnreached)) {
        stages
            .computeIfAbsent(isSaved ? "saved" : "unreached", _ -> new TreeMap<>())
            .put(progress.shard(), catalog);
      }
    }
    return stages;
  }

  /** Visits only the tables whose fingerprints differ, which the catalogs' hash trees give. */
  private static Set<String> findDifferingTables(Collection<Catalog> catalogs) {
    SequencedSet<Catalog> distinct = new LinkedHashSet<>(catalogs);
    Set<String> tables = new HashSet<>();
    distinct.forEach(catalog -> tables.addAll(distinct.getFirst().findDifferences(catalog)));
    Map<String, Integer> variantCounts = TableDrift.countVariants(tables, distinct, Catalog::find);
    variantCounts.values().removeIf(count -> count == 1);
    return variantCounts.keySet();
  }
}
