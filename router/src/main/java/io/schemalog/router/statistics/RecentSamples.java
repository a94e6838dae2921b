package io.schemalog.router.statistics;

import static java.util.Objects.requireNonNull;

import io.netty.util.collection.LongObjectHashMap;
import io.schemalog.protocol.statistics.ShardTraffic;
import io.schemalog.sql.parser.StatementDigest;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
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

  static final int BYTES_PER_SAMPLE = 28;
  private static final int MAX_TEXT_LENGTH = 200;
  private static final int NO_TABLE = 0;
  private static final int SEVERAL_TABLES = 1;
  private static final int TABLE_HASH_BITS = 14;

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
  private final int[] tags;
  private final long[] endNanos;
  private final long[] samples;
  private final int mask;
  private long addedCount;
  private long firstRetained;

  /** {@code capacity} is a power of two. */
  RecentSamples(int capacity) {
    digests = new StatementDigest[capacity];
    tags = new int[capacity];
    endNanos = new long[capacity];
    samples = new long[capacity];
    mask = capacity - 1;
  }

  /** {@code tag} is from {@link #computeTag}. */
  void addSample(StatementDigest digest, int tag, long sampleEndNanos, long sample) {
    int slot = (int) addedCount++ & mask;
    digests[slot] = digest;
    tags[slot] = tag;
    endNanos[slot] = sampleEndNanos;
    samples[slot] = sample;
  }

  /** Releases the digests of the samples that ended before {@code nanos}. */
  void discardBefore(long nanos) {
    long position = Math.max(firstRetained, addedCount - digests.length);
    while (position < addedCount && endNanos[(int) position & mask] - nanos < 0) {
      digests[(int) position++ & mask] = null;
      firstRetained = position;
    }
  }

  /**
   * Returns what a scan needs to know about {@code digest} without reading it: whether it is a read
   * in the lowest bit, and above it {@link #NO_TABLE}, {@link #SEVERAL_TABLES} or its table's hash.
   */
  static int computeTag(StatementDigest digest) {
    int tableHash =
        switch (digest.tables().size()) {
          case 0 -> NO_TABLE;
          case 1 -> hashTable(digest.tables().getFirst());
          default -> SEVERAL_TABLES;
        };
    return tableHash << 1 | (digest.isRead() ? 1 : 0);
  }

  private static int hashTable(String table) {
    return 2 + (int) (StatementDigest.hashText(0, table) >>> (Long.SIZE - TABLE_HASH_BITS));
  }

  /**
   * Returns the traffic on {@code tables}, or on all if that is empty, between each two successive
   * {@code boundaryNanos}, which ascend.
   */
  List<ShardTraffic> collectTraffic(Set<String> tables, long[] boundaryNanos) {
    BitSet candidates = new BitSet();
    candidates.set(
        SEVERAL_TABLES, tables.isEmpty() ? 2 + (1 << TABLE_HASH_BITS) : SEVERAL_TABLES + 1);
    tables.forEach(table -> candidates.set(hashTable(table)));
    LongObjectHashMap<ShapeCount> shapes = new LongObjectHashMap<>();
    forEachSlot(
        boundaryNanos,
        slot -> {
          if (candidates.get(tags[slot] >> 1)) {
            countShape(slot, tables, shapes);
          }
        });
    List<ShardTraffic> intervals =
        Stream.generate(ShardTraffic::new).limit(boundaryNanos.length - 1L).toList();
    if (addedCount - firstRetained > digests.length) {
      long oldestNanos = endNanos[(int) addedCount & mask];
      for (int index = 0; index < intervals.size(); index++) {
        if (boundaryNanos[index] - oldestNanos < 0) {
          intervals.get(index).markPartial();
        }
      }
    }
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
          ShapeCount counted =
              candidates.get(tags[slot] >> 1)
                  ? shapes.get(requireNonNull(digests[slot]).id())
                  : null;
          addToTraffic(slot, counted, intervals.get(interval));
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

  private void countShape(int slot, Set<String> tables, LongObjectHashMap<ShapeCount> shapes) {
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

  private void addToTraffic(int slot, @Nullable ShapeCount counted, ShardTraffic traffic) {
    long sample = samples[slot];
    if (tags[slot] >> 1 != NO_TABLE) {
      ShardTraffic.Shape other =
          (tags[slot] & 1) == 1 ? ShardTraffic.OTHER_READS : ShardTraffic.OTHER_WRITES;
      traffic
          .getOutcomes(counted == null ? other : counted.shape, Sample.getShard(sample))
          .addExecution(Sample.getMicros(sample), Sample.getErrorNumber(sample));
    }
    if (counted != null && !Sample.isPart(sample)) {
      traffic.getTotal().addExecution(Sample.getMicros(sample), Sample.getErrorNumber(sample));
    }
  }
}
