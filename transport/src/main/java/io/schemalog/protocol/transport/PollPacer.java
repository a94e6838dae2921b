package io.schemalog.protocol.transport;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets an event loop poll once in each interval, so that the events of that interval share one
 * wake-up and their packets, and their senders wake no thread. Owned by the event loop. See
 * journal/cold-path.md and journal/polling-under-load.md.
 */
final class PollPacer implements SelectStrategy {
  private long intervalNanos;
  private volatile long loadIntervalNanos;
  private long pollNanos;

  void setIntervalNanos(long newIntervalNanos) {
    intervalNanos = newIntervalNanos;
  }

  /** Sets a second interval; the longer one applies. Thread-safe. */
  void setLoadIntervalNanos(long newIntervalNanos) {
    loadIntervalNanos = newIntervalNanos;
  }

  @Override
  public int calculateStrategy(IntSupplier nonBlockingPoll, boolean hasTasks) throws Exception {
    long loadNanos = loadIntervalNanos;
    if (loadNanos > intervalNanos) {
      return pollAfterInterval(loadNanos, nonBlockingPoll, hasTasks);
    } else if (hasTasks) {
      return nonBlockingPoll.get();
    } else if (intervalNanos == 0) {
      return SELECT;
    }
    long nowNanos = System.nanoTime();
    // Loops with equal intervals wake together, and so wake a thread that they feed only once.
    if (Math.floorDiv(nowNanos, intervalNanos) == Math.floorDiv(pollNanos, intervalNanos)) {
      LockSupport.parkNanos(intervalNanos - Math.floorMod(nowNanos, intervalNanos));
      nowNanos = System.nanoTime();
    }
    pollNanos = nowNanos;
    return SELECT;
  }

  /**
   * Keeps no common phase, which would make every hop of a request take a whole interval. A busy
   * loop nearly always has tasks, so they cause no poll.
   */
  private int pollAfterInterval(long loadNanos, IntSupplier nonBlockingPoll, boolean hasTasks)
      throws Exception {
    long nowNanos = System.nanoTime();
    long elapsedNanos = nowNanos - pollNanos;
    if (elapsedNanos >= 0 && elapsedNanos < loadNanos) {
      if (hasTasks) {
        return 0;
      }
      LockSupport.parkNanos(loadNanos - elapsedNanos);
      nowNanos = System.nanoTime();
    }
    pollNanos = nowNanos;
    int readyCount = nonBlockingPoll.get();
    return readyCount > 0 || hasTasks ? readyCount : SELECT;
  }
}
