package io.schemalog.protocol.transport;

import java.time.Duration;

/** The delays between attempts to reconnect, which double up to a limit. Confined to one thread. */
public final class Backoff {
  private final long minMillis;
  private final long maxMillis;
  private long nextMillis;

  public Backoff(Duration min, Duration max) {
    minMillis = min.toMillis();
    maxMillis = max.toMillis();
    nextMillis = minMillis;
  }

  /** Returns the delay after a failed attempt, and doubles the next one. */
  public Duration nextDelay() {
    Duration delay = Duration.ofMillis(nextMillis);
    nextMillis = Math.min(2 * nextMillis, maxMillis);
    return delay;
  }

  public void reset() {
    nextMillis = minMillis;
  }
}
