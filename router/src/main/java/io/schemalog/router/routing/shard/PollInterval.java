package io.schemalog.router.routing.shard;

import java.time.Duration;

/**
 * Chooses the minimum time between a query loop's polls: a tenth of its lookups' median latency, if
 * enough events then share each wake-up. Locks, scans and a slow shard do not move that median. A
 * call waits for two polls, half an interval each on average. Owned by the loop. See
 * journal/growth.md.
 */
public final class PollInterval {
  static final Duration DEFAULT_MAXIMUM = Duration.ofMillis(5);

  private static final int INTERVALS_PER_LATENCY = 10;

  /** A shorter sleep is mostly the kernel's timer slack. */
  private static final Duration MINIMUM = Duration.ofNanos(100_000);

  /** The client's request and the server's response. */
  private static final int EVENTS_PER_LOOKUP = 2;

  /** With fewer, a loop has CPU time to spare, and the wait only adds latency. */
  private static final double MIN_EVENTS_PER_INTERVAL = 8;

  private static final double SAMPLE_WEIGHT = 0.125;

  private final AdaptiveTimeout medianLatency;
  private long sampleNanos;
  private int lookupCount;
  private double lookupsPerNano;
  private double intervalNanos;

  public PollInterval(Duration maximum, long nowNanos) {
    this.medianLatency =
        new AdaptiveTimeout(
            maximum.isZero() ? maximum : MINIMUM, maximum.multipliedBy(INTERVALS_PER_LATENCY), 0.5);
    this.sampleNanos = nowNanos;
  }

  void recordLookup(long latencyNanos) {
    lookupCount++;
    medianLatency.recordLatency(latencyNanos);
  }

  /** Takes a sample, and returns the interval in nanoseconds, or 0 for none. */
  public long update(long nowNanos) {
    double rate = (double) lookupCount / Math.max(1, nowNanos - sampleNanos);
    lookupsPerNano += SAMPLE_WEIGHT * (rate - lookupsPerNano);
    intervalNanos +=
        SAMPLE_WEIGHT * ((double) medianLatency.getNanos() / INTERVALS_PER_LATENCY - intervalNanos);
    sampleNanos = nowNanos;
    lookupCount = 0;
    return intervalNanos >= MINIMUM.toNanos()
            && EVENTS_PER_LOOKUP * lookupsPerNano * intervalNanos >= MIN_EVENTS_PER_INTERVAL
        ? (long) intervalNanos
        : 0;
  }
}
