package io.schemalog.protocol.transport;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets an event loop poll once in each interval, so that the events of that interval share one
 * wake-up, and their senders wake no thread. Owned by the event loop. See journal/cold-path.md.
 */
final class PollPacer implements SelectStrategy {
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
    // Loops with equal intervals wake together, and so wake a thread that they feed only once.
    if (Math.floorDiv(nowNanos, intervalNanos) == Math.floorDiv(pollNanos, intervalNanos)) {
      LockSupport.parkNanos(intervalNanos - Math.floorMod(nowNanos, intervalNanos));
      nowNanos = System.nanoTime();
    }
    pollNanos = nowNanos;
    return SELECT;
  }
}
