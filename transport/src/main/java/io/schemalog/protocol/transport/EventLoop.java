package io.schemalog.protocol.transport;

import java.time.Duration;
import java.util.concurrent.Executor;

/** One thread with its timers and connections. Simulators implement it to run the same code. */
public interface EventLoop extends Executor, Connector {
  /** A scheduled task. */
  interface Timer {
    void cancel();
  }

  /** Runs {@code task} on the loop. Other threads may call only this and {@link #schedule}. */
  @Override
  void execute(Runnable task);

  /** Runs {@code task} once the events that are ready now have been handled; for batching. */
  default void executeAfterIteration(Runnable task) {
    execute(task);
  }

  Timer schedule(Duration delay, Runnable task);

  /**
   * Lets the loop delay events by up to {@code intervalNanos}, so that several share a wake-up. It
   * is 0 at first.
   */
  default void setPollIntervalNanos(long intervalNanos) {}

  /** Begins an entry point of state that this loop owns. It checks only with assertions enabled. */
  default void assertInLoop() {}

  /** Returns a monotonic time, for timeouts only. */
  long nanoTime();

  /**
   * Returns the time by which a server tells routers its clock and expires their writes. Unlike
   * {@link #nanoTime}, it goes on while the machine is suspended.
   */
  default long getDeadlineClockNanos() {
    return DeadlineClock.SYSTEM.readNanos();
  }
}
