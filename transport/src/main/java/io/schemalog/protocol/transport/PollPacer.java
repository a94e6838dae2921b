package io.schemalog.protocol.transport;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a minimum interval between an event loop's polls, so that the events of that interval share
 * one wake-up, and their senders wake no thread. Owned by the event loop. See journal/cold-path.md.
 */
final class PollPacer implements SelectStrategy {
  /** Linux extends each sleep by up to this much. */
  private static final long TIMER_SLACK_NANOS = 50_000;

  private long intervalNanos;
  private long pollNanos;

  void setIntervalNanos(long newIntervalNanos) {
    intervalNanos = newIntervalNanos;
  }

  @Override
  public int calculateStrategy(IntSupplier nonBlockingPoll, boolean hasTasks) throws Exception {
    if (hasTasks) {
      return nonBlockingPoll.get();
    } else if (intervalNanos == 0) {
      return SELECT;
    }
    long nowNanos = System.nanoTime();
    long sleepNanos = intervalNanos - TIMER_SLACK_NANOS - (nowNanos - pollNanos);
    if (sleepNanos > 0 && sleepNanos <= intervalNanos) {
      LockSupport.parkNanos(sleepNanos);
      nowNanos = System.nanoTime();
    }
    pollNanos = nowNanos;
    return SELECT;
  }
}
