package io.schemalog.router.rollout;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.ShardProgress;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A driver's hold on a rollout in one epoch. Writing the state renews the lease. The lease gives
 * liveness only: safety comes from the compare-and-set here and the epoch fence on each shard.
 */
final class RolloutLease {
  static final Duration RENEWAL_INTERVAL = Duration.ofMillis(500);
  static final Duration EXPIRY = Duration.ofSeconds(4);

  private final RolloutStore store;
  private final AtomicReference<Rollout> rollout;
  private final ReentrantLock writeLock = new ReentrantLock();
  private RolloutStore.Stored stored;

  RolloutLease(RolloutStore store, RolloutStore.Stored stored) {
    this.store = store;
    this.stored = stored;
    this.rollout = new AtomicReference<>(stored.rollout());
  }

  Rollout getRollout() {
    return requireNonNull(rollout.get());
  }

  /** Notes a shard's progress, which the next write stores. */
  void setProgress(ShardProgress progress) {
    rollout.updateAndGet(current -> requireNonNull(current).withProgress(progress));
  }

  void setStatus(RolloutStatus status, @Nullable SqlException error) {
    rollout.updateAndGet(current -> requireNonNull(current).withStatus(status, error));
    renew();
  }

  /** Stores the state, or throws {@link SupersededException} if a later epoch has begun. */
  void renew() {
    writeLock.lock();
    try {
      if (stored.rollout().status().needsDriver()) {
        stored =
            store
                .update(stored, getRollout())
                .orElseThrow(() -> new SupersededException(getRollout().id()));
      }
    } finally {
      writeLock.unlock();
    }
  }
}
