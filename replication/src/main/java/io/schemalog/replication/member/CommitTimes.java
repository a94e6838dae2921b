package io.schemalog.replication.member;

import java.util.Iterator;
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

  private final LongSupplier wallClockMillis;
  private final LongSupplier monotonicMillis;
  private final NavigableMap<Long, Long> commitIndexesByTime = new TreeMap<>();
  private long lastCommitIndex;
  private long nextSampleMillis = Long.MIN_VALUE;

  /** An upper bound of the wall clock minus the monotonic clock, at the last sample. */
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
    long wallMillis = wallClockMillis.getAsLong();
    if (!commitIndexesByTime.isEmpty()) {
      if (wallMillis - monotonicMillis.getAsLong() - TOLERANCE_MILLIS > maxOffsetMillis) {
        // The clock has stepped forward, so it was the samples that had a wrong time.
        commitIndexesByTime.clear();
      }
      commitIndexesByTime.tailMap(wallMillis, false).clear();
    }
    maxOffsetMillis = wallMillis - beforeMillis;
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
