package io.schemalog.router.statistics;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.statistics.ShardTraffic;
import io.schemalog.sql.parser.StatementDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest executions, one by one. Counters for every shape on every shard would not fit in
 * memory, and a rollout needs those of its tables from before it began.
 */
final class RecentSamples {
  /** Of the shapes on the tables, this many frequent ones are listed, and as many failing ones. */
  static final int MAX_SHAPE_COUNT = 24;

  static final int BYTES_PER_SAMPLE = 20;
  private static final int MAX_TEXT_LENGTH = 200;

  /** Batches arrive late, so a sample can follow one that ended this much later. */
  private static final long MAX_DISORDER_NANOS = 3 * StatementRecorder.MAX_DELAY.toNanos();

  /** How one shape is reported. */
  private static final class ShapeCount {
    ShardTraffic.Shape shape;
    int count;
    int errorCount;

    ShapeCount(ShardTraffic.Shape shape) {
      this.shape = shape;
    }
  }

  private final @Nullable StatementDigest[] digests;
  private final long[] endNanos;
  private final long[] samples;
  private final int mask;
  private long addedCount;
  private long firstRetained;

  /** {@code capacity} is a power of two. */
  RecentSamples(int capacity) {
    digests = new StatementDigest[capacity];
    endNanos = new long[capacity];
    samples = new long[capacity];
    mask = capacity - 1;
  }

  void addSample(StatementDigest digest, long sampleEndNanos, long sample) {
    int slot = (int) addedCount++ & mask;
    digests[slot] = digest;
    endNanos[slot] = sampleEndNanos;
    samples[slot] = sample;
  }

  /** Releases the digests of the samples that ended before {@code nanos}. */
  void discardBefore(long nanos) {
    firstRetained = Math.max(firstRetained, addedCount - digests.length);
    while (firstRetained < addedCount && endNanos[(int) firstRetained & mask] - nanos < 0) {
      digests[(int) firstRetained++ & mask] = null;
    }
  }

  /**
   * Returns the traffic on {@code tables}, or on all if that is empty, between each two successive
   * {@code boundaryNanos}, which ascend.
   */
  List<ShardTraffic> collectTraffic(Set<String> tables, long[] boundaryNanos) {
    Map<Long, ShapeCount> shapes = new HashMap<>();
    List<ShardTraffic> intervals = new ArrayList<>();
    for (int index = 1; index < boundaryNanos.length; index++) {
      intervals.add(new ShardTraffic());
    }
    forEachSlot(boundaryNanos, slot -> countShape(slot, tables, shapes));
    if (shapes.isEmpty()) {
      return intervals;
    }
    limitShapes(List.copyOf(shapes.values()));
    forEachSlot(
        boundaryNanos,
        slot -> {
          int interval = 0;
          while (endNanos[slot] - boundaryNanos[interval + 1] >= 0) {
            interval++;
          }
          addToTraffic(slot, shapes, intervals.get(interval));
        });
    return intervals;
  }

  private void forEachSlot(long[] boundaryNanos, IntConsumer action) {
    long first = Math.max(firstRetained, addedCount - digests.length);
    for (long position = addedCount - 1; position >= first; position--) {
      int slot = (int) position & mask;
      long sinceStartNanos = endNanos[slot] - boundaryNanos[0];
      if (sinceStartNanos < -MAX_DISORDER_NANOS) {
        return;
      }
      if (sinceStartNanos >= 0 && endNanos[slot] - boundaryNanos[boundaryNanos.length - 1] < 0) {
        action.accept(slot);
      }
    }
  }

  private void countShape(int slot, Set<String> tables, Map<Long, ShapeCount> shapes) {
    StatementDigest digest = requireNonNull(digests[slot]);
    for (String table : digest.tables()) {
      if (tables.isEmpty() || tables.contains(table)) {
        ShapeCount shape =
            shapes.computeIfAbsent(digest.id(), _ -> new ShapeCount(createShape(digest)));
        shape.count++;
        shape.errorCount += Sample.getErrorNumber(samples[slot]) == 0 ? 0 : 1;
        return;
      }
    }
  }

  private static ShardTraffic.Shape createShape(StatementDigest digest) {
    String text = digest.text();
    int half = MAX_TEXT_LENGTH / 2;
    return new ShardTraffic.Shape(
        digest.id(),
        text.length() <= MAX_TEXT_LENGTH
            ? text
            : text.substring(0, half) + " ... " + text.substring(text.length() - half),
        digest.isRead());
  }

  private static void limitShapes(List<ShapeCount> shapes) {
    Set<ShapeCount> listed =
        Set.copyOf(
            Stream.<Comparator<ShapeCount>>of(
                    Comparator.comparingInt(shape -> -shape.count),
                    Comparator.<ShapeCount>comparingInt(shape -> -shape.errorCount)
                        .thenComparingInt(shape -> -shape.count))
                .flatMap(order -> shapes.stream().sorted(order).limit(MAX_SHAPE_COUNT))
                .toList());
    for (ShapeCount shape : shapes) {
      if (!listed.contains(shape) || shape.shape.text().equals(Period.OTHER_STATEMENTS.text())) {
        shape.shape = ShardTraffic.OTHER_SHAPES;
      }
    }
  }

  private void addToTraffic(int slot, Map<Long, ShapeCount> shapes, ShardTraffic traffic) {
    StatementDigest digest = requireNonNull(digests[slot]);
    long sample = samples[slot];
    ShapeCount counted = shapes.get(digest.id());
    if (!digest.tables().isEmpty()) {
      ShardTraffic.Shape other =
          digest.isRead() ? ShardTraffic.OTHER_READS : ShardTraffic.OTHER_WRITES;
      traffic
          .getOutcomes(counted == null ? other : counted.shape, Sample.getShard(sample))
          .addExecution(Sample.getMicros(sample), Sample.getErrorNumber(sample));
    }
    if (counted != null && !Sample.isPart(sample)) {
      traffic.getTotal().addExecution(Sample.getMicros(sample), Sample.getErrorNumber(sample));
    }
  }
}
