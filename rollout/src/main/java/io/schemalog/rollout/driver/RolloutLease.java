package io.schemalog.rollout.driver;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.rollout.audit.MysqlBaseline;
import io.schemalog.rollout.context.Mutex;
import io.schemalog.rollout.context.Scheduler;
import io.schemalog.rollout.context.SupersededException;
import io.schemalog.rollout.harm.TrafficPlot;
import io.schemalog.rollout.script.RolloutCheck;
import io.schemalog.rollout.store.RolloutStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A driver's hold on a rollout in one epoch. Writing the state renews the lease. The lease gives
 * liveness only: safety comes from the compare-and-set here and the epoch fence on each shard.
 */
final class RolloutLease {
  static final Duration RENEWAL_INTERVAL = Duration.ofMillis(500);
  static final Duration EXPIRY = Duration.ofSeconds(4);

  private final Scheduler scheduler;
  private final RolloutStore store;
  private final AtomicReference<Rollout> rollout;
  private final Mutex writeLock;
  private final CompletableFuture<Void> release = new CompletableFuture<>();
  private volatile RolloutStore.Stored stored;
  private final AtomicReference<@Nullable TrafficPlot> unstoredPlot = new AtomicReference<>();

  RolloutLease(Scheduler scheduler, RolloutStore store, RolloutStore.Stored stored) {
    this.scheduler = scheduler;
    this.writeLock = new Mutex(scheduler);
    this.store = store;
    this.stored = stored;
    this.rollout = new AtomicReference<>(stored.rollout());
  }

  Rollout getRollout() {
    return requireNonNull(rollout.get());
  }

  /** Returns the state as this driver last stored it. */
  Rollout getStoredRollout() {
    return stored.rollout();
  }

  /** Changes the state atomically; the next write stores it. */
  void updateRollout(UnaryOperator<Rollout> change) {
    rollout.updateAndGet(current -> change.apply(requireNonNull(current)));
  }

  /** The next write stores it. */
  void setTrafficPlot(TrafficPlot plot) {
    unstoredPlot.set(plot);
  }

  void setProgress(ShardProgress progress) {
    updateRollout(current -> current.withProgress(progress));
  }

  /** Has no effect if the rollout does not change {@code shard}. */
  void updateProgress(int shard, UnaryOperator<ShardProgress> change) {
    updateRollout(current ->
        current.shards().stream()
            .filter(progress -> progress.shard() == shard)
            .findFirst()
            .map(progress -> current.withProgress(change.apply(progress)))
            .orElse(current));
  }

  /** Stores the status RUNNING together with the results of {@code check}. */
  void start(RolloutCheck check, MysqlBaseline baseline) {
    writeLock.callExclusively(() -> {
      stored =
          store
              .start(stored, getRollout().withStatus(RolloutStatus.RUNNING, null), check, baseline)
              .orElseThrow(this::createSupersededError);
      rollout.set(stored.rollout());
      return stored;
    });
  }

  /** Gives the lease up, which ends every {@link #sleep}. */
  void release() {
    release.complete(null);
  }

  /** Sleeps, and throws {@link SupersededException} as soon as the lease is released. */
  void sleep(Duration duration) {
    if (scheduler.awaitCompletion(release, duration)) {
      throw createSupersededError();
    }
  }

  private SupersededException createSupersededError() {
    return new SupersededException(getRollout().id());
  }

  void setStatus(RolloutStatus status, @Nullable SqlException error) {
    updateRollout(current -> current.withStatus(status, error));
    renew();
  }

  /** Stores the state, or throws {@link SupersededException} if a later epoch has begun. */
  void renew() {
    writeLock.callExclusively(() -> {
      if (stored.rollout().status().needsDriver()) {
        TrafficPlot plot = unstoredPlot.getAndSet(null);
        stored =
            (plot == null
                    ? store.update(stored, getRollout())
                    : store.updatePlot(stored, getRollout(), plot))
                .orElseThrow(this::createSupersededError);
      }
      return stored;
    });
  }
}
