package io.schemalog.stream;

import java.time.Duration;
import java.util.List;

/** Sums the shards' progress, and extrapolates it. Owned by the consumer's thread. */
final class ProgressEstimator {
  /** The rate is measured over one to two such intervals. */
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** {@code gainedCount} is the number of entries polled, less those appended meanwhile. */
  private record Sample(long nanoTime, long gainedCount) {}

  private Sample older = new Sample(System.nanoTime(), 0);
  private Sample newer = older;

  CatchUpProgress estimate(List<PollProgress> shards) {
    long polledCount = shards.stream().mapToLong(PollProgress::getPolledCount).sum();
    long remainingCount = shards.stream().mapToLong(PollProgress::getRemainingCount).sum();
    long appendedCount = shards.stream().mapToLong(PollProgress::getAppendedCount).sum();
    Sample current = new Sample(System.nanoTime(), polledCount - appendedCount);
    if (current.nanoTime - newer.nanoTime > SAMPLE_INTERVAL_NANOS) {
      older = newer;
      newer = current;
    }
    long gainedCount = current.gainedCount - older.gainedCount;
    double nanosPerEntry = (double) (current.nanoTime - older.nanoTime) / gainedCount;
    return new CatchUpProgress(
        polledCount,
        remainingCount,
        gainedCount > 0 ? Duration.ofNanos((long) (remainingCount * nanosPerEntry)) : null);
  }
}
