package io.schemalog.rollout.context;

import io.schemalog.protocol.rpc.Futures;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * The clock and the threads of the rollout code, which blocks only here and in {@link
 * LeaderCaller}. Tests substitute both to run it deterministically. Thread-safe.
 */
public interface Scheduler {
  /** Returns the monotonic time. */
  long nanoTime();

  Instant now();

  void startThread(String name, Runnable task);

  /** Returns whether {@code future} completes, normally or not, within {@code timeout}. */
  boolean awaitCompletion(CompletableFuture<?> future, Duration timeout);

  default void sleep(Duration duration) {
    awaitCompletion(new CompletableFuture<Void>(), duration);
  }

  /** Returns the result of {@code future}, or throws its exception. */
  default <T> T await(CompletableFuture<T> future) {
    while (!future.isDone()) {
      awaitCompletion(future, Duration.ofDays(1));
    }
    return Futures.await(future);
  }

  /**
   * Runs {@code action} for the inputs in order. A failure skips those not begun, and is thrown.
   */
  default <T> void forEachConcurrently(
      Collection<T> inputs, int maxConcurrency, Consumer<T> action) {
    Queue<T> remaining = new ConcurrentLinkedQueue<>(inputs);
    List<CompletableFuture<Void>> workers = new ArrayList<>();
    for (int count = Math.min(maxConcurrency, inputs.size()); count > 0; count--) {
      workers.add(
          CompletableFuture.runAsync(
              () -> {
                try {
                  for (T input = remaining.poll(); input != null; input = remaining.poll()) {
                    action.accept(input);
                  }
                } finally {
                  remaining.clear();
                }
              },
              task -> startThread("rollout-worker", task)));
    }
    await(CompletableFuture.allOf(workers.toArray(CompletableFuture<?>[]::new)));
  }
}
