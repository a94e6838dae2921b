package io.schemalog.agent;

import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** Keeps a minimum interval between the starts of the tasks of a single thread. */
final class PacedExecutor implements Executor {
  private final Executor thread;
  private final LongSupplier intervalNanos;

  /** Owned by {@link #thread}. */
  private long startNanos = System.nanoTime();

  PacedExecutor(Executor thread, LongSupplier intervalNanos) {
    this.thread = thread;
    this.intervalNanos = intervalNanos;
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(() -> {
      long dueNanos = startNanos + intervalNanos.getAsLong();
      while ((startNanos = System.nanoTime()) - dueNanos < 0) {
        LockSupport.parkNanos(dueNanos - startNanos);
      }
      task.run();
    });
  }
}
