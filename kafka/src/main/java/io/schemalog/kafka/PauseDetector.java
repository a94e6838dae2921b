package io.schemalog.kafka;

import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that the worker's process has been paused. Connect may then have started the task on
 * another worker, and without transactions nothing fences this one's older records. Thread-safe.
 */
final class PauseDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(PauseDetector.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(500);

  /** Below a worker's default session timeout of 10 s, less its heartbeat interval of 3 s. */
  private static final Duration MIN_PAUSE = Duration.ofSeconds(5);

  /** Time for the worker to rejoin its group and stop the tasks that it has lost. */
  private static final Duration HOLD_DURATION = Duration.ofSeconds(30);

  private Deadline nextTick = Deadline.after(MIN_PAUSE);
  private Deadline holdEnd = Deadline.after(Duration.ZERO);

  synchronized void start(EventLoop loop) {
    nextTick = Deadline.after(MIN_PAUSE);
    scheduleTick(loop);
  }

  /** Returns whether the task must hold its records back. */
  synchronized boolean mayBeReplaced() {
    recordTick();
    return !holdEnd.hasPassed();
  }

  /**
   * Keeps a task that waits for Kafka, or that an operator has paused, from looking like a pause.
   */
  private void scheduleTick(EventLoop loop) {
    loop.schedule(
        TICK_INTERVAL,
        () -> {
          recordTick();
          scheduleTick(loop);
        });
  }

  private synchronized void recordTick() {
    if (nextTick.hasPassed()) {
      LOGGER.warn(
          "The worker was paused; holding records for {} s in case another has this task",
          HOLD_DURATION.toSeconds());
      holdEnd = Deadline.after(HOLD_DURATION);
    }
    nextTick = Deadline.after(MIN_PAUSE);
  }
}
