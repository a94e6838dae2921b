package io.schemalog.replication.storage;

import io.schemalog.replication.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Extends a log backward, one segment at a time. A segment gets its name only once it is durable
 * and reaches the log's base, so a crash leaves no gap. Owned by the event loop.
 */
public final class LogPrefixWriter {
  private static final String DOWNLOAD_NAME = "segment.download";

  private final Disk disk;
  private final SyncSequence syncs;
  private final SegmentReader reader;
  private final int indexIntervalBytes;
  private @Nullable SegmentWriter writer;

  /** The base index at which the unfinished segment is to end. */
  private long targetIndex;

  LogPrefixWriter(Disk disk, SyncSequence syncs, SegmentReader reader, int indexIntervalBytes) {
    this.disk = disk;
    this.syncs = syncs;
    this.reader = reader;
    this.indexIntervalBytes = indexIntervalBytes;
  }

  /** Returns the index that continues the unfinished segment, or 0 if a new one is to begin. */
  public long getNextIndex() {
    return writer != null && targetIndex == reader.baseIndex() ? writer.lastIndex() + 1 : 0;
  }

  /**
   * Stores consecutive {@code entries} through the base index. Returns false if they neither
   * continue nor can begin the segment that ends there.
   *
   * @param previousTerm the term of the entry before the first
   */
  public boolean storeEntries(long previousTerm, List<LogEntry> entries) {
    LogEntry first = entries.getFirst();
    long baseIndex = reader.baseIndex();
    if (first.index() > baseIndex
        || first.term() != reader.segments.getTerm(baseIndex)
        || (getNextIndex() != 0 && getNextIndex() != first.index())) {
      return false;
    }
    if (writer == null || targetIndex != baseIndex) {
      close();
      Segment segment =
          new Segment(first.index(), first.term(), previousTerm, first.timestampMillis());
      writer =
          new SegmentWriter(
              disk.createFile(DOWNLOAD_NAME),
              syncs,
              segment,
              first.index() - 1,
              indexIntervalBytes);
      targetIndex = baseIndex;
    }
    entries.stream().takeWhile(entry -> entry.index() <= baseIndex).forEach(writer::append);
    writer.write();
    if (writer.lastIndex() == baseIndex) {
      writer.seal(disk);
      disk.rename(DOWNLOAD_NAME, writer.segment.fileName);
      disk.syncDirectory();
      reader.segments = reader.segments.withFirst(writer.segment);
      close();
    }
    return true;
  }

  /** Abandons an unfinished segment. */
  public void close() {
    if (writer != null) {
      writer.file.close();
      writer = null;
    }
  }
}
