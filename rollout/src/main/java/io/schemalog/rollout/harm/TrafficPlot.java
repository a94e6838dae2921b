package io.schemalog.rollout.harm;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.statistics.Execution;
import io.schemalog.protocol.statistics.LatencyDistribution;
import java.util.ArrayList;
import java.util.List;

/**
 * The traffic on a rollout's tables from shortly before its start, in a bounded number of points.
 * Immutable.
 */
public record TrafficPlot(List<Point> points) {
  public static final TrafficPlot EMPTY = new TrafficPlot(List.of());
  static final int MAX_POINT_COUNT = 120;

  /**
   * The latency on one group of shards. That of a merged point is the mean of its intervals'
   * medians, weighted by their counts, and the highest of their 99th percentiles.
   */
  public record Latency(long count, long medianMicros, long p99Micros) {
    static Latency of(LatencyDistribution latency) {
      return new Latency(
          latency.getCount(), latency.getQuantileMicros(0.5), latency.getQuantileMicros(0.99));
    }

    private Latency merge(Latency other) {
      long sum = count + other.count;
      return new Latency(
          sum,
          (medianMicros * count + other.medianMicros * other.count) / Math.max(1, sum),
          Math.max(p99Micros, other.p99Micros));
    }

    private void encode(ByteWriter writer) {
      writer.writeVarLong(count);
      writer.writeVarLong(medianMicros);
      writer.writeVarLong(p99Micros);
    }

    private static Latency decode(ByteReader reader) {
      return new Latency(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
    }
  }

  /**
   * One or more successive observations.
   *
   * @param observedMillis their total length, which lacks any time without a driver
   * @param changed includes a shard during its step
   */
  public record Point(
      long startMillis,
      long endMillis,
      long observedMillis,
      int savedCount,
      long count,
      long errorCount,
      Latency changed,
      Latency unchanged) {
    private Point merge(Point next) {
      return new Point(
          startMillis,
          next.endMillis,
          observedMillis + next.observedMillis,
          next.savedCount,
          count + next.count,
          errorCount + next.errorCount,
          changed.merge(next.changed),
          unchanged.merge(next.unchanged));
    }

    private void encode(ByteWriter writer) {
      writer.writeVarLong(startMillis);
      writer.writeSignedVarLong(endMillis - startMillis);
      writer.writeVarLong(observedMillis);
      writer.writeVarInt(savedCount);
      writer.writeVarLong(count);
      writer.writeVarLong(errorCount);
      changed.encode(writer);
      unchanged.encode(writer);
    }

    private static Point decode(ByteReader reader) {
      long startMillis = reader.readVarLong();
      return new Point(
          startMillis,
          startMillis + reader.readSignedVarLong(),
          reader.readVarLong(),
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readVarLong(),
          Latency.decode(reader),
          Latency.decode(reader));
    }
  }

  /** Returns this plot with {@code observation}, unless it already covers most of that time. */
  public TrafficPlot withObservation(Observation observation) {
    if (!points.isEmpty()
        && (observation.startMillis() + observation.endMillis()) / 2
            < points.getLast().endMillis()) {
      return this;
    }
    List<Point> extended = new ArrayList<>(points);
    extended.add(createPoint(observation));
    if (extended.size() > MAX_POINT_COUNT) {
      // Merging the shortest pair keeps the points about equally long, and a pause visible.
      int shortest = 0;
      for (int index = 1; index < extended.size() - 1; index++) {
        if (measurePair(extended, index) < measurePair(extended, shortest)) {
          shortest = index;
        }
      }
      extended.set(shortest, extended.get(shortest).merge(extended.remove(shortest + 1)));
    }
    return new TrafficPlot(extended);
  }

  private static long measurePair(List<Point> points, int index) {
    return points.get(index + 1).endMillis() - points.get(index).startMillis();
  }

  private static Point createPoint(Observation observation) {
    LatencyDistribution changed = new LatencyDistribution();
    LatencyDistribution unchanged = new LatencyDistribution();
    observation
        .traffic()
        .getOutcomesByShape()
        .forEach((shape, outcomesByShard) ->
            outcomesByShard.forEach((shard, outcomes) -> {
              if (!shape.isOnOtherTables() && shard != Execution.NO_SHARD) {
                (observation.isUnchanged(shard) ? unchanged : changed)
                    .addAll(outcomes.getLatency());
              }
            }));
    return new Point(
        observation.startMillis(),
        observation.endMillis(),
        observation.endMillis() - observation.startMillis(),
        observation.savedShards().size(),
        observation.traffic().getTotal().getCount(),
        observation.traffic().getTotal().countErrors(),
        Latency.of(changed),
        Latency.of(unchanged));
  }

  public void encode(ByteWriter writer) {
    writer.writeList(points, Point::encode);
  }

  public static TrafficPlot decode(ByteReader reader) {
    return new TrafficPlot(reader.readList(Point::decode));
  }
}
