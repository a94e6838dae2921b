package io.schemalog.router.routing;

import java.time.Duration;

/**
 * Chooses the minimum time between a query loop's polls: a tenth of its calls' mean latency, if
 * enough events then share each wake-up. A call waits for two polls, half an interval each on
 * average. Owned by the loop. See journal/separate-machines-0.4.0.md.
 */
final class PollInterval {
  static final Duration DEFAULT_MAXIMUM = Duration.ofMillis(1);

  private static final double FRACTION_OF_LATENCY = 0.1;

  /** A shorter sleep is mostly the kernel's timer slack. */
  private static final long MIN_NANOS = 100_000;

  /** The client's request and the server's response. */
  private static final int EVENTS_PER_CALL = 2;

  /** With fewer, a loop has CPU time to spare, and the wait only adds latency. */
  private static final double MIN_EVENTS_PER_INTERVAL = 8;

  private static final double SAMPLE_WEIGHT = 0.125;

  private final long maxNanos;
  private long sampleNanos;
  private int startedCallCount;
  private double callsPerNano;
  private double meanOpenCallCount;

  PollInterval(Duration maximum, long nowNanos) {
    this.maxNanos = maximum.toNanos();
    this.sampleNanos = nowNanos;
  }

  void recordCall() {
    startedCallCount++;
  }

  /**
   * Takes a sample, and returns the interval in nanoseconds, or 0 for none.
   *
   * @param openCallCount the unfinished calls among those recorded since the previous sample. Older
   *     ones wait for a lock or a failover, which says nothing about the other calls' latency.
   */
  long update(long nowNanos, int openCallCount) {
    double rate = (double) startedCallCount / Math.max(1, nowNanos - sampleNanos);
    callsPerNano += SAMPLE_WEIGHT * (rate - callsPerNano);
    meanOpenCallCount += SAMPLE_WEIGHT * (openCallCount - meanOpenCallCount);
    sampleNanos = nowNanos;
    startedCallCount = 0;
    // Little's law gives the mean latency without timing each call.
    long nanos =
        Math.min(maxNanos, (long) (FRACTION_OF_LATENCY * meanOpenCallCount / callsPerNano));
    return nanos >= MIN_NANOS && EVENTS_PER_CALL * callsPerNano * nanos >= MIN_EVENTS_PER_INTERVAL
        ? nanos
        : 0;
  }
}
