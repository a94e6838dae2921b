package io.schemalog.rollout;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** A fair, non-reentrant lock whose waiters block in a {@link Scheduler}. */
final class Mutex {
  private final Scheduler scheduler;
  private final AtomicReference<CompletableFuture<Void>> lastRelease =
      new AtomicReference<>(CompletableFuture.allOf());

  Mutex(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  <T> T callExclusively(Supplier<T> action) {
    CompletableFuture<Void> release = new CompletableFuture<>();
    CompletableFuture<Void> previousRelease = requireNonNull(lastRelease.getAndSet(release));
    try {
      scheduler.await(previousRelease);
      return action.get();
    } finally {
      previousRelease.thenRun(() -> release.complete(null));
    }
  }
}
