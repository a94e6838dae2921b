package io.schemalog.router.rollout;

import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.HandshakeException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts this router's drivers: for new rollouts, for commands, and for expired leases. */
final class RolloutController {
  private static final Logger LOG = LoggerFactory.getLogger(RolloutController.class);
  private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int CLEANUP_PERIOD = 32;
  private static final int SUMMARY_LENGTH = 120;

  private record Observation(long version, long nanoTime) {}

  private final ControlClient control;
  private final RolloutStore store;
  private final String routerName;
  private final int shardCount;
  private final Map<String, RolloutDriver> drivers = new ConcurrentHashMap<>();

  RolloutController(ControlClient control, RolloutStore store, NodeName router, int shardCount) {
    this.control = control;
    this.store = store;
    this.routerName = router.toString();
    this.shardCount = shardCount;
  }

  /**
   * Queues a rollout, and returns once it has passed its check or has to wait for its turn.
   *
   * @throws SqlException if it is rejected, which leaves nothing behind
   */
  RouterResponse.Rollouts submit(RolloutPlan plan, String description) {
    long number = store.allocateNumber();
    String id = "r" + number;
    List<ShardProgress> shards =
        plan.scriptsByShard().keySet().stream()
            .map(shard -> new ShardProgress(shard, ShardProgress.State.QUEUED, 0, null, null))
            .toList();
    RolloutStore.Stored stored =
        store.create(
            new Rollout(
                id,
                summarize(description),
                RolloutStatus.QUEUED,
                false,
                routerName,
                1,
                shards,
                null),
            plan.spec());
    if (number % CLEANUP_PERIOD == 0) {
      Thread.ofVirtual().start(store::deleteOldRollouts);
    }
    try {
      return new RouterResponse.Rollouts(
          List.of(stored.rollout()), Futures.await(startDriver(stored, plan).getAdmission()));
    } catch (SqlException e) {
      store.delete(id);
      throw e;
    }
  }

  /**
   * Begins a new epoch of rollout {@code id} on this router, which supersedes its current driver.
   *
   * @param transition gives the next status from the current state; the same one changes nothing
   */
  Rollout changeStatus(String id, Function<Rollout, RolloutStatus> transition) {
    while (true) {
      RolloutStore.Stored stored = store.get(id);
      Rollout rollout = stored.rollout();
      RolloutStatus status = transition.apply(rollout);
      if (status == rollout.status()) {
        return rollout;
      }
      Optional<Rollout> updated = takeOver(stored, rollout.withStatus(status, null));
      if (updated.isPresent()) {
        return updated.get();
      }
    }
  }

  /** Waits until the stored state of rollout {@code id} satisfies {@code condition}. */
  Rollout waitUntil(String id, Predicate<RolloutStatus> condition) {
    while (true) {
      RolloutDriver driver = drivers.get(id);
      if (driver != null) {
        Futures.await(driver.getExit());
      }
      Rollout rollout = store.get(id).rollout();
      if (condition.test(rollout.status())) {
        return rollout;
      }
      Futures.sleep(POLL_INTERVAL);
    }
  }

  /** Takes over every rollout whose state stops changing. Runs until the thread is interrupted. */
  void watchLeases() {
    Map<String, Observation> observations = new HashMap<>();
    while (true) {
      Futures.sleep(WATCH_INTERVAL);
      try {
        List<String> activeIds = store.listActiveIds();
        observations.keySet().retainAll(activeIds);
        activeIds.forEach(id -> checkLease(id, observations));
      } catch (UncheckedIOException | HandshakeException | RolloutException | SqlException e) {
        LOG.warn("cannot read the rollouts in shard 0: {}", e.getMessage());
      }
    }
  }

  private void checkLease(String id, Map<String, Observation> observations) {
    RolloutStore.Stored stored = store.find(id).orElse(null);
    if (stored == null || stored.rollout().status().isFinal()) {
      store.leaveQueue(id);
      return;
    }
    Observation last = observations.get(id);
    if (last == null || last.version() != stored.version()) {
      observations.put(id, new Observation(stored.version(), System.nanoTime()));
    } else if (stored.rollout().status().needsDriver()
        && System.nanoTime() - last.nanoTime() > RolloutLease.EXPIRY.toNanos()) {
      takeOver(stored, stored.rollout())
          .ifPresent(_ -> LOG.info("took over rollout {} from {}", id, stored.rollout().driver()));
    }
  }

  private Optional<Rollout> takeOver(RolloutStore.Stored expected, Rollout next) {
    return store
        .update(expected, next.withDriver(routerName))
        .map(stored -> {
          startDriver(stored, RolloutPlan.parse(store.getSpec(next.id()), shardCount));
          return stored.rollout();
        });
  }

  private RolloutDriver startDriver(RolloutStore.Stored stored, RolloutPlan plan) {
    String id = stored.rollout().id();
    RolloutDriver driver = new RolloutDriver(control, store, stored, plan);
    drivers.put(id, driver);
    driver.getExit().thenRun(() -> drivers.remove(id, driver));
    driver.start();
    return driver;
  }

  private static String summarize(String description) {
    String line = description.strip().replaceAll("\\s+", " ");
    return line.length() <= SUMMARY_LENGTH ? line : line.substring(0, SUMMARY_LENGTH) + "...";
  }
}
