package io.schemalog.agent.leader;

import io.schemalog.agent.log.ClockInterval;
import io.schemalog.agent.state.ClockIntervals;
import io.schemalog.agent.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares the shard's clock with the monotonic clock and with the log during one term, and reports
 * the times that it skips or repeats. Owned by the event loop.
 */
public final class ClockMonitor {
  private final ShardState state;
  private final LongSupplier shardClockMillis;
  private final LongSupplier monotonicMillis;
  private final Consumer<ClockInterval> listener;
  private final List<ClockInterval> unappliedIntervals = new ArrayList<>();
  private ClockReading lastReading;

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
    lastReading = readClocks(shardClockMillis, monotonicMillis);
  }

  /** Reads the clocks, and returns all times that identify no position. */
  public ClockIntervals checkClock() {
    ClockReading previous = lastReading;
    lastReading = readClocks(shardClockMillis, monotonicMillis);
    addInterval(lastReading.findStepSince(previous));
    addInterval(lastReading.findLagBehind(state.getLatestTimeMillis()));
    return getIntervals();
  }

  private void addInterval(@Nullable ClockInterval interval) {
    if (interval != null && !getIntervals().contains(interval)) {
      // A step back may undo a forward one that happened while the shard had no leader.
      ClockInterval extended =
          new ClockInterval(
              state.getTerms().findLastObservedMillis(interval.firstMillis()),
              interval.lastMillis());
      unappliedIntervals.add(extended);
      listener.accept(extended);
    }
  }

  private ClockIntervals getIntervals() {
    ClockIntervals intervals = state.getClockIntervals();
    unappliedIntervals.removeIf(intervals::contains);
    for (ClockInterval interval : unappliedIntervals) {
      intervals = intervals.add(interval);
    }
    return intervals;
  }

  private static ClockReading readClocks(
      LongSupplier shardClockMillis, LongSupplier monotonicMillis) {
    while (true) {
      long beforeMillis = monotonicMillis.getAsLong();
      long shardMillis = shardClockMillis.getAsLong();
      if (monotonicMillis.getAsLong() - beforeMillis <= ClockReading.MAX_DURATION_MILLIS) {
        return new ClockReading(shardMillis, beforeMillis);
      }
    }
  }
}
