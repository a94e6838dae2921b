package io.schemalog.rollout.context;

import io.schemalog.protocol.rpc.Futures;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** The system's clocks, and a virtual thread for each task. */
public final class VirtualThreadScheduler implements Scheduler {
  private final IntSupplier concurrencyLimit;

  public VirtualThreadScheduler() {
    this(() -> Integer.MAX_VALUE);
  }

  /** {@code concurrencyLimit} applies to each call of {@link #forEachConcurrently}. */
  public VirtualThreadScheduler(IntSupplier concurrencyLimit) {
    this.concurrencyLimit = concurrencyLimit;
  }

  @Override
  public <T> void forEachConcurrently(
      Collection<T> inputs, int maxConcurrency, Consumer<T> action) {
    Scheduler.super.forEachConcurrently(
        inputs, Math.min(maxConcurrency, concurrencyLimit.getAsInt()), action);
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public Instant now() {
    return Instant.now();
  }

  @Override
  public void startThread(String name, Runnable task) {
    Thread.ofVirtual().name(name).start(task);
  }

  @Override
  public boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
    return Futures.awaitCompletion(future, timeout);
  }
}
