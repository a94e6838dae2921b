package io.schemalog.replication.storage;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.replication.LogCursor;
import io.schemalog.replication.LogEntry;
import java.util.zip.CRC32C;

/**
 * The record format, and a sequential reader of one segment file. A record is a checksum of the
 * rest, the payload length, the index, the timestamp and the payload.
 */
final class RecordScanner {
  static final int HEADER_BYTES = 24;

  private final DiskFile file;
  private final long term;
  private byte[] buffer;
  private int bufferPosition;
  private int bufferLimit;
  private long nextIndex;
  private long nextOffset;
  private long timestampMillis;
  private int payloadLength;

  /** Creates a scanner at the first record of {@code segment}. */
  RecordScanner(DiskFile file, Segment segment, int bufferBytes) {
    this.file = file;
    this.term = segment.term;
    this.nextIndex = segment.firstIndex;
    this.buffer = new byte[bufferBytes];
  }

  static void writeRecord(LogEntry entry, ByteWriter writer) {
    writeHeader(entry, writer);
    writer.writeRaw(entry.payload());
  }

  /** Writes the part of a record that precedes its payload. */
  static void writeHeader(LogEntry entry, ByteWriter writer) {
    int start = writer.size();
    writer.writeInt(0);
    writer.writeInt(entry.payload().length);
    writer.writeLong(entry.index());
    writer.writeLong(entry.timestampMillis());
    CRC32C checksum = new CRC32C();
    checksum.update(writer.array(), start + Integer.BYTES, HEADER_BYTES - Integer.BYTES);
    checksum.update(entry.payload());
    writer.setInt(start, (int) checksum.getValue());
  }

  /** Before the first {@link #advance}, skips to {@link SparseIndex#findPoint}. */
  void seek(SparseIndex index, long maxIndex, long timeLimit) {
    int point = index.findPoint(maxIndex, timeLimit);
    if (point >= 0) {
      seek(index.getIndex(point), index.getOffset(point));
    }
  }

  /** Before the first {@link #advance}, skips to record {@code index} at {@code offset}. */
  void seek(long index, long offset) {
    nextIndex = index;
    nextOffset = offset;
  }

  /** Reads the next record, or returns false and stays if no valid record of that index follows. */
  boolean advance() {
    if (!fillBuffer(HEADER_BYTES)) {
      return false;
    }
    ByteReader header = new ByteReader(buffer, bufferPosition, HEADER_BYTES);
    int checksum = header.readInt();
    int length = header.readInt();
    if (header.readLong() != nextIndex || length < 0 || length > LogEntry.MAX_PAYLOAD_BYTES) {
      return false;
    }
    long recordTimestampMillis = header.readLong();
    int recordBytes = HEADER_BYTES + length;
    if (!fillBuffer(recordBytes)
        || checksum
            != Checksums.compute(
                buffer, bufferPosition + Integer.BYTES, recordBytes - Integer.BYTES)) {
      return false;
    }
    timestampMillis = recordTimestampMillis;
    payloadLength = length;
    bufferPosition += recordBytes;
    nextOffset += recordBytes;
    nextIndex++;
    return true;
  }

  /** Advances until {@code index} is next, and returns false if a damaged record is in the way. */
  boolean advanceTo(long index) {
    while (nextIndex < index) {
      if (!advance()) {
        return false;
      }
    }
    return true;
  }

  long nextIndex() {
    return nextIndex;
  }

  long nextOffset() {
    return nextOffset;
  }

  /** Returns the timestamp of the record that {@link #advance} has just read. */
  long timestampMillis() {
    return timestampMillis;
  }

  /** Passes the record that {@link #advance} has just read, and returns its payload's length. */
  int visitEntry(LogCursor.Visitor visitor) {
    ByteReader payload = new ByteReader(buffer, bufferPosition - payloadLength, payloadLength);
    visitor.visitEntry(term, nextIndex - 1, timestampMillis, payload);
    return payloadLength;
  }

  private boolean fillBuffer(int requiredBytes) {
    int buffered = bufferLimit - bufferPosition;
    if (buffered >= requiredBytes) {
      return true;
    }
    if (requiredBytes > buffer.length && nextOffset + requiredBytes > file.size()) {
      return false;
    }
    byte[] target = requiredBytes > buffer.length ? new byte[requiredBytes] : buffer;
    System.arraycopy(buffer, bufferPosition, target, 0, buffered);
    buffer = target;
    bufferPosition = 0;
    bufferLimit =
        buffered
            + file.readUntilError(
                nextOffset + buffered, buffer, buffered, buffer.length - buffered);
    return bufferLimit >= requiredBytes;
  }
}
