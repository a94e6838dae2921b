package io.schemalog.rollout.harm;

import io.schemalog.protocol.statistics.Outcomes;
import java.util.HashMap;
import java.util.Map;

/** One shape's errors on one shard, and how many of them it would have had without the change. */
final class ShardErrors {
  /** The executions with one error number since the change. */
  static final class Count {
    long errorCount;
    int intervalCount;
    long latestMillis;

    /** The executions since the change in the intervals before the first error. */
    long precedingCount;

    /** The errors that the shard's past and the unchanged shards predict. */
    double expectedCount;
  }

  final Outcomes before = new Outcomes();
  final Map<Integer, Count> counts = new HashMap<>(0);
  long afterCount;

  /** The errors that a short history of the unchanged shards could have missed. */
  double uncertainCount;

  private final RecentValues ratesBefore = new RecentValues(8);
  private final RecentValues ratesAfter = new RecentValues(8);

  void addBefore(Outcomes outcomes, double seconds) {
    before.addErrorsOf(outcomes);
    ratesBefore.addValue(outcomes.getCount() / seconds);
  }

  /**
   * Adds an interval after the change.
   *
   * @param unchangedShares for each error number, its share of the executions on unchanged shards
   * @param unchangedCount the executions from which those shares are known
   */
  void addAfter(
      Outcomes outcomes,
      Observation observation,
      Map<Integer, Double> unchangedShares,
      long unchangedCount) {
    unchangedShares.forEach((number, share) -> {
      double ownShare =
          before.getErrorCounts().getOrDefault(number, 0) / (double) Math.max(1, before.getCount());
      getCount(number).expectedCount += outcomes.getCount() * Math.max(share, ownShare);
    });
    outcomes
        .getErrorCounts()
        .forEach((number, errorCount) -> {
          Count count = getCount(number);
          if (count.errorCount == 0) {
            count.precedingCount = afterCount;
          }
          count.errorCount += errorCount;
          count.intervalCount++;
          count.latestMillis = observation.endMillis();
        });
    ratesAfter.addValue(outcomes.getCount() / observation.getSeconds());
    afterCount += outcomes.getCount();
    uncertainCount += outcomes.getCount() / (unchangedCount + 2.0);
  }

  /** Returns the errors that the shard's own short history could have missed. */
  double countOwnUncertainty() {
    return afterCount / (before.getCount() + 2.0);
  }

  boolean hasLoadRisen() {
    return Attribution.hasLoadRisen(ratesBefore, ratesAfter);
  }

  private Count getCount(int number) {
    return counts.computeIfAbsent(number, _ -> new Count());
  }
}
