package io.schemalog.agent.leader;

import io.schemalog.agent.log.ClockInterval;
import org.jspecify.annotations.Nullable;

/** A wall clock's time, and this process's monotonic clock at the same moment. */
public record ClockReading(long wallMillis, long monotonicMillis) {
  /** Smaller errors are those of synchronized clocks, and limit the precision of lookups. */
  public static final long MAX_ERROR_MILLIS = 1000;

  /** A reading that took longer, as across a pause of the process, must be discarded. */
  public static final long MAX_DURATION_MILLIS = 250;

  public static long readMonotonicMillis() {
    return Math.floorDiv(System.nanoTime(), 1_000_000);
  }

  /** Returns the times that the clock may have skipped or repeated since {@code previous}. */
  public @Nullable ClockInterval findStepSince(ClockReading previous) {
    long elapsedMillis = monotonicMillis - previous.monotonicMillis;
    long expectedMillis = previous.wallMillis + elapsedMillis;
    if (Math.abs(wallMillis - expectedMillis) <= MAX_ERROR_MILLIS) {
      return null;
    }
    return wallMillis > expectedMillis
        ? new ClockInterval(previous.wallMillis, wallMillis)
        : new ClockInterval(wallMillis - elapsedMillis, expectedMillis);
  }

  /** Returns the times that the clock will repeat, if it is behind {@code latestMillis}. */
  public @Nullable ClockInterval findLagBehind(long latestMillis) {
    return wallMillis + MAX_ERROR_MILLIS < latestMillis
        ? new ClockInterval(wallMillis, latestMillis)
        : null;
  }
}
