package io.schemalog.router.web.monitor;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.rollout.ShardStep;
import io.schemalog.rollout.script.ShardAgreement;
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
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the tables whose differences between a router's views no rollout explains, for the metrics
 * and the status page. It uses the last known views and rollouts, so an outage neither hides drift
 * nor restarts its time. It runs on a thread of its own, so that it never delays the tracker.
 */
public final class DriftMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(DriftMonitor.class);
  private static final int MAX_CACHED_STEPS = 16;
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  /** A comparison takes time for each differing table, so thousands are compared less often. */
  private static final int TABLES_PER_INTERVAL = 1000;

  /** Rollouts and views are read apart, so either may show a start or an end first. */
  private static final long CONFIRMATION_MILLIS = 4_000;

  /**
   * How the shards differ in one table.
   *
   * @param catalogs those of the shards that should agree on it, unless {@code lines} is set
   * @param lines if not empty, the differences of {@code catalogs} from {@code reference}
   */
  public record Difference(
      NavigableMap<Integer, Catalog> catalogs, String reference, List<String> lines) {
    Difference(NavigableMap<Integer, Catalog> catalogs) {
      this(catalogs, "", List.of());
    }
  }

  public record Drift(Since since, Difference difference) {}

  private record StepKey(String rolloutId, int shard) {}

  private final ClusterView view;
  private final Supplier<Placement> placement;
  private final Supplier<Map<Rollout, List<String>>> unfinishedRollouts;
  private final Function<Collection<TableDrift>, Set<String>> equalTableFinder;
  private final InstantSource clock;
  private final StateTimes<String, Boolean> driftTimes = new StateTimes<>();
  private final LoadingCache<StepKey, ShardStep> steps;

  /** Whether the last comparison could not read a step or a table, and must be repeated. */
  private boolean isIncomplete;

  /** The last answer of {@link #equalTableFinder}, which stands during an outage. */
  private Set<String> equalTables = Set.of();

  private volatile boolean isSettled;
  private volatile int differingTableCount;
  private volatile NavigableMap<String, Drift> drifts = new TreeMap<>();

  /**
   * {@code unfinishedRollouts} gives each one's tables. {@code equalTableFinder} gives the tables
   * that differ only in how their histories spell them.
   */
  public DriftMonitor(
      ClusterView view,
      Supplier<Placement> placement,
      Supplier<Map<Rollout, List<String>>> unfinishedRollouts,
      BiFunction<String, Integer, ShardStep> stepReader,
      Function<Collection<TableDrift>, Set<String>> equalTableFinder,
      InstantSource clock) {
    this.steps =
        Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_STEPS)
            .softValues()
            .build(key -> stepReader.apply(key.rolloutId(), key.shard()));
    this.equalTableFinder = equalTableFinder;
    this.view = view;
    this.placement = placement;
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
  public boolean isSettled() {
    return isSettled;
  }

  public NavigableMap<String, Drift> getDrifts() {
    return drifts;
  }

  private void compareContinuously() {
    int loadedShardCount = 0;
    List<?> comparedInputs = List.of();
    Map<String, Difference> drifted = Map.of();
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
        isIncomplete = false;
        drifted = findDriftedTables(catalogs, rollouts);
        comparedInputs = isIncomplete ? List.of() : List.of(catalogs, rollouts);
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

  private Map<String, Difference> findDriftedTables(
      NavigableMap<Integer, Catalog> catalogs, Map<Rollout, List<String>> rollouts) {
    Map<String, Difference> drifted = new HashMap<>();
    Set<String> differing = findDifferingTables(catalogs.values());
    differing.forEach(table -> drifted.put(table, new Difference(catalogs)));
    differingTableCount = drifted.size();
    rollouts.forEach((rollout, tables) -> {
      if (rollout.started()) {
        Set<String> changing = new HashSet<>(tables);
        drifted.keySet().removeAll(changing);
        Map<String, NavigableMap<Integer, Catalog>> stages = groupByStage(catalogs, rollout);
        NavigableMap<Integer, Catalog> saved = stages.get("saved");
        NavigableMap<Integer, Catalog> unreached =
            stages.getOrDefault("unreached", new TreeMap<>());
        if (saved != null
            && !rollout.status().needsDriver()
            && saved.size() < rollout.shards().size()) {
          compareWithStep(rollout, tables, saved, unreached, drifted);
        }
        for (NavigableMap<Integer, Catalog> stage : stages.values()) {
          findDifferingTables(stage.values()).stream()
              .filter(changing::contains)
              .forEach(table -> drifted.put(table, new Difference(stage)));
        }
      }
    });
    removeEqualTables(drifted);
    return drifted;
  }

  private void removeEqualTables(Map<String, Difference> drifted) {
    List<TableDrift> drifts =
        drifted.entrySet().stream()
            .filter(entry -> entry.getValue().lines().isEmpty())
            .map(entry ->
                TableDrift.compareShards(
                    entry.getKey(), entry.getValue().catalogs(), Catalog::find))
            .toList();
    try {
      equalTables = equalTableFinder.apply(drifts);
    } catch (RuntimeException e) {
      LOG.warn("cannot ask MySQL whether tables differ: {}", e.toString());
      isIncomplete = true;
    }
    drifted.keySet().removeAll(equalTables);
  }

  /** Compares the first shard of each stage with what the rollout has recorded on a saved one. */
  private void compareWithStep(
      Rollout rollout,
      List<String> tables,
      NavigableMap<Integer, Catalog> saved,
      NavigableMap<Integer, Catalog> unreached,
      Map<String, Difference> drifted) {
    int shard = saved.firstKey();
    ShardStep step;
    try {
      step = steps.get(new StepKey(rollout.id(), shard));
    } catch (RuntimeException e) {
      LOG.warn(
          "cannot read rollout {} on shard {} to find drift: {}",
          rollout.id(),
          shard,
          e.toString());
      isIncomplete = true;
      return;
    }
    long stepIndex =
        rollout.shards().stream()
            .filter(progress -> progress.shard() == shard)
            .mapToLong(progress -> requireNonNull(progress.position()).index())
            .sum();
    ShardView shardView = requireNonNull(view.getShardView(shard));
    for (String table : tables) {
      if (placement.get().findHomeShard(table) >= 0) {
        continue;
      }
      TableDefinition current = saved.firstEntry().getValue().find(table);
      TableDefinition other =
          unreached.isEmpty() ? null : unreached.firstEntry().getValue().find(table);
      List<String> savedLines = step.describeLaterChanges(table, current);
      List<String> unreachedLines =
          unreached.isEmpty() ? List.of() : step.describeUnreached(table, other);
      if (!step.changesTable(table)
          && !unreached.isEmpty()
          && (!step.isTargetOf(table, unreached.firstKey())
              || shardView.getLastChangedIndex(table) > stepIndex)) {
        unreachedLines = ShardAgreement.describeDifferences(current, other);
      }
      // Equal lines come from DDL that has run on all shards.
      if (removePositions(savedLines).equals(removePositions(unreachedLines))) {
        continue;
      }
      drifted.put(
          table,
          savedLines.isEmpty()
              ? new Difference(
                  unreached,
                  "shard %d, apart from %s".formatted(shard, rollout.id()),
                  unreachedLines)
              : new Difference(saved, "the result of " + rollout.id(), savedLines));
    }
  }

  /** An added column can follow one that only the saved shards have. */
  private static Set<String> removePositions(List<String> lines) {
    return lines.stream()
        .map(line -> line.replaceFirst(" AFTER `.*", ""))
        .collect(Collectors.toSet());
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
  private Set<String> findDifferingTables(Collection<Catalog> catalogs) {
    SequencedSet<Catalog> distinct = new LinkedHashSet<>(catalogs);
    Set<String> tables = new HashSet<>();
    distinct.forEach(catalog -> tables.addAll(distinct.getFirst().findDifferences(catalog)));
    tables.removeIf(table -> placement.get().findHomeShard(table) >= 0);
    Map<String, Integer> variantCounts = TableDrift.countVariants(tables, distinct, Catalog::find);
    variantCounts.values().removeIf(count -> count == 1);
    return variantCounts.keySet();
  }
}
