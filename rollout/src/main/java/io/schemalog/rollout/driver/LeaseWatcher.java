package io.schemalog.rollout.driver;

import io.schemalog.protocol.admin.Rollout;
import io.schemalog.rollout.context.Scheduler;
import io.schemalog.rollout.script.RolloutSpec;
import io.schemalog.rollout.store.RolloutStore;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the rollouts whose state stops changing, or whose driver is cut off from a shard. Runs
 * until its thread is interrupted.
 */
final class LeaseWatcher implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(LeaseWatcher.class);
  private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);

  /** Counting reads instead of time keeps an outage of shard 0 from expiring every lease. */
  private static final long EXPIRY_READ_COUNT = RolloutLease.EXPIRY.dividedBy(WATCH_INTERVAL);

  private record Observation(RolloutStore.Stored stored, int unchangedReadCount) {}

  private final Scheduler scheduler;
  private final RolloutStore store;
  private final RolloutMetrics metrics;
  private final Predicate<Rollout> isDriverCutOff;
  private final Consumer<RolloutStore.Stored> expiryHandler;
  private final Map<String, Observation> observations = new HashMap<>();
  private final Map<String, List<String>> tablesById = new HashMap<>();

  LeaseWatcher(
      Scheduler scheduler,
      RolloutStore store,
      RolloutMetrics metrics,
      Predicate<Rollout> isDriverCutOff,
      Consumer<RolloutStore.Stored> expiryHandler) {
    this.isDriverCutOff = isDriverCutOff;
    this.scheduler = scheduler;
    this.store = store;
    this.metrics = metrics;
    this.expiryHandler = expiryHandler;
  }

  @Override
  public void run() {
    while (true) {
      scheduler.sleep(WATCH_INTERVAL);
      runLoggingFailure("the rollouts", this::checkLeases);
    }
  }

  private void checkLeases() {
    List<RolloutStore.QueueEntry> queue = store.listQueue();
    List<String> activeIds = queue.stream().map(RolloutStore.QueueEntry::id).toList();
    observations.keySet().retainAll(activeIds);
    for (String id : activeIds) {
      runLoggingFailure("rollout " + id, () -> store.find(id).ifPresent(this::checkLease));
    }
    tablesById.keySet().retainAll(activeIds);
    Map<Rollout, List<String>> unfinished = new HashMap<>();
    for (RolloutStore.QueueEntry entry : queue) {
      Observation last = observations.get(entry.id());
      if (last != null) {
        unfinished.put(
            last.stored().rollout(),
            tablesById.computeIfAbsent(entry.id(), _ -> readTables(entry)));
      }
    }
    metrics.setUnfinished(unfinished);
  }

  private List<String> readTables(RolloutStore.QueueEntry entry) {
    return entry.tables().isEmpty()
        ? store.findSpec(entry.id()).map(RolloutSpec::tables).orElse(List.of())
        : entry.tables();
  }

  private void checkLease(RolloutStore.Stored stored) {
    String id = stored.rollout().id();
    Observation last = observations.get(id);
    int unchangedReadCount =
        last != null && last.stored().version() == stored.version()
            ? last.unchangedReadCount() + 1
            : 0;
    observations.put(id, new Observation(stored, unchangedReadCount));
    if (!stored.rollout().status().needsDriver()) {
      return;
    }
    if (unchangedReadCount >= EXPIRY_READ_COUNT) {
      expiryHandler.accept(stored);
    } else if (isDriverCutOff.test(stored.rollout())) {
      // The driver has renewed its lease while the shard was asked.
      store
          .find(id)
          .filter(current -> current.rollout().equals(stored.rollout()))
          .ifPresent(expiryHandler);
    }
  }

  /** No failure may end this thread, or keep it from the other rollouts. */
  private static void runLoggingFailure(String subject, Runnable action) {
    try {
      action.run();
    } catch (UncheckedIOException e) {
      LOG.warn("cannot check {} for an expired lease: {}", subject, e.getMessage());
    } catch (RuntimeException | Error e) {
      LOG.error("cannot check {} for an expired lease", subject, e);
    }
  }
}
