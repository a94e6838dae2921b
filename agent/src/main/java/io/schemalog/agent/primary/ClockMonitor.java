package io.schemalog.agent.primary;

import io.schemalog.agent.log.ClockInterval;
import io.schemalog.agent.state.ClockIntervals;
import io.schemalog.agent.state.ShardState;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Compares the shard's clock with the monotonic clock and with the log during one term, and reports
 * the times that it skips or repeats. Owned by the event loop.
 */
public final class ClockMonitor {
  /** Smaller errors are those of synchronized clocks, and limit the precision of lookups. */
  static final long MAX_ERROR_MILLIS = 1000;

  /** A longer reading was interrupted, as by a pause of the process, and is repeated. */
  private static final long MAX_READING_MILLIS = 50;

  private record Reading(long shardMillis, long monotonicMillis) {}

  private final ShardState state;
  private final LongSupplier shardClockMillis;
  private final LongSupplier monotonicMillis;
  private final Consumer<ClockInterval> listener;
  private Reading lastReading;

  /** Includes the reported intervals that are not applied yet. */
  private ClockIntervals intervals;

  /** {@code listener} must log each interval that it gets. */
  public ClockMonitor(
      ShardState state,
      LongSupplier shardClockMillis,
      LongSupplier monotonicMillis,
      Consumer<ClockInterval> listener) {
    this.state = state;
    this.shardClockMillis = shardClockMillis;
    this.monotonicMillis = monotonicMillis;
    this.listener = listener;
    intervals = state.getClockIntervals();
    lastReading = readClocks(shardClockMillis, monotonicMillis);
  }

  /** Reads the clocks, and returns all times that identify no position. */
  public ClockIntervals checkClock() {
    Reading previous = lastReading;
    lastReading = readClocks(shardClockMillis, monotonicMillis);
    long nowMillis = lastReading.shardMillis();
    long elapsedMillis = lastReading.monotonicMillis() - previous.monotonicMillis();
    long expectedMillis = previous.shardMillis() + elapsedMillis;
    if (nowMillis > expectedMillis + MAX_ERROR_MILLIS) {
      addInterval(new ClockInterval(previous.shardMillis(), nowMillis));
    } else if (nowMillis < expectedMillis - MAX_ERROR_MILLIS) {
      addRepeatedTimes(nowMillis - elapsedMillis, expectedMillis);
    }
    long logMillis = state.getLatestTimeMillis();
    if (nowMillis < logMillis - MAX_ERROR_MILLIS
        && !intervals.contains(new ClockInterval(nowMillis, logMillis))) {
      addRepeatedTimes(nowMillis, logMillis);
    }
    return intervals;
  }

  /** The step may undo a forward one that happened while the shard had no leader. */
  private void addRepeatedTimes(long firstMillis, long lastMillis) {
    addInterval(
        new ClockInterval(state.getTerms().findLastObservedMillis(firstMillis), lastMillis));
  }

  private void addInterval(ClockInterval interval) {
    if (!intervals.contains(interval)) {
      intervals = intervals.add(interval);
      listener.accept(interval);
    }
  }

  private static Reading readClocks(LongSupplier shardClockMillis, LongSupplier monotonicMillis) {
    while (true) {
      long beforeMillis = monotonicMillis.getAsLong();
      long shardMillis = shardClockMillis.getAsLong();
      if (monotonicMillis.getAsLong() - beforeMillis <= MAX_READING_MILLIS) {
        return new Reading(shardMillis, beforeMillis);
      }
    }
  }
}
