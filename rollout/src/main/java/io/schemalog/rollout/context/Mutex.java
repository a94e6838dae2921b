package io.schemalog.rollout.context;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** A fair, non-reentrant lock whose waiters block in a {@link Scheduler}. */
public final class Mutex {
  private final Scheduler scheduler;
  private final AtomicReference<CompletableFuture<Void>> lastRelease =
      new AtomicReference<>(CompletableFuture.allOf());

  public Mutex(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public <T> T callExclusively(Supplier<T> action) {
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
