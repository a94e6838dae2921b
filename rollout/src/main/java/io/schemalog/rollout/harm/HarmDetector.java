package io.schemalog.rollout.harm;

import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.statistics.ErrorCause;
import io.schemalog.protocol.statistics.Outcomes;
import io.schemalog.protocol.statistics.ShardTraffic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether the changed shards of a rollout do clearly worse than the unchanged ones. Its
 * assessment is a function of the calls so far. Not thread-safe.
 */
public final class HarmDetector {
  /** The most frequent shapes are kept. */
  private static final int MAX_SHAPE_COUNT = 128;

  /** All that is known about one shape. */
  private static final class ShapeHistory {
    final LatencyComparison latency;
    final ErrorComparison errors;
    long executionCount;

    ShapeHistory(ShardTraffic.Shape shape) {
      latency = new LatencyComparison(shape);
      errors = new ErrorComparison(shape.text());
    }
  }

  private final Set<Integer> acceptedSymptoms;
  private final Map<ShardTraffic.Shape, ShapeHistory> shapes = new LinkedHashMap<>();

  /** Finds the errors of statements whose shapes are each too rare for a comparison. */
  private final ErrorComparison allErrors = new ErrorComparison("the statements on its tables");

  private final Map<Integer, Long> changedMillis = new HashMap<>();
  private final Set<Integer> failedOverShards = new HashSet<>();
  private long nowMillis;

  /** Reports no {@link Harm} with one of the {@code acceptedSymptoms}. */
  public HarmDetector(Set<Integer> acceptedSymptoms) {
    this.acceptedSymptoms = acceptedSymptoms;
  }

  /** Adds the interval that follows the previous one. */
  public void addObservation(Observation observation) {
    nowMillis = observation.endMillis();
    observation
        .savedShards()
        .forEach(shard -> changedMillis.putIfAbsent(shard, observation.startMillis()));
    Map<Integer, Outcomes> all = new HashMap<>();
    observation
        .traffic()
        .getOutcomesByShape()
        .forEach((shape, outcomesByShard) -> {
          ShapeHistory history = shapes.computeIfAbsent(shape, ShapeHistory::new);
          history.latency.addObservation(observation, outcomesByShard);
          if (shape.isListed()) {
            history.errors.addObservation(observation, outcomesByShard);
          }
          outcomesByShard.forEach((shard, outcomes) -> {
            history.executionCount += outcomes.getCount();
            if (!shape.isOnOtherTables()) {
              all.computeIfAbsent(shard, _ -> new Outcomes()).addErrorsOf(outcomes);
            }
            if (outcomes.getErrorCounts().keySet().stream()
                .anyMatch(number -> ErrorCause.of(number) == ErrorCause.OUTAGE)) {
              recordFailover(shard);
            }
          });
        });
    allErrors.addObservation(observation, all);
    shapes.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().executionCount))
        .skip(MAX_SHAPE_COUNT)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(shapes::remove);
  }

  /** Disregards the latency of {@code shard}, whose new leader may be cold or far away. */
  public void recordFailover(int shard) {
    failedOverShards.add(shard);
  }

  public Assessment assessObservations() {
    List<Assessment> parts = new ArrayList<>();
    shapes.forEach((shape, history) -> {
      if (shape.isListed() && !acceptedSymptoms.contains(Harm.SLOWDOWN)) {
        parts.add(history.latency.assessLatency(new ShardContext()));
      }
      for (int number : listUnaccepted(history.errors)) {
        switch (ErrorCause.of(number)) {
          case SCHEMA -> parts.add(history.errors.assessSchemaError(number));
          case STATEMENT, STORAGE ->
              parts.add(history.errors.assessOtherError(number, this::getChangedMillis, nowMillis));
          case CONFLICT -> {
            if (number == SqlError.SCHEMA_MISMATCH.number()) {
              parts.add(history.errors.assessMismatch(number));
            }
          }
          // Timeouts count as latency.
          case OUTAGE, TIMEOUT -> {}
        }
      }
    });
    if (parts.stream().allMatch(part -> part.harms().isEmpty())) {
      listUnaccepted(allErrors).stream()
          .filter(number -> ErrorCause.of(number) == ErrorCause.SCHEMA)
          .map(number -> allErrors.assessOtherError(number, this::getChangedMillis, nowMillis))
          .forEach(parts::add);
    }
    return Assessment.combine(parts);
  }

  private List<Integer> listUnaccepted(ErrorComparison errors) {
    return errors.getErrorNumbers().stream()
        .filter(number -> !acceptedSymptoms.contains(number))
        .toList();
  }

  private long getChangedMillis(int shard) {
    return changedMillis.getOrDefault(shard, nowMillis);
  }

  private final class ShardContext implements LatencyComparison.Context {
    @Override
    public long getNowMillis() {
      return nowMillis;
    }

    @Override
    public long getChangedMillis(int shard) {
      return HarmDetector.this.getChangedMillis(shard);
    }

    @Override
    public boolean hasFailedOver(int shard) {
      return failedOverShards.contains(shard);
    }

    @Override
    public LatencyComparison.Control findControl(
        ShardTraffic.Shape shape, int shard, ShardLatency slowed) {
      LatencyComparison.Control control = LatencyComparison.Control.ABSENT;
      boolean isAnySpared = false;
      for (Map.Entry<ShardTraffic.Shape, ShapeHistory> entry : shapes.entrySet()) {
        ShardTraffic.Shape other = entry.getKey();
        ShardLatency latency = entry.getValue().latency.findShard(shard);
        if (latency == null
            || other.isRead() != shape.isRead()
            || other.equals(ShardTraffic.OTHER_SHAPES)) {
          continue;
        }
        // A slow machine can spare one shape among many, so the other tables decide if they can.
        if (other.isOnOtherTables() && latency.isComparable()) {
          return latency.isSparedBy(slowed)
              ? LatencyComparison.Control.SPARED
              : LatencyComparison.Control.SLOWED;
        }
        isAnySpared |= latency.isSparedBy(slowed);
        // Another shape on the rollout's tables may be slow for the same reason.
        if (other.isOnOtherTables() && latency.isJudged()) {
          control = LatencyComparison.Control.SLOWED;
        }
      }
      return isAnySpared ? LatencyComparison.Control.SPARED : control;
    }
  }
}
