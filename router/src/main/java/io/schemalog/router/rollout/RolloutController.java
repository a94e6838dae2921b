package io.schemalog.router.rollout;

import static java.util.Objects.requireNonNull;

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
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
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
  private final AtomicLong createdCount = new AtomicLong();

  RolloutController(ControlClient control, RolloutStore store, NodeName router, int shardCount) {
    this.control = control;
    this.store = store;
    this.routerName = router.toString();
    this.shardCount = shardCount;
  }

  /**
   * Queues a rollout, and returns once it has passed its check or has to wait for its turn.
   *
   * @param requestId if it has already created a rollout, that one is returned
   * @throws SqlException if it is rejected, which leaves nothing behind
   */
  RouterResponse.Rollouts submit(
      RolloutPlan plan, String description, @Nullable String revertedId, @Nullable Long requestId) {
    RolloutStore.Creation creation = createRollout(plan, description, revertedId, requestId);
    if (!creation.isRepeated()) {
      return admit(startDriver(creation.stored(), plan));
    }
    Rollout existing = creation.stored().rollout();
    if (existing.status() == RolloutStatus.REJECTED) {
      throw requireNonNull(existing.error());
    }
    return new RouterResponse.Rollouts(
        List.of(existing),
        List.of(
            "an earlier attempt created rollout %s, which is %s"
                .formatted(existing.id(), existing.status().getLabel())));
  }

  /** Like {@link #submit}, but returns the state in which the rollout ends or fails. */
  Rollout run(RolloutPlan plan, String description) {
    RolloutDriver driver = startDriver(createRollout(plan, description, null, null).stored(), plan);
    String id = admit(driver).rollouts().getFirst().id();
    Rollout last = Futures.await(driver.getExit());
    return last.status().isFinal()
        ? last
        : waitUntil(id, status -> status.isFinal() || status == RolloutStatus.FAILED);
  }

  private RolloutStore.Creation createRollout(
      RolloutPlan plan, String description, @Nullable String revertedId, @Nullable Long requestId) {
    List<ShardProgress> shards =
        plan.scriptsByShard().keySet().stream()
            .map(shard -> new ShardProgress(shard, ShardProgress.State.QUEUED, 0, null, null))
            .toList();
    RolloutStore.Creation creation =
        store.create(
            id ->
                new Rollout(
                    id,
                    summarize(description),
                    RolloutStatus.QUEUED,
                    false,
                    routerName,
                    1,
                    shards,
                    null),
            plan.spec(),
            revertedId,
            requestId);
    if (createdCount.getAndIncrement() % CLEANUP_PERIOD == 0) {
      Thread.ofVirtual().start(store::deleteOldRollouts);
    }
    return creation;
  }

  private RouterResponse.Rollouts admit(RolloutDriver driver) {
    Rollout created = driver.getInitialState();
    try {
      return new RouterResponse.Rollouts(List.of(created), Futures.await(driver.getAdmission()));
    } catch (SqlException e) {
      store.delete(created.id());
      throw e;
    }
  }

  /**
   * Begins a new epoch of rollout {@code id} on this router, which supersedes its current driver.
   *
   * @param transition gives the next status from the current state; the same one changes nothing
   */
  Rollout changeStatus(String id, Function<Rollout, RolloutStatus> transition) {
    RolloutPlan plan = loadPlan(id);
    while (true) {
      RolloutStore.Stored stored = store.get(id);
      Rollout rollout = stored.rollout();
      RolloutStatus status = transition.apply(rollout);
      if (status == rollout.status()) {
        return rollout;
      }
      Optional<Rollout> updated = takeOver(stored, rollout.withStatus(status, null), plan);
      if (updated.isPresent()) {
        return updated.get();
      }
    }
  }

  /** Waits until the stored state of rollout {@code id} satisfies {@code condition}. */
  Rollout waitUntil(String id, Predicate<RolloutStatus> condition) {
    while (true) {
      RolloutDriver driver = drivers.get(id);
      Rollout rollout = store.get(id).rollout();
      if (condition.test(rollout.status())) {
        return rollout;
      }
      if (driver == null) {
        Futures.sleep(POLL_INTERVAL);
      } else {
        Futures.awaitCompletion(driver.getExit(), POLL_INTERVAL);
      }
    }
  }

  /** Takes over every rollout whose state stops changing. Runs until the thread is interrupted. */
  void watchLeases() {
    Map<String, Observation> observations = new HashMap<>();
    while (true) {
      Futures.sleep(WATCH_INTERVAL);
      try {
        List<String> activeIds =
            store.listQueue().stream().map(RolloutStore.QueueEntry::id).toList();
        observations.keySet().retainAll(activeIds);
        activeIds.forEach(id -> checkLease(id, observations));
      } catch (UncheckedIOException | HandshakeException | RolloutException | SqlException e) {
        LOG.warn("cannot read the rollouts in shard 0: {}", e.getMessage());
      }
    }
  }

  private void checkLease(String id, Map<String, Observation> observations) {
    RolloutStore.Stored stored = store.find(id).orElse(null);
    if (stored == null) {
      return;
    }
    Observation last = observations.get(id);
    if (last == null || last.version() != stored.version()) {
      observations.put(id, new Observation(stored.version(), System.nanoTime()));
    } else if (stored.rollout().status().needsDriver()
        && System.nanoTime() - last.nanoTime() > RolloutLease.EXPIRY.toNanos()) {
      takeOver(stored, stored.rollout(), loadPlan(id))
          .ifPresent(_ -> LOG.info("took over rollout {} from {}", id, stored.rollout().driver()));
    }
  }

  /** Precedes a takeover, since parsing a long script could outlast the new lease. */
  private RolloutPlan loadPlan(String id) {
    return RolloutPlan.parse(store.getSpec(id), shardCount);
  }

  private Optional<Rollout> takeOver(RolloutStore.Stored expected, Rollout next, RolloutPlan plan) {
    return store
        .update(expected, next.withDriver(routerName))
        .map(stored -> {
          startDriver(stored, plan);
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
