package io.schemalog.rollout.harm;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.statistics.ErrorCause;
import io.schemalog.protocol.statistics.Execution;
import io.schemalog.protocol.statistics.Outcomes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;

/** Compares one shape's errors on the changed shards with their past and the unchanged shards. */
final class ErrorComparison {
  /** The errors must be this many times the expected number, and at least the minimum more. */
  private static final int MIN_RATIO = 4;

  private static final int MIN_SCHEMA_ERROR_COUNT = 5;
  private static final int MIN_OTHER_ERROR_COUNT = 10;
  private static final int MIN_SUSPECT_ERROR_COUNT = 3;
  private static final double MIN_MISMATCH_SHARE = 0.9;

  /** An error that the change causes does not stay away for this many of its mean distances. */
  private static final int MAX_ONSET_DISTANCES = 5;

  /** A shard lacks an error only if it would have had this many at the affected shards' rate. */
  private static final int MIN_MISSED_COUNT = 3;

  /** The weight that the earlier intervals keep in the recent share of errors. */
  private static final double DECAY = 0.75;

  private final String subject;
  private final Map<Integer, ShardErrors> shards = new TreeMap<>();
  private final Outcomes unchanged = new Outcomes();
  private final Map<Integer, Double> recentErrorCounts = new HashMap<>();
  private final SortedSet<Integer> errorNumbers = new TreeSet<>();
  private double recentCount;
  private Map<Integer, Double> latestShares = Map.of();

  /** {@code subject} names the statements in the evidence. */
  ErrorComparison(String subject) {
    this.subject = subject;
  }

  void addObservation(Observation observation, Map<Integer, Outcomes> outcomesByShard) {
    Outcomes current = new Outcomes();
    outcomesByShard.forEach((shard, outcomes) -> {
      if (observation.isUnchanged(shard)) {
        getShard(shard).addBefore(outcomes, observation.getSeconds());
        current.addErrorsOf(outcomes);
      }
    });
    Map<Integer, Double> shares = addUnchanged(current);
    latestShares = shares;
    outcomesByShard.forEach((shard, outcomes) -> {
      if (observation.isChanged(shard)) {
        getShard(shard).addAfter(outcomes, observation, shares, unchanged.getCount());
        errorNumbers.addAll(outcomes.getErrorCounts().keySet());
      }
    });
  }

  /** Returns the highest of each error's overall, recent and current share on unchanged shards. */
  private Map<Integer, Double> addUnchanged(Outcomes current) {
    unchanged.addErrorsOf(current);
    recentCount = recentCount * DECAY + current.getCount();
    Map<Integer, Double> shares = new HashMap<>();
    unchanged
        .getErrorCounts()
        .forEach((number, errorCount) -> {
          int added = current.getErrorCounts().getOrDefault(number, 0);
          double recentErrorCount = recentErrorCounts.getOrDefault(number, 0.0) * DECAY + added;
          recentErrorCounts.put(number, recentErrorCount);
          // One interval of a few unchanged shards can lack the error by chance.
          double currentShare =
              Math.max(
                  added / (double) Math.max(1, current.getCount()),
                  DECAY * latestShares.getOrDefault(number, 0.0));
          double recentShare =
              Math.max(currentShare, recentErrorCount / Math.max(1e-9, recentCount));
          shares.put(number, Math.max(recentShare, (double) errorCount / unchanged.getCount()));
        });
    return shares;
  }

  private ShardErrors getShard(int shard) {
    return shards.computeIfAbsent(shard, _ -> new ShardErrors());
  }

  /** Returns the errors that changed shards have had. */
  SortedSet<Integer> getErrorNumbers() {
    return errorNumbers;
  }

  /**
   * Assesses an error that depends only on the shape and the table's definition. The change has
   * caused it wherever it occurs, if the shape works on the former definition.
   */
  Assessment assessSchemaError(int number) {
    List<Integer> failing = new ArrayList<>();
    double excessCount = 0;
    int intervalCount = 0;
    for (Map.Entry<Integer, ShardErrors> entry : shards.entrySet()) {
      ShardErrors errors = entry.getValue();
      ShardErrors.Count count = errors.counts.get(number);
      if (count != null) {
        // Only its own past shows that a statement of several shards has ever worked.
        double uncertainCount =
            entry.getKey() == Execution.NO_SHARD
                ? errors.countOwnUncertainty()
                : errors.uncertainCount;
        // The few unchanged shards near the end may show an error later than the changed ones.
        double expectedCount =
            Math.max(
                count.expectedCount, errors.afterCount * latestShares.getOrDefault(number, 0.0));
        double excess = count.errorCount - MIN_RATIO * (expectedCount + uncertainCount);
        // A shape that has worked on the new definition fails for another reason.
        if (excess > 0 && count.precedingCount <= errors.afterCount / 10) {
          failing.add(entry.getKey());
          excessCount += excess;
          intervalCount += count.intervalCount;
        }
      }
    }
    if (excessCount >= MIN_SCHEMA_ERROR_COUNT && intervalCount > 1) {
      return Assessment.of(createHarm(number, failing));
    }
    return failing.isEmpty() ? Assessment.CLEAR : Assessment.SUSPECT;
  }

  /**
   * Assesses error 9001. Statements of several shards get it by design while shards differ, and
   * others briefly. A shape that keeps getting it where it ran on one shard does not fit the new
   * definition, as an INSERT without a column list does not; it may then have no shard at all.
   */
  Assessment assessMismatch(int number) {
    List<Integer> failing = new ArrayList<>();
    long errorCount = 0;
    long executionCount = 0;
    int intervalCount = 0;
    for (Map.Entry<Integer, ShardErrors> entry : shards.entrySet()) {
      ShardErrors errors = entry.getValue();
      ShardErrors.Count count = errors.counts.get(number);
      if (entry.getKey() == Execution.NO_SHARD && errors.before.getCount() > 0) {
        continue;
      }
      executionCount += errors.afterCount;
      if (count != null && count.errorCount > 0) {
        failing.add(entry.getKey());
        errorCount += count.errorCount;
        intervalCount = Math.max(intervalCount, count.intervalCount);
      }
    }
    long workingCount = unchanged.getCount() - unchanged.countErrors();
    if (errorCount == 0
        || errorCount < MIN_MISMATCH_SHARE * executionCount
        || workingCount < Math.max(MIN_OTHER_ERROR_COUNT, MIN_RATIO * unchanged.countErrors())) {
      return Assessment.CLEAR;
    }
    return errorCount >= MIN_OTHER_ERROR_COUNT && intervalCount >= Attribution.MIN_INTERVAL_COUNT
        ? Assessment.of(createHarm(number, failing))
        : Assessment.SUSPECT;
  }

  /** Assesses an error that a tenant's data or one client could cause as well. */
  Assessment assessOtherError(int number, IntToLongFunction changedMillis, long nowMillis) {
    List<Attribution.Finding> findings = new ArrayList<>();
    List<ShardErrors> others = new ArrayList<>();
    double excessCount = 0;
    long errorCount = 0;
    long executionCount = 0;
    for (Map.Entry<Integer, ShardErrors> entry : shards.entrySet()) {
      int shard = entry.getKey();
      ShardErrors errors = entry.getValue();
      ShardErrors.Count count = errors.counts.getOrDefault(number, new ShardErrors.Count());
      double excess =
          count.errorCount - MIN_RATIO * (count.expectedCount + errors.countOwnUncertainty());
      if (shard == Execution.NO_SHARD) {
        continue;
      }
      if (excess > 0
          && count.precedingCount * count.errorCount <= MAX_ONSET_DISTANCES * errors.afterCount) {
        long onsetMillis = changedMillis.applyAsLong(shard);
        findings.add(
            new Attribution.Finding(
                shard,
                onsetMillis,
                count.latestMillis,
                count.intervalCount,
                !errors.hasLoadRisen()));
        excessCount += excess;
        errorCount += count.errorCount;
        executionCount += errors.afterCount;
      } else if (errors.before.getCount() > 0) {
        others.add(errors);
      }
    }
    double share = errorCount / (double) Math.max(1, executionCount);
    int sparedCount =
        (int) others.stream().filter(each -> each.afterCount * share >= MIN_MISSED_COUNT).count();
    if (excessCount < MIN_SUSPECT_ERROR_COUNT) {
      return Assessment.CLEAR;
    }
    List<Integer> failing = findings.stream().map(Attribution.Finding::shard).toList();
    Assessment assessment =
        Attribution.assessFindings(
            findings, findings.size() + sparedCount, nowMillis, () -> createHarm(number, failing));
    return excessCount < MIN_OTHER_ERROR_COUNT && !assessment.harms().isEmpty()
        ? Assessment.SUSPECT
        : assessment;
  }

  private Harm createHarm(int number, List<Integer> failing) {
    List<Integer> single = failing.stream().filter(shard -> shard != Execution.NO_SHARD).toList();
    long errorCount = 0;
    long executionCount = 0;
    for (int shard : single.isEmpty() ? failing : single) {
      ShardErrors errors = requireNonNull(shards.get(shard));
      errorCount += requireNonNull(errors.counts.get(number)).errorCount;
      executionCount += errors.afterCount;
    }
    String location =
        single.isEmpty()
            ? "since the first shard changed"
            : (single.size() == 1 ? "on shard " : "on shards ") + ShardRanges.format(single);
    return new Harm(
        number,
        single,
        String.format(
            Locale.ROOT,
            "%,d of %,d executions got error %s %s, against %,d of %,d without the change, for %s",
            errorCount,
            executionCount,
            ErrorCause.describeError(number),
            location,
            unchanged.getErrorCounts().getOrDefault(number, 0),
            unchanged.getCount(),
            subject));
  }
}
