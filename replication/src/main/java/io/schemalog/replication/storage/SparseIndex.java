package io.schemalog.replication.storage;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The file offsets of some of a segment's entries, by index and by time. Immutable. It only saves
 * time: without it a reader starts at the segment's first record.
 */
final class SparseIndex {
  static final SparseIndex EMPTY = new SparseIndex(new long[0], 0);

  private static final int FORMAT_VERSION = 1;
  private static final int FIELD_COUNT = 3;

  /** Index, timestamp and offset of each point. Successors append to the same array. */
  private final long[] fields;

  private final int pointCount;

  private SparseIndex(long[] fields, int pointCount) {
    this.fields = fields;
    this.pointCount = pointCount;
  }

  /** Returns the content of an index file, or {@link #EMPTY} if it is missing or damaged. */
  static SparseIndex decode(byte @Nullable [] content) {
    ByteReader reader = Checksums.unseal(content);
    if (reader == null || reader.readByte() != FORMAT_VERSION) {
      return EMPTY;
    }
    long[] fields = new long[reader.remaining() / Long.BYTES];
    Arrays.setAll(fields, _ -> reader.readLong());
    return new SparseIndex(fields, fields.length / FIELD_COUNT);
  }

  ByteWriter encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    for (int field = 0; field < pointCount * FIELD_COUNT; field++) {
      writer.writeLong(fields[field]);
    }
    Checksums.seal(writer);
    return writer;
  }

  /** Returns the successor with one more point. Called at most once per non-empty instance. */
  SparseIndex withPoint(long index, long timestampMillis, long offset) {
    int start = pointCount * FIELD_COUNT;
    long[] target =
        start < fields.length ? fields : Arrays.copyOf(fields, 2 * (start + FIELD_COUNT));
    target[start] = index;
    target[start + 1] = timestampMillis;
    target[start + 2] = offset;
    return new SparseIndex(target, pointCount + 1);
  }

  long lastOffset() {
    return pointCount == 0 ? 0 : getOffset(pointCount - 1);
  }

  /** Returns the last point up to {@code maxIndex} that is older than {@code timeLimit}, or -1. */
  int findPoint(long maxIndex, long timeLimit) {
    return findLastMatch(
        pointCount,
        point -> getIndex(point) <= maxIndex && fields[point * FIELD_COUNT + 1] < timeLimit);
  }

  long getIndex(int point) {
    return fields[point * FIELD_COUNT];
  }

  long getOffset(int point) {
    return fields[point * FIELD_COUNT + 2];
  }

  /** Binary search for the end of the prefix of {@code 0..count-1} that matches; -1 if empty. */
  static int findLastMatch(int count, IntPredicate matches) {
    int low = -1;
    int high = count - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (matches.test(middle)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
