package io.schemalog.protocol.statistics;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.math.BigDecimal;
import java.math.MathContext;

/**
 * Counts latencies in buckets that are at most 12.5% wide, and stores only the range of buckets in
 * use. Not thread-safe.
 */
public final class LatencyDistribution {
  /** Longer latencies, of over 71 minutes, are counted as this. */
  private static final long MAX_MICROS = (1L << 32) - 1;

  private static final int MANTISSA_BITS = 3;
  private static final int BUCKETS_PER_OCTAVE = 1 << MANTISSA_BITS;
  private static final int[] NO_COUNTS = {};

  private int[] counts = NO_COUNTS;
  private int firstBucket;
  private long count;

  public void addLatency(long micros) {
    long bounded = Math.clamp(micros, 0, MAX_MICROS);
    int shift = Math.max(0, 63 - Long.numberOfLeadingZeros(bounded) - MANTISSA_BITS);
    addToBucket(shift * BUCKETS_PER_OCTAVE + (int) (bounded >> shift), 1);
  }

  public void addAll(LatencyDistribution other) {
    for (int index = 0; index < other.counts.length; index++) {
      if (other.counts[index] != 0) {
        addToBucket(other.firstBucket + index, other.counts[index]);
      }
    }
  }

  public long getCount() {
    return count;
  }

  /** Returns the latency that {@code fraction} of all do not exceed, or 0 if there is none. */
  public long getQuantileMicros(double fraction) {
    long remaining = Math.max(1, (long) Math.ceil(fraction * count));
    for (int index = 0; index < counts.length; index++) {
      remaining -= counts[index];
      if (remaining <= 0) {
        int bucket = firstBucket + index;
        int shift = Math.max(0, bucket / BUCKETS_PER_OCTAVE - 1);
        return ((long) (bucket - shift * BUCKETS_PER_OCTAVE) << shift) + (1L << shift) / 2;
      }
    }
    return 0;
  }

  /** Returns a text such as {@code 0.42 ms}, {@code 35 ms} or {@code 2.1 s}. */
  public static String formatMicros(long micros) {
    BigDecimal millis = BigDecimal.valueOf(micros, 3).round(new MathContext(2));
    return millis.intValue() < 1000
        ? millis.stripTrailingZeros().toPlainString() + " ms"
        : millis.movePointLeft(3).stripTrailingZeros().toPlainString() + " s";
  }

  private void addToBucket(int bucket, int added) {
    if (counts.length == 0) {
      firstBucket = bucket & -BUCKETS_PER_OCTAVE;
    }
    if (bucket < firstBucket || bucket >= firstBucket + counts.length) {
      int first = Math.min(firstBucket, bucket & -BUCKETS_PER_OCTAVE);
      int end = Math.max(firstBucket + counts.length, (bucket | (BUCKETS_PER_OCTAVE - 1)) + 1);
      int[] grown = new int[end - first];
      System.arraycopy(counts, 0, grown, firstBucket - first, counts.length);
      counts = grown;
      firstBucket = first;
    }
    counts[bucket - firstBucket] += added;
    count += added;
  }

  void encode(ByteWriter writer) {
    for (int index = 0; index < counts.length; index++) {
      if (counts[index] != 0) {
        writer.writeVarInt(counts[index]);
        writer.writeByte(firstBucket + index);
      }
    }
    writer.writeVarInt(0);
  }

  static LatencyDistribution decode(ByteReader reader) {
    LatencyDistribution distribution = new LatencyDistribution();
    for (int added = reader.readVarInt(); added != 0; added = reader.readVarInt()) {
      distribution.addToBucket(reader.readByte() & 0xFF, added);
    }
    return distribution;
  }
}
