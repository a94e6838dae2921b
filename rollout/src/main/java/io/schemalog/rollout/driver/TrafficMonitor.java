package io.schemalog.rollout.driver;

import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.statistics.ShardTraffic;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.rollout.context.SupersededException;
import io.schemalog.rollout.harm.Assessment;
import io.schemalog.rollout.harm.Harm;
import io.schemalog.rollout.harm.HarmDetector;
import io.schemalog.rollout.harm.Observation;
import io.schemalog.rollout.harm.StepGate;
import io.schemalog.rollout.harm.TrafficPlot;
import io.schemalog.rollout.script.RolloutPlan;
import io.schemalog.rollout.store.RolloutStore;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the routers' traffic on a rollout's tables for as long as its driver holds the lease. It
 * keeps the plot, and pauses a guarded rollout whose changed shards do clearly worse.
 */
final class TrafficMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(TrafficMonitor.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration GATE_POLL_INTERVAL = Duration.ofMillis(10);

  /** The boundaries of the intervals before the monitor's start. */
  private static final List<Long> BASELINE_AGES_MILLIS =
      List.of(32_000L, 16_000L, 8_000L, 4_000L, 2_000L, 1_000L, 0L);

  /** A rollout of more tables is judged by all tables, which keeps the requests small. */
  private static final int MAX_NAMED_TABLE_COUNT = 256;

  /** What the monitor needs from its router. Both methods block. */
  interface Host {
    /** Returns the sum of the routers that answer within {@code timeout}. */
    List<ShardTraffic> fetchTraffic(RouterRequest.GetShardTraffic request, Duration timeout);

    /** Pauses the rollout, unless it has left the epoch or the status of {@code running}. */
    void pauseForHarm(Rollout running, List<Harm> harms, TrafficPlot plot);
  }

  private final RolloutContext context;
  private final RolloutStore store;
  private final RolloutLease lease;
  private final Host host;
  private final List<String> tables;
  private final Rollout initial;
  private final long startNanos;
  private final long startMillis;

  /** Null unless the rollout is guarded. Its monitor guards it. */
  private final @Nullable StepGate gate;

  /** The leader of each shard from when the tables first had traffic, as far as it is known. */
  private final Map<Integer, String> leaders = new ConcurrentHashMap<>();

  // Owned by the monitor's thread.
  private final Set<Integer> startedShards = new HashSet<>();
  private Set<Integer> savedShards;
  private @Nullable HarmDetector detector;
  private TrafficPlot plot = TrafficPlot.EMPTY;
  private boolean hasBaseline;
  private boolean hasTraffic;
  private long observedMillis;

  TrafficMonitor(
      RolloutContext context,
      RolloutStore store,
      RolloutLease lease,
      Host host,
      List<String> tables,
      boolean isGuarded) {
    this.context = context;
    this.store = store;
    this.lease = lease;
    this.host = host;
    this.tables = tables.size() <= MAX_NAMED_TABLE_COUNT ? tables : List.of();
    this.initial = lease.getRollout();
    this.startNanos = context.scheduler().nanoTime();
    this.startMillis = context.scheduler().now().toEpochMilli();
    this.savedShards = listSaved(initial);
    this.gate = isGuarded ? new StepGate(initial.shards().size(), savedShards, startMillis) : null;
  }

  void start() {
    context.scheduler().startThread("rollout-traffic-" + initial.id(), this::run);
  }

  /** Waits until the next step may begin, and returns whether it had to. */
  boolean waitForEvidence() {
    boolean hasWaited = false;
    while (!mayBeginStep()) {
      lease.sleep(GATE_POLL_INTERVAL);
      hasWaited = true;
    }
    return hasWaited;
  }

  private synchronized boolean mayBeginStep() {
    return gate == null || gate.mayBeginStep(listSaved(lease.getRollout()), readClock());
  }

  private void run() {
    // Most rollouts without pacing end before this, and so ask no router.
    Duration delay = gate == null ? INTERVAL : Duration.ZERO;
    while (true) {
      try {
        lease.sleep(delay);
        delay = INTERVAL;
        if (hasBaseline) {
          observeInterval();
        } else {
          observeBaseline();
        }
      } catch (SupersededException | CancellationException _) {
        return;
      } catch (RuntimeException e) {
        LOG.warn("cannot follow the traffic of rollout {}: {}", initial.id(), e.toString());
      }
    }
  }

  private void observeBaseline() {
    boolean isFirstDriver = initial.epoch() == RolloutDriver.FIRST_EPOCH;
    plot = isFirstDriver ? TrafficPlot.EMPTY : store.getTrafficPlot(initial.id());
    if (gate != null) {
      detector =
          new HarmDetector(isFirstDriver ? Set.of() : store.getAcceptedSymptoms(initial.id()));
    }
    long elapsedMillis = readClock() - startMillis;
    List<ShardTraffic> intervals =
        fetchTraffic(BASELINE_AGES_MILLIS.stream().map(age -> age + elapsedMillis).toList());
    hasBaseline = true;
    observedMillis = startMillis;
    startedShards.addAll(listStarted(initial));
    for (int index = 0; index < intervals.size(); index++) {
      addObservation(
          startMillis - BASELINE_AGES_MILLIS.get(index),
          startMillis - BASELINE_AGES_MILLIS.get(index + 1),
          intervals.get(index));
    }
  }

  private void observeInterval() {
    long fromMillis = observedMillis;
    long nowMillis = readClock();
    ShardTraffic traffic = fetchTraffic(List.of(nowMillis - fromMillis, 0L)).getFirst();
    // A router's interval ends when it gets the request, so the shards' states are read afterwards.
    Rollout rollout = lease.getRollout();
    startedShards.addAll(listStarted(rollout));
    observedMillis = nowMillis;
    try {
      addObservation(fromMillis, nowMillis, traffic);
    } finally {
      savedShards = listSaved(rollout);
    }
  }

  private List<ShardTraffic> fetchTraffic(List<Long> agesMillis) {
    return host.fetchTraffic(new RouterRequest.GetShardTraffic(tables, agesMillis), TIMEOUT);
  }

  private void addObservation(long fromMillis, long toMillis, ShardTraffic traffic) {
    Observation observation =
        new Observation(fromMillis, toMillis, traffic, savedShards, Set.copyOf(startedShards));
    if (!hasTraffic && traffic.getTotal().getCount() > 0) {
      hasTraffic = true;
      if (detector != null) {
        context.scheduler().startThread("rollout-primaries", this::recordLeaders);
      }
    }
    if (hasTraffic && !traffic.isPartial()) {
      plot = plot.withObservation(observation);
      lease.setTrafficPlot(plot);
    }
    if (detector == null || gate == null) {
      return;
    }
    detector.addObservation(observation);
    Assessment assessment = assessWithoutFailovers(detector);
    synchronized (this) {
      gate.addObservation(observation, assessment);
    }
    if (!assessment.harms().isEmpty()) {
      host.pauseForHarm(initial, assessment.harms(), plot);
    }
  }

  private Assessment assessWithoutFailovers(HarmDetector current) {
    while (true) {
      Assessment assessment = current.assessObservations();
      List<Integer> failedOver =
          assessment.harms().stream()
              .filter(harm -> harm.symptom() == Harm.SLOWDOWN)
              .flatMap(harm -> harm.shards().stream())
              .distinct()
              .filter(shard -> !fetchLeader(shard).equals(leaders.get(shard)))
              .toList();
      if (failedOver.isEmpty()) {
        return assessment;
      }
      failedOver.forEach(current::recordFailover);
    }
  }

  private void recordLeaders() {
    context
        .scheduler()
        .forEachConcurrently(
            initial.shards(),
            RolloutPlan.MAX_CONCURRENT_SHARDS,
            progress -> {
              String leader = fetchLeader(progress.shard());
              if (!leader.isEmpty()) {
                leaders.put(progress.shard(), leader);
              }
            });
  }

  /** Returns a text that a failover changes, or an empty one if the leader is not known. */
  private String fetchLeader(int shard) {
    try {
      if (context.followsMysql()) {
        return context.fetchSourceStatus(shard).servers().stream()
            .filter(server -> server.role().equals("primary"))
            .map(SourceStatus.Server::address)
            .collect(Collectors.joining(","));
      }
      return Long.toString(
          context
              .control()
              .callLeader(shard, new ControlRequest.GetStatus(), ControlResponse.Status.class)
              .term());
    } catch (UncheckedIOException _) {
      return "";
    }
  }

  /** Returns the time since the epoch, by the monotonic clock. */
  private long readClock() {
    return startMillis + (context.scheduler().nanoTime() - startNanos) / 1_000_000;
  }

  private static Set<Integer> listSaved(Rollout rollout) {
    return listShards(rollout, progress -> progress.state() == ShardProgress.State.SAVED);
  }

  /** A step that waits for MySQL is queued and held. */
  private static Set<Integer> listStarted(Rollout rollout) {
    return listShards(
        rollout,
        progress ->
            progress.state() != ShardProgress.State.QUEUED
                || (progress.isHeld() && !progress.isHeldByLag()));
  }

  private static Set<Integer> listShards(Rollout rollout, Predicate<ShardProgress> condition) {
    return rollout.shards().stream()
        .filter(condition)
        .map(ShardProgress::shard)
        .collect(Collectors.toSet());
  }
}
