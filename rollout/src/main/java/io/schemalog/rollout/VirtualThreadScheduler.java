package io.schemalog.rollout;

import io.schemalog.protocol.rpc.Futures;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/** The system's clocks, and a virtual thread for each task. */
final class VirtualThreadScheduler implements Scheduler {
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
