package io.schemalog.router.routing.shard;

import java.time.Duration;

/**
 * Admits the best-effort requests of one link. The others use the connection, which has the
 * kernel's congestion control and is never sent a request twice.
 */
public final class DatagramWindow {
  public static final int MAX_IN_FLIGHT_COUNT = 32;

  /** Repeating every request would double the load of a server that is merely slow. */
  public static final Duration BACKOFF = Duration.ofSeconds(1);

  private static final int SUSPICIOUS_LOSS_COUNT = 3;

  private int inFlightCount;
  private int consecutiveLossCount;
  private boolean closed;
  private long reopenNanos;

  boolean tryAcquire(long nowNanos) {
    closed = closed && nowNanos - reopenNanos < 0;
    if (closed || inFlightCount == MAX_IN_FLIGHT_COUNT) {
      return false;
    }
    inFlightCount++;
    return true;
  }

  /** Returns whether so many requests in a row were unanswered that the path may be blocked. */
  boolean release(boolean answered) {
    inFlightCount--;
    consecutiveLossCount = answered ? 0 : consecutiveLossCount + 1;
    return consecutiveLossCount >= SUSPICIOUS_LOSS_COUNT;
  }

  void backOff(long nowNanos) {
    closed = true;
    reopenNanos = nowNanos + BACKOFF.toNanos();
  }
}
