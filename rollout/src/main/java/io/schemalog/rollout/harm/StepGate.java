package io.schemalog.rollout.harm;

import java.util.Map;
import java.util.Set;

/**
 * Delays the steps of a fast rollout within its first tenth, so that evidence can stop it there.
 * Tables without traffic cause no delay. Not thread-safe.
 */
public final class StepGate {
  /** Tables are idle after this long without a statement. */
  private static final long IDLE_MILLIS = 1_000;

  /** The new definition is observed in this many intervals with statements on it. */
  private static final int SAMPLED_INTERVAL_COUNT = 2;

  /** That wait ends after this long if the statements go to other shards. */
  private static final long MAX_SAMPLING_MILLIS = 3_000;

  /** It lasts up to this long while a statement, which may be slow now, has not ended. */
  private static final long MAX_LONG_RUNNING_MILLIS = 10_000;

  /** All delays of one driver together. */
  private static final long MAX_DELAY_MILLIS = 30_000;

  /** A suspicion that one shard cannot settle also delays this many steps after the tenth. */
  private static final int FURTHER_STEP_COUNT = 2;

  private final int tenthCount;
  private final long startMillis;

  /** The saved shards that say nothing new. */
  private Set<Integer> knownShards;

  private Assessment assessment = Assessment.CLEAR;
  private boolean hasBaseline;
  private boolean hasLongRunning;
  private boolean needsSamples = true;
  private int sampledCount;
  private long samplingMillis;
  private long idleMillis = IDLE_MILLIS;
  private long delayMillis;
  private long closedSinceMillis = -1;

  /** The observations up to {@code startMillis} are the baseline. */
  public StepGate(int shardCount, Set<Integer> savedShards, long startMillis) {
    this.startMillis = startMillis;
    this.tenthCount = Math.max(1, shardCount / 10);
    this.knownShards = savedShards;
  }

  /** {@code current} is the assessment that includes {@code observation}. */
  public void addObservation(Observation observation, Assessment current) {
    assessment = current;
    hasBaseline = observation.endMillis() >= startMillis;
    hasLongRunning = observation.traffic().getLongRunningCount() > 0;
    long millis = observation.endMillis() - observation.startMillis();
    idleMillis =
        hasLongRunning || observation.traffic().getTotal().getCount() > 0 ? 0 : idleMillis + millis;
    if (!knownShards.containsAll(observation.savedShards())) {
      samplingMillis += millis;
      sampledCount += hasSamples(observation) ? 1 : 0;
    }
  }

  private boolean hasSamples(Observation observation) {
    return observation.traffic().getOutcomesByShape().entrySet().stream()
        .filter(entry -> !entry.getKey().isOnOtherTables())
        .map(Map.Entry::getValue)
        .flatMap(outcomesByShard -> outcomesByShard.keySet().stream())
        .anyMatch(
            shard -> observation.savedShards().contains(shard) && !knownShards.contains(shard));
  }

  /** Returns whether the next step may begin. It never may once a harm is known. */
  public boolean mayBeginStep(Set<Integer> savedShards, long nowMillis) {
    if (!assessment.harms().isEmpty()) {
      return false;
    }
    if (closedSinceMillis >= 0) {
      delayMillis += nowMillis - closedSinceMillis;
    }
    boolean mayBegin = delayMillis >= MAX_DELAY_MILLIS || !needsDelay(savedShards);
    closedSinceMillis = mayBegin ? -1 : nowMillis;
    return mayBegin;
  }

  private boolean needsDelay(Set<Integer> savedShards) {
    if (savedShards.isEmpty() || savedShards.size() > tenthCount + FURTHER_STEP_COUNT) {
      return false;
    }
    if (assessment.isSuspect() && idleMillis < 2 * IDLE_MILLIS) {
      // The next shard may settle the suspicion, so it is observed before any further one.
      knownShards = savedShards;
      needsSamples = true;
      sampledCount = 0;
      samplingMillis = 0;
      return true;
    }
    // The last shard of the tenth is left for a second opinion.
    if (!needsSamples || savedShards.size() < tenthCount - 1) {
      return false;
    }
    if (hasBaseline && knownShards.containsAll(savedShards)) {
      return false;
    }
    needsSamples =
        !hasBaseline
            || (hasLongRunning && samplingMillis < MAX_LONG_RUNNING_MILLIS)
            || (idleMillis < IDLE_MILLIS
                && sampledCount < SAMPLED_INTERVAL_COUNT
                && samplingMillis < MAX_SAMPLING_MILLIS);
    return needsSamples;
  }
}
