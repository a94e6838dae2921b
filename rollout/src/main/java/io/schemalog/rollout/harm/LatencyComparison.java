package io.schemalog.rollout.harm;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.statistics.Execution;
import io.schemalog.protocol.statistics.LatencyDistribution;
import io.schemalog.protocol.statistics.Outcomes;
import io.schemalog.protocol.statistics.ShardTraffic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Compares one shape's latency on each changed shard with its past and the unchanged shards. */
final class LatencyComparison {
  /** One shard among unaffected changed ones must be this much slower, for twice as long. */
  private static final int SEVERE_RATIO = 20;

  private static final double SEVERE_INCREASE_MICROS = 20_000;

  /** What a shard's other statements of the same kind, reads or writes, say about a slowdown. */
  enum Control {
    /** Those on other tables are not slower or, if there are too few, another shape is not. */
    SPARED,
    /** Those on other tables are slower too. */
    SLOWED,
    ABSENT
  }

  /** What the comparison needs to know about the shards. */
  interface Context {
    long getNowMillis();

    long getChangedMillis(int shard);

    boolean hasFailedOver(int shard);

    Control findControl(ShardTraffic.Shape shape, int shard, ShardLatency slowed);
  }

  private final ShardTraffic.Shape shape;
  private final Map<Integer, ShardLatency> shards = new TreeMap<>();

  /**
   * In each interval, the median of the unchanged shards, on which a hot one has no more weight.
   */
  private final RecentValues unchanged = new RecentValues(8);

  LatencyComparison(ShardTraffic.Shape shape) {
    this.shape = shape;
  }

  void addObservation(Observation observation, Map<Integer, Outcomes> outcomesByShard) {
    RecentValues medians = new RecentValues(outcomesByShard.size());
    outcomesByShard.forEach((shard, outcomes) -> {
      if (hasLatency(shard, outcomes) && observation.isUnchanged(shard)) {
        getShard(shard).addBefore(outcomes, observation.getSeconds());
        medians.addValue((double) outcomes.getLatency().getQuantileMicros(0.5));
      }
    });
    if (medians.getSize() > 0) {
      unchanged.addValue(medians.getMedian());
    }
    double unchangedMicros = unchanged.getUpperLevel();
    outcomesByShard.forEach((shard, outcomes) -> {
      if (hasLatency(shard, outcomes) && observation.isChanged(shard)) {
        getShard(shard).addAfter(outcomes, observation, unchangedMicros);
      }
    });
  }

  private static boolean hasLatency(int shard, Outcomes outcomes) {
    return shard != Execution.NO_SHARD && outcomes.getLatency().getCount() > 0;
  }

  private ShardLatency getShard(int shard) {
    return shards.computeIfAbsent(shard, _ -> new ShardLatency());
  }

  @Nullable ShardLatency findShard(int shard) {
    return shards.get(shard);
  }

  Assessment assessLatency(Context context) {
    List<Attribution.Finding> findings = new ArrayList<>();
    int judgedCount = 0;
    for (Map.Entry<Integer, ShardLatency> entry : shards.entrySet()) {
      int shard = entry.getKey();
      ShardLatency latency = entry.getValue();
      if (!latency.isJudged() || context.hasFailedOver(shard)) {
        continue;
      }
      judgedCount++;
      if (latency.isSlow()) {
        Control control =
            latency.hasLoadRisen() ? Control.SLOWED : context.findControl(shape, shard, latency);
        if (control == Control.SPARED && isSevere(latency)) {
          return Assessment.of(createHarm(List.of(shard)));
        }
        // A disk or a replica that is busy with the change itself delays only writes.
        boolean isIsolated =
            control == Control.SPARED || (control == Control.ABSENT && shape.isRead());
        findings.add(
            new Attribution.Finding(
                shard,
                context.getChangedMillis(shard),
                latency.getLatestMillis(),
                latency.countEvidence(),
                isIsolated));
      }
    }
    return Attribution.assessFindings(
        findings,
        judgedCount,
        context.getNowMillis(),
        () -> createHarm(findings.stream().map(Attribution.Finding::shard).toList()));
  }

  /** A write can wait this long for the lock of one hot row. */
  private boolean isSevere(ShardLatency latency) {
    return shape.isRead()
        && latency.countEvidence() >= 2 * Attribution.MIN_INTERVAL_COUNT
        && latency.getAfterMicros() >= SEVERE_RATIO * latency.getBeforeMicros()
        && latency.getAfterMicros() >= latency.getBeforeMicros() + SEVERE_INCREASE_MICROS;
  }

  private Harm createHarm(List<Integer> slowShards) {
    return new Harm(
        Harm.SLOWDOWN,
        slowShards,
        "the median latency is %s on %s %s, against %s before the change and %s on unchanged shards, for %s"
            .formatted(
                formatMedian(slowShards, ShardLatency::getAfterMicros),
                slowShards.size() == 1 ? "shard" : "shards",
                ShardRanges.format(slowShards),
                formatMedian(slowShards, ShardLatency::getBeforeMicros),
                LatencyDistribution.formatMicros((long) unchanged.getMedian()),
                shape.text()));
  }

  private String formatMedian(List<Integer> slowShards, ToDoubleFunction<ShardLatency> micros) {
    RecentValues values = new RecentValues(slowShards.size());
    slowShards.forEach(
        shard -> values.addValue(micros.applyAsDouble(requireNonNull(shards.get(shard)))));
    return LatencyDistribution.formatMicros((long) values.getMedian());
  }
}
