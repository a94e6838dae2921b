package io.schemalog.replication.storage;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The format of a {@link SharedLog}'s files, and the records found in them. Immutable once read.
 *
 * <p>A segment's first index and term determine every byte of it, so records need no order, and one
 * that is left from an earlier use of a file is as right as a recent one.
 */
public final class SharedLogContent {
  static final int BATCH_HEADER_BYTES = 2 * Integer.BYTES;

  private static final int FORMAT_VERSION = 1;
  private static final Pattern NAME_PATTERN = Pattern.compile("\\d+\\.v(\\d{1,9})\\.wal");

  /** Bytes of a segment, at their offset in its file. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Write(long firstIndex, long term, long offset, byte[] bytes) {}

  private final Map<Long, List<Write>> writesByStream = new HashMap<>();

  /**
   * Adds the batches of a file, up to the first that is torn or damaged.
   *
   * @throws IllegalStateException if the file has an unknown format version
   */
  public void addFile(String fileName, byte[] content) {
    Matcher name = NAME_PATTERN.matcher(fileName);
    if (!name.matches()) {
      throw new IllegalArgumentException(fileName + " is no file of a write-ahead log");
    }
    Checksums.requireVersion(Integer.parseInt(name.group(1)), FORMAT_VERSION, fileName);
    int position = 0;
    while (content.length - position >= BATCH_HEADER_BYTES) {
      ByteReader header = new ByteReader(content, position, BATCH_HEADER_BYTES);
      int checksum = header.readInt();
      int length = header.readInt();
      if (length <= 0
          || length > content.length - position - BATCH_HEADER_BYTES
          || checksum
              != Checksums.compute(content, position + Integer.BYTES, Integer.BYTES + length)) {
        return;
      }
      addBatch(new ByteReader(content, position + BATCH_HEADER_BYTES, length));
      position += BATCH_HEADER_BYTES + length;
    }
  }

  public static boolean isLogFile(String fileName) {
    return NAME_PATTERN.matcher(fileName).matches();
  }

  static String createFileName(int number) {
    return number + ".v" + FORMAT_VERSION + ".wal";
  }

  /** Empties {@code batch}, and leaves room for its header. */
  static void startBatch(ByteWriter batch) {
    batch.clear();
    batch.writeLong(0);
  }

  static void writeRecord(
      ByteWriter batch, long streamId, Segment segment, long offset, ByteWriter bytes) {
    batch.writeLong(streamId);
    batch.writeVarLong(segment.firstIndex);
    batch.writeVarLong(segment.term);
    batch.writeVarLong(offset);
    batch.writeVarInt(bytes.size());
    batch.writeRaw(bytes.array(), 0, bytes.size());
  }

  static void finishBatch(ByteWriter batch) {
    batch.setInt(Integer.BYTES, batch.size() - BATCH_HEADER_BYTES);
    batch.setInt(0, Checksums.compute(batch.array(), Integer.BYTES, batch.size() - Integer.BYTES));
  }

  /** Writes what stream {@code streamId} has logged of {@code segment} to its {@code file}. */
  void replay(long streamId, Segment segment, DiskFile file) {
    for (Write write : writesByStream.getOrDefault(streamId, List.of())) {
      if (write.firstIndex() == segment.firstIndex && write.term() == segment.term) {
        file.write(write.offset(), write.bytes(), 0, write.bytes().length);
      }
    }
  }

  private void addBatch(ByteReader batch) {
    while (batch.remaining() > 0) {
      writesByStream
          .computeIfAbsent(batch.readLong(), _ -> new ArrayList<>())
          .add(
              new Write(
                  batch.readVarLong(),
                  batch.readVarLong(),
                  batch.readVarLong(),
                  batch.readBytes()));
    }
  }
}
