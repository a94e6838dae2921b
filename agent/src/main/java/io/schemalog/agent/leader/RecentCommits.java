package io.schemalog.agent.leader;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.OptionalLong;

/**
 * A leader's commit index during its last few thousand commits, by the monotonic clock, which no
 * step of the shard's clock affects. Owned by the event loop.
 */
final class RecentCommits {
  static final int MAX_SAMPLE_COUNT = 4096;

  /** Less than the delay by which a reader's start follows the writes that it omits. */
  static final long SAMPLE_INTERVAL_MILLIS = 2;

  /** Stands for the commits of one interval, of which {@code index} was the last. */
  private static final class Sample {
    private final long endMillis;
    private long index;

    Sample(long endMillis, long index) {
      this.endMillis = endMillis;
      this.index = index;
    }
  }

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  void addCommit(long monotonicMillis, long index) {
    Sample last = samples.peekLast();
    if (last != null && monotonicMillis < last.endMillis) {
      last.index = index;
      return;
    }
    if (samples.size() == MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    samples.addLast(new Sample(monotonicMillis + SAMPLE_INTERVAL_MILLIS, index));
  }

  /** Returns the last index that was committed by then, or nothing if the samples begin later. */
  OptionalLong findCommitIndex(long monotonicMillis) {
    for (Iterator<Sample> latest = samples.descendingIterator(); latest.hasNext(); ) {
      Sample sample = latest.next();
      if (sample.endMillis <= monotonicMillis) {
        return OptionalLong.of(sample.index);
      }
    }
    return OptionalLong.empty();
  }
}
