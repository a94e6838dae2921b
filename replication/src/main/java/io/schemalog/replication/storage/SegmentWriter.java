package io.schemalog.replication.storage;

import io.schemalog.codec.ByteWriter;
import io.schemalog.replication.LogEntry;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Appends to the active segment. Owned by the event loop, or by a file operation. The file is
 * extended with zeros ahead of the records, so that most syncs change no file system metadata,
 * unless the shared log takes their place.
 */
final class SegmentWriter {
  private static final byte[] ZEROS = new byte[64 << 10];
  private static final int MAX_PREALLOCATION_INTERVALS = 16;

  /** More bytes are worth a sync of their own, and would delay the other members' commits. */
  private static final int MAX_UNSYNCED_COPY_BYTES = 32 << 10;

  final Segment segment;

  private final Supplier<DiskFile> opener;
  private final SyncSequence syncs;
  private final int indexIntervalBytes;
  private @Nullable DiskFile openFile;
  private SparseIndex index = SparseIndex.EMPTY;
  private final ByteWriter buffer = new ByteWriter();

  /** The bytes from {@link #unsyncedOffset} on, unless they are too many. */
  private final ByteWriter unsyncedCopy = new ByteWriter();

  private long unsyncedOffset;
  private long writtenBytes;
  private long allocatedBytes;
  private boolean preallocates = true;
  private long lastIndex;
  private long lastTimestampMillis;

  /**
   * Scans the valid records of the segment's file, up to {@code maxIndex}. {@code opener} is first
   * called when the file is needed, so a new segment's file need not exist yet.
   */
  SegmentWriter(
      Supplier<DiskFile> opener,
      SyncSequence syncs,
      Segment segment,
      long maxIndex,
      int indexIntervalBytes) {
    this.syncs = syncs;
    this.segment = segment;
    this.opener = opener;
    this.indexIntervalBytes = indexIntervalBytes;
    lastIndex = segment.firstIndex - 1;
    lastTimestampMillis = segment.firstTimestampMillis;
    if (lastIndex < maxIndex) {
      RecordScanner scanner = new RecordScanner(getFile(), segment, 4 * indexIntervalBytes);
      while (lastIndex < maxIndex && scanner.advance()) {
        recordEntry(scanner.timestampMillis());
        writtenBytes = scanner.nextOffset();
      }
    }
    allocatedBytes = writtenBytes;
    unsyncedOffset = writtenBytes;
  }

  /**
   * Returns the bytes that were written since {@link #clearUnsyncedBytes}, unless they are many.
   */
  @Nullable ByteWriter findUnsyncedBytes() {
    return unsyncedOffset + unsyncedCopy.size() == writtenBytes ? unsyncedCopy : null;
  }

  long getUnsyncedOffset() {
    return unsyncedOffset;
  }

  /** {@code isShared} tells that the shared log has taken the bytes, so that no sync follows. */
  void clearUnsyncedBytes(boolean isShared) {
    preallocates = !isShared;
    unsyncedCopy.clear();
    unsyncedOffset = writtenBytes;
  }

  synchronized DiskFile getFile() {
    if (openFile == null) {
      openFile = opener.get();
    }
    return openFile;
  }

  synchronized void close() {
    if (openFile != null) {
      openFile.close();
    }
  }

  long lastIndex() {
    return lastIndex;
  }

  long lastTimestampMillis() {
    return lastTimestampMillis;
  }

  long sizeBytes() {
    return writtenBytes + buffer.size();
  }

  /** Returns whether something other than preallocated zeros follows the scanned records. */
  boolean hasInvalidTail() {
    byte[] header = new byte[RecordScanner.HEADER_BYTES];
    getFile().readUntilError(writtenBytes, header, 0, header.length);
    return !Arrays.equals(header, 0, header.length, ZEROS, 0, header.length);
  }

  /**
   * Writes the scanned records again. After a failed sync, Linux keeps their pages cached but marks
   * them clean, so the next process can read records that no sync would make durable.
   */
  void rewriteRecords() {
    byte[] chunk = new byte[ZEROS.length];
    for (long position = 0; position < writtenBytes; position += chunk.length) {
      int length = (int) Math.min(chunk.length, writtenBytes - position);
      getFile().write(position, chunk, 0, getFile().read(position, chunk, 0, length));
    }
  }

  /** Durably removes everything after the records. */
  void trimAndSync() {
    write();
    getFile().truncate(writtenBytes);
    allocatedBytes = writtenBytes;
    syncs.sync(getFile());
  }

  void append(LogEntry entry) {
    recordEntry(entry.timestampMillis());
    byte[] payload = entry.payload();
    if (payload.length >= ZEROS.length) {
      RecordScanner.writeHeader(entry, buffer);
      writeBuffer();
      getFile().write(writtenBytes, payload, 0, payload.length);
      writtenBytes += payload.length;
    } else {
      RecordScanner.writeRecord(entry, buffer);
      if (buffer.size() >= ZEROS.length) {
        write();
      }
    }
  }

  /** Passes the appended records to the operating system and shows them to readers. */
  void write() {
    writeBuffer();
    if (preallocates && writtenBytes > allocatedBytes) {
      preallocate();
    }
    segment.sizeBytes = writtenBytes;
    segment.activeIndex = index;
  }

  /** Makes the segment durable and moves its sparse index to a file, which needs no sync. */
  void seal(Disk disk) {
    trimAndSync();
    ByteWriter content = index.encode();
    try (DiskFile indexFile = disk.createFile(segment.indexFileName())) {
      indexFile.write(0, content.array(), 0, content.size());
    }
    segment.activeIndex = null;
  }

  private void writeBuffer() {
    if (writtenBytes + buffer.size() - unsyncedOffset <= MAX_UNSYNCED_COPY_BYTES) {
      unsyncedCopy.writeRaw(buffer.array(), 0, buffer.size());
    }
    getFile().write(writtenBytes, buffer.array(), 0, buffer.size());
    writtenBytes += buffer.size();
    buffer.clear();
  }

  private void recordEntry(long timestampMillis) {
    lastIndex++;
    lastTimestampMillis = timestampMillis;
    if (sizeBytes() - index.lastOffset() >= indexIntervalBytes) {
      index = index.withPoint(lastIndex, timestampMillis, sizeBytes());
    }
  }

  /** The step grows with the file, since an idle member should occupy little. */
  private void preallocate() {
    long end =
        writtenBytes
            + Math.clamp(
                writtenBytes, indexIntervalBytes, MAX_PREALLOCATION_INTERVALS * indexIntervalBytes);
    for (long position = writtenBytes; position < end; position += ZEROS.length) {
      getFile().write(position, ZEROS, 0, (int) Math.min(ZEROS.length, end - position));
    }
    allocatedBytes = end;
  }
}
