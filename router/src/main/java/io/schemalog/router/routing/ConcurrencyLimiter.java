package io.schemalog.router.routing;

import java.time.Duration;

/**
 * Bounds the unfinished statements of one queue, but only while that queue stands: once most
 * statements have queued longer than {@link #TARGET_DELAY} for {@link #DETECTION_INTERVAL_COUNT}
 * intervals. The limit then follows the concurrency at which half of them do. Latency is measured
 * end to end, so it includes socket buffers, event loops and the log. See journal/overload.md.
 * Owned by one loop.
 */
final class ConcurrencyLimiter {
  static final Duration TARGET_DELAY = Duration.ofMillis(25);
  static final Duration INTERVAL = Duration.ofMillis(100);

  /** Longer than a pause of some hundred milliseconds takes to drain. */
  static final int DETECTION_INTERVAL_COUNT = 15;

  /** A JVM carries a fraction of its rate until it has compiled; its queue then drains. */
  static final int WARM_UP_INTERVAL_COUNT = 600;

  /** This many statements are always admitted, however slow they are. */
  static final int MIN_LIMIT = 32;

  /** A saturated queue can empty for a moment, while its clients are the ones that pause. */
  private static final int CREDIT_PER_CLEAR_INTERVAL = 3;

  private static final int RECOVERY_INTERVAL_COUNT = 10;
  private static final int UNLIMITED = Integer.MAX_VALUE;
  private static final long TARGET_NANOS = TARGET_DELAY.toNanos();
  private static final long INTERVAL_NANOS = INTERVAL.toNanos();
  private static final double DECREASE_FACTOR = 0.85;
  private static final double INCREASE_FACTOR = 1.08;

  private int limit = UNLIMITED;
  private int unfinishedCount;

  /** The latency without queueing: the lowest seen since the network last became slower. */
  private long baseLatencyNanos = Long.MAX_VALUE;

  /** Only intervals in which a statement finished count, so an outage or idleness does not. */
  private int remainingWarmUpIntervals = WARM_UP_INTERVAL_COUNT;

  private long intervalStartNanos;
  private int sampleCount;
  private int slowCount;
  private long minLatencyNanos = Long.MAX_VALUE;
  private boolean refused;
  private int congestedIntervalCount;
  private int intervalsSinceRefusal;

  /** Statements per nanosecond while the queue stood and none was refused. */
  private double saturatedThroughput;

  /** Returns whether a statement that may be shed must be. */
  boolean shouldRefuse() {
    boolean full = unfinishedCount >= limit;
    refused |= full;
    return full;
  }

  /** Returns whether the queue is long enough to be limited, or already is. */
  boolean hasBacklog() {
    return unfinishedCount >= MIN_LIMIT || limit != UNLIMITED;
  }

  void onStarted() {
    unfinishedCount++;
  }

  void onFinished(long startNanos, long nowNanos) {
    unfinishedCount--;
    long latencyNanos = nowNanos - startNanos;
    sampleCount++;
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
    slowCount += latencyNanos - baseLatencyNanos > TARGET_NANOS ? 1 : 0;
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS || elapsedNanos < 0) {
      finishInterval((double) sampleCount / elapsedNanos);
      intervalStartNanos = nowNanos;
      sampleCount = 0;
      slowCount = 0;
      minLatencyNanos = Long.MAX_VALUE;
      refused = false;
    }
  }

  /** Stops shedding, since a server has restarted or taken over: it is cold and has a backlog. */
  void restartWarmUp() {
    remainingWarmUpIntervals = WARM_UP_INTERVAL_COUNT;
    removeLimit();
  }

  private void finishInterval(double throughput) {
    boolean congested = 2 * slowCount > sampleCount;
    if (congested && unfinishedCount <= MIN_LIMIT) {
      baseLatencyNanos = minLatencyNanos;
    }
    if (remainingWarmUpIntervals > 0) {
      remainingWarmUpIntervals--;
    } else if (limit != UNLIMITED) {
      adjustLimit(congested, throughput);
    } else if (!congested || unfinishedCount <= MIN_LIMIT) {
      congestedIntervalCount = Math.max(0, congestedIntervalCount - CREDIT_PER_CLEAR_INTERVAL);
    } else {
      saturatedThroughput += (throughput - saturatedThroughput) / (congestedIntervalCount + 1);
      if (++congestedIntervalCount == DETECTION_INTERVAL_COUNT) {
        limit = unfinishedCount;
      }
    }
  }

  private void adjustLimit(boolean congested, double throughput) {
    intervalsSinceRefusal = refused || congested ? 0 : intervalsSinceRefusal + 1;
    if (intervalsSinceRefusal == RECOVERY_INTERVAL_COUNT) {
      removeLimit();
    } else if (!congested) {
      limit = refused ? (int) (limit * INCREASE_FACTOR) : limit;
    } else if (unfinishedCount <= limit) {
      if (throughput < saturatedThroughput / 2 && refused) {
        // A lower limit has cost throughput, so the latency is not that of a queue.
        baseLatencyNanos = minLatencyNanos;
        removeLimit();
      } else {
        limit = Math.max(MIN_LIMIT, (int) (limit * DECREASE_FACTOR));
      }
    }
  }

  private void removeLimit() {
    limit = UNLIMITED;
    congestedIntervalCount = 0;
    intervalsSinceRefusal = 0;
  }
}
