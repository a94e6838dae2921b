package io.schemalog.replication.member;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * When this member saw entries committed while the log's timestamps were ahead of its clock.
 * Timestamps never decrease, so they stay ahead after a wrong clock is corrected. Event loop only.
 */
final class CommitTimes {
  /** Exceeds the difference between the corrected clocks of two members. */
  private static final long TOLERANCE_MILLIS = 100;

  private static final long IDLE_INTERVAL_MILLIS = 20;
  private static final int MAX_SAMPLE_COUNT = 8192;
  private static final int MAX_PERIOD_COUNT = 64;

  private record Period(long startMillis, long endMillis) {}

  private final LongSupplier wallClockMillis;
  private final LongSupplier monotonicMillis;
  private final NavigableMap<Long, Long> commitIndexesByTime = new TreeMap<>();
  private long lastCommitIndex;
  private long nextSampleMillis = Long.MIN_VALUE;

  /** The times that the clock showed before its last step. Old periods are merged. */
  private final List<Period> formerPeriods = new ArrayList<>();

  private long periodStartMillis = Long.MAX_VALUE;

  // The bounds of the wall clock minus the monotonic clock, at the last reading.
  private long minOffsetMillis = Long.MIN_VALUE;
  private long maxOffsetMillis = Long.MAX_VALUE;

  CommitTimes(LongSupplier wallClockMillis, LongSupplier monotonicMillis) {
    this.wallClockMillis = wallClockMillis;
    this.monotonicMillis = monotonicMillis;
  }

  void addSample(long commitIndex, long lastTimestampMillis) {
    long beforeMillis = monotonicMillis.getAsLong();
    if (commitIndex == lastCommitIndex && beforeMillis < nextSampleMillis) {
      return;
    }
    lastCommitIndex = commitIndex;
    nextSampleMillis = beforeMillis + IDLE_INTERVAL_MILLIS;
    long wallMillis = readClock(beforeMillis);
    if (lastTimestampMillis > wallMillis + TOLERANCE_MILLIS
        && commitIndex > findIndexBefore(Long.MAX_VALUE)) {
      commitIndexesByTime.put(wallMillis, commitIndex);
      if (commitIndexesByTime.size() > MAX_SAMPLE_COUNT) {
        downsampleOlderHalf();
      }
    }
  }

  /** Returns an index that was committed before {@code timeMillis}, or 0. */
  long findIndexBefore(long timeMillis) {
    Map.Entry<Long, Long> sample = commitIndexesByTime.lowerEntry(timeMillis);
    return sample == null ? 0 : sample.getValue();
  }

  /** Returns whether {@code timeMillis} has passed, and the clock did not show it before a step. */
  boolean isUnambiguous(long timeMillis) {
    return timeMillis <= readClock(monotonicMillis.getAsLong()) + 1
        && formerPeriods.stream()
            .noneMatch(
                period -> period.startMillis() <= timeMillis && timeMillis <= period.endMillis());
  }

  /** Returns whether the clock stepped forward over {@code timeMillis} before its last step. */
  boolean hasSkipped(long timeMillis) {
    return formerPeriods.stream()
        .dropWhile(period -> period.startMillis() > timeMillis)
        .anyMatch(period -> period.startMillis() > timeMillis);
  }

  /**
   * Returns the wall clock after handling any step. {@code beforeMillis} is a monotonic reading.
   */
  private long readClock(long beforeMillis) {
    long wallMillis = wallClockMillis.getAsLong();
    long afterMillis = monotonicMillis.getAsLong();
    if (wallMillis - afterMillis - TOLERANCE_MILLIS > maxOffsetMillis) {
      // The clock has stepped forward, so it was the samples that had a wrong time.
      commitIndexesByTime.clear();
      endPeriod(afterMillis + maxOffsetMillis);
    } else if (wallMillis - beforeMillis + TOLERANCE_MILLIS < minOffsetMillis) {
      endPeriod(afterMillis + maxOffsetMillis);
    }
    if (!commitIndexesByTime.isEmpty()) {
      commitIndexesByTime.tailMap(wallMillis, false).clear();
    }
    periodStartMillis = Math.min(periodStartMillis, wallMillis);
    minOffsetMillis = wallMillis - afterMillis;
    maxOffsetMillis = wallMillis - beforeMillis;
    return wallMillis;
  }

  private void endPeriod(long endMillis) {
    formerPeriods.add(new Period(periodStartMillis, endMillis));
    periodStartMillis = Long.MAX_VALUE;
    if (formerPeriods.size() > MAX_PERIOD_COUNT) {
      Period first = formerPeriods.removeFirst();
      Period second = formerPeriods.getFirst();
      formerPeriods.set(
          0,
          new Period(
              Math.min(first.startMillis(), second.startMillis()),
              Math.max(first.endMillis(), second.endMillis())));
    }
  }

  /** Keeps evenly spaced samples. A missing one makes a reader start earlier, never later. */
  private void downsampleOlderHalf() {
    long intervalMillis =
        Math.ceilDiv(
            commitIndexesByTime.lastKey() - commitIndexesByTime.firstKey(), MAX_SAMPLE_COUNT / 4);
    // With powers of two, each bucket consists of whole earlier ones.
    long bucketMillis = Long.highestOneBit(2 * intervalMillis - 1);
    Iterator<Long> times = commitIndexesByTime.keySet().iterator();
    long retainedMillis = times.next();
    for (int count = 0; count < MAX_SAMPLE_COUNT / 2; count++) {
      long timeMillis = times.next();
      if (timeMillis / bucketMillis == retainedMillis / bucketMillis) {
        times.remove();
      } else {
        retainedMillis = timeMillis;
      }
    }
  }
}
