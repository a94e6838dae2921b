package io.schemalog.rollout.harm;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Supplier;

/**
 * Decides whether the change explains a symptom that could have other causes, such as a noisy
 * machine or one tenant. Those rarely begin just when a shard is changed, on most changed shards.
 */
final class Attribution {
  /** A symptom must be seen in this many intervals, and for this long. */
  static final int MIN_INTERVAL_COUNT = 10;

  private static final long MIN_DURATION_MILLIS = 4_500;

  /** Waiting for the next execution of a rarer statement would delay harmless rollouts. */
  private static final long MAX_SILENT_MILLIS = 3_000;

  /** Without isolated evidence, the shards together must show it in this many intervals. */
  private static final int MIN_REPEATED_INTERVAL_COUNT = 16;

  /** One event cannot be the onset on two shards that were changed this far apart. */
  private static final long MIN_ONSET_DISTANCE_MILLIS = 2_000;

  /**
   * A changed shard that has had the symptom since its change.
   *
   * @param latestMillis when it last showed the symptom
   * @param intervalCount the number of intervals that show it, or 0 while the shard recovers
   * @param isIsolated whether the shard's load and its other statements rule out other causes
   */
  record Finding(
      int shard, long changedMillis, long latestMillis, int intervalCount, boolean isIsolated) {
    /** Once a shard has been observed in full, only a further one can decide. */
    boolean mayGainEvidence(long nowMillis) {
      return nowMillis - latestMillis < MAX_SILENT_MILLIS
          && (intervalCount < MIN_INTERVAL_COUNT
              || nowMillis - changedMillis < MIN_DURATION_MILLIS + MAX_SILENT_MILLIS);
    }
  }

  private Attribution() {}

  /**
   * Returns the assessment of {@code findings}.
   *
   * @param judgedCount the changed shards whose traffic would show the symptom, with the findings'
   */
  static Assessment assessFindings(
      List<Finding> findings, int judgedCount, long nowMillis, Supplier<Harm> harm) {
    if (findings.isEmpty() || 3 * findings.size() < 2 * judgedCount) {
      return Assessment.CLEAR;
    }
    List<Finding> lasting =
        findings.stream()
            .filter(finding -> nowMillis - finding.changedMillis() >= MIN_DURATION_MILLIS)
            .toList();
    LongSummaryStatistics onsets =
        lasting.stream().mapToLong(Finding::changedMillis).summaryStatistics();
    boolean isIsolated =
        countIntervals(lasting.stream().filter(Finding::isIsolated).toList()) >= MIN_INTERVAL_COUNT;
    boolean isRepeated =
        countIntervals(lasting) >= MIN_REPEATED_INTERVAL_COUNT
            && onsets.getMax() - onsets.getMin() >= MIN_ONSET_DISTANCE_MILLIS;
    // Among many shards that recover, a few seem not to by chance.
    long recoveringCount = lasting.stream().filter(finding -> finding.intervalCount() == 0).count();
    if ((isIsolated || isRepeated) && 2 * recoveringCount <= lasting.size()) {
      return Assessment.of(harm.get());
    }
    return findings.stream().anyMatch(finding -> finding.mayGainEvidence(nowMillis))
        ? Assessment.SUSPECT
        : Assessment.CLEAR;
  }

  /** Returns whether a shard's rate of a shape has doubled, which may explain any symptom. */
  static boolean hasLoadRisen(RecentValues ratesBefore, RecentValues ratesAfter) {
    return ratesAfter.getMedian() > 2 * ratesBefore.getMedian();
  }

  private static int countIntervals(List<Finding> findings) {
    return findings.stream()
        .mapToInt(finding -> Math.min(finding.intervalCount(), MIN_INTERVAL_COUNT))
        .sum();
  }
}
