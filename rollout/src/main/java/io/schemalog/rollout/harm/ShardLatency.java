package io.schemalog.rollout.harm;

import io.schemalog.protocol.statistics.Outcomes;

/**
 * The median latency of one shape on one shard, in each interval with executions. Every interval
 * has the same weight, so the statements that a stall releases at once count only once.
 */
final class ShardLatency {
  static final int MIN_RATIO = 5;
  static final double MIN_INCREASE_MICROS = 2_000;
  private static final int BASELINE_INTERVAL_COUNT = 8;
  private static final int MAX_WAITING_CLIENT_COUNT = 2;

  /** The latency of a backlog that drains falls below this fraction within the retained values. */
  private static final double RECOVERY_RATIO = 0.85;

  private final RecentValues before = new RecentValues(BASELINE_INTERVAL_COUNT);
  private final RecentValues after = new RecentValues(Attribution.MIN_INTERVAL_COUNT);
  private final RecentValues ratesBefore = new RecentValues(BASELINE_INTERVAL_COUNT);
  private final RecentValues ratesAfter = new RecentValues(Attribution.MIN_INTERVAL_COUNT);

  /** Bit n is set if the value of age n in {@link #after} was slow. */
  private int slowBits;

  private long beforeCount;
  private long latestMillis;
  private int spannedCount;
  private boolean beganWithChange;

  void addBefore(Outcomes outcomes, double seconds) {
    before.addValue((double) outcomes.getLatency().getQuantileMicros(0.5));
    beforeCount += outcomes.getLatency().getCount();
    ratesBefore.addValue(outcomes.getCount() / seconds);
  }

  /** {@code unchangedMicros} is the shape's latency on the unchanged shards at the same time. */
  void addAfter(Outcomes outcomes, Observation observation, double unchangedMicros) {
    double seconds = observation.getSeconds();
    latestMillis = observation.endMillis();
    long micros = outcomes.getLatency().getQuantileMicros(0.5);
    double expectedMicros = Math.max(getBeforeMicros(), unchangedMicros);
    boolean isSlow =
        micros >= MIN_RATIO * expectedMicros && micros >= expectedMicros + MIN_INCREASE_MICROS;
    beganWithChange |= isSlow && after.getAddedCount() < 2;
    slowBits = slowBits << 1 | (isSlow ? 1 : 0);
    // A client that waits for one slow execution ends none in the intervals that it spans.
    spannedCount +=
        outcomes.getCount() > MAX_WAITING_CLIENT_COUNT
            ? 1
            : Math.clamp((long) (micros / 1e6 / seconds), 1, 3);
    after.addValue((double) micros);
    ratesAfter.addValue(outcomes.getCount() / seconds);
  }

  long getLatestMillis() {
    return latestMillis;
  }

  boolean isJudged() {
    return before.getSize() > 0 && after.getSize() > 0;
  }

  /** Returns whether it has been slow since the change, in four of five intervals, and still is. */
  boolean isSlow() {
    int slowCount = Integer.bitCount(slowBits & ((1 << after.getSize()) - 1));
    return isJudged()
        && beganWithChange
        && (slowBits & 1) != 0
        && slowCount >= after.getSize() - (after.getSize() + 2) / 5;
  }

  /** Returns the number of intervals that count as evidence. A short baseline may be chance. */
  int countEvidence() {
    int count = (int) Math.min(spannedCount, 4 * beforeCount);
    return isRecovering() ? 0 : count;
  }

  private boolean isRecovering() {
    int third = (after.getSize() + 1) / 3;
    double latestSum = 0;
    double earliestSum = 0;
    for (int age = 0; age < third; age++) {
      latestSum += after.getValue(age);
      earliestSum += after.getValue(after.getSize() - 1 - age);
    }
    return latestSum < RECOVERY_RATIO * earliestSum;
  }

  boolean hasLoadRisen() {
    return Attribution.hasLoadRisen(ratesBefore, ratesAfter);
  }

  boolean isComparable() {
    return before.getSize() > 1 && after.getSize() > 2;
  }

  /** Noise adds to every latency or multiplies it, so it has spared only what shows neither. */
  boolean isSparedBy(ShardLatency slowed) {
    double micros = after.getUpperLevel();
    double baseMicros = Math.max(1, before.getMedian());
    return isComparable()
        && 3 * micros / baseMicros < slowed.getAfterMicros() / slowed.getBeforeMicros()
        && 3 * (micros - baseMicros) < slowed.getAfterMicros() - slowed.getBeforeMicros();
  }

  double getBeforeMicros() {
    return Math.max(1, before.getUpperLevel());
  }

  double getAfterMicros() {
    return after.getMedian();
  }
}
