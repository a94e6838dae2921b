package io.schemalog.router.routing.shard;

import java.time.Duration;

/**
 * Converts the router's times to a server's monotonic clock. A reading was taken before it arrived,
 * so a converted time is never late, however long any message takes.
 */
final class ServerClock {
  /** A server refuses a write with this deadline, and its refusal is a new reading. */
  private static final long EXPIRED = Long.MIN_VALUE;

  /** The server's clock is assumed to be slower by at most one part in this many. */
  private static final int DRIFT_DIVISOR = 1000;

  private static final long REQUEST_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(100).toNanos();

  private boolean hasReading;
  private long readingNanos;
  private long receivedNanos;
  private long nextRequestNanos;

  ServerClock(long nowNanos) {
    nextRequestNanos = nowNanos;
  }

  void recordReading(long serverNanos, long nowNanos) {
    hasReading = true;
    readingNanos = serverNanos;
    receivedNanos = nowNanos;
  }

  /** Returns whether the caller is to request a reading now. */
  boolean tryStartRequest(long nowNanos) {
    if (nowNanos - nextRequestNanos < 0) {
      return false;
    }
    nextRequestNanos = nowNanos + REQUEST_INTERVAL_NANOS;
    return true;
  }

  /** Returns a reading that the server's clock will have reached at {@code routerNanos}. */
  long convertTime(long routerNanos, long nowNanos) {
    if (!hasReading || nowNanos - receivedNanos > MAX_AGE_NANOS) {
      return EXPIRED;
    }
    long elapsedNanos = routerNanos - receivedNanos;
    return readingNanos + elapsedNanos - elapsedNanos / DRIFT_DIVISOR;
  }
}
