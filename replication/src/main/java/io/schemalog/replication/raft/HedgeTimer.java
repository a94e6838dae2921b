package io.schemalog.replication.raft;

import java.util.ArrayDeque;

/**
 * Detects an entry that has waited longer than the hedge delay for a majority.
 *
 * <p>A delay below the usual commit latency would hedge every entry, so the delay follows that
 * latency's 80th percentile: it is stable when one increase cancels four decreases.
 */
final class HedgeTimer {
  private static final double DECREASE_MILLIS = 0.125;
  private static final double INCREASE_MILLIS = 4 * DECREASE_MILLIS;

  private record Batch(long lastIndex, long startMillis) {}

  private final ArrayDeque<Batch> uncommittedBatches = new ArrayDeque<>();
  private final int minDelayMillis;
  private final int maxDelayMillis;
  private double delayMillis;
  private long timedIndex;
  private boolean expired;

  /** Creates a timer whose delay stays 0 if {@code minDelayMillis} is 0. */
  HedgeTimer(int minDelayMillis, int maxDelayMillis) {
    this.minDelayMillis = minDelayMillis;
    this.maxDelayMillis = minDelayMillis == 0 ? 0 : Math.max(minDelayMillis, maxDelayMillis);
    delayMillis = minDelayMillis;
  }

  /** Starts to time the new entries through {@code lastIndex}, and stops for committed ones. */
  void update(long nowMillis, long commitIndex, long lastIndex) {
    if (lastIndex > timedIndex) {
      timedIndex = lastIndex;
      uncommittedBatches.add(new Batch(lastIndex, nowMillis));
    }
    while (!uncommittedBatches.isEmpty()
        && uncommittedBatches.getFirst().lastIndex() <= commitIndex) {
      double changeMillis = nowMillis >= computeExpiryMillis() ? INCREASE_MILLIS : -DECREASE_MILLIS;
      delayMillis = Math.clamp(delayMillis + changeMillis, minDelayMillis, maxDelayMillis);
      uncommittedBatches.removeFirst();
    }
    expired = nowMillis >= computeExpiryMillis();
  }

  boolean hasExpired() {
    return expired;
  }

  long nextDeadlineMillis() {
    return expired ? Leader.NO_DEADLINE : computeExpiryMillis();
  }

  private long computeExpiryMillis() {
    return uncommittedBatches.isEmpty()
        ? Leader.NO_DEADLINE
        : uncommittedBatches.getFirst().startMillis() + (long) delayMillis;
  }
}
