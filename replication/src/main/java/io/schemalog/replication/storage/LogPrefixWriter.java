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
  private final FileOperations fileOperations;
  private final SegmentReader reader;
  private final int indexIntervalBytes;
  private @Nullable SegmentWriter writer;

  /** The base index at which the unfinished segment is to end. */
  private long targetIndex;

  LogPrefixWriter(
      Disk disk,
      SyncSequence syncs,
      FileOperations fileOperations,
      SegmentReader reader,
      int indexIntervalBytes) {
    this.disk = disk;
    this.syncs = syncs;
    this.fileOperations = fileOperations;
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
   * @param extensionListener runs once a finished segment is part of the log
   */
  public boolean storeEntries(
      long previousTerm, List<LogEntry> entries, Runnable extensionListener) {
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
              () -> disk.createFile(DOWNLOAD_NAME),
              syncs,
              segment,
              first.index() - 1,
              indexIntervalBytes);
      targetIndex = baseIndex;
    }
    entries.stream().takeWhile(entry -> entry.index() <= baseIndex).forEach(writer::append);
    writer.write();
    if (writer.lastIndex() == baseIndex) {
      SegmentWriter finished = writer;
      fileOperations.submit(
          () -> {
            finished.seal(disk);
            disk.rename(DOWNLOAD_NAME, finished.segment.fileName);
            disk.syncDirectory();
          },
          () -> {
            reader.segments = reader.segments.withFirst(finished.segment);
            close();
            extensionListener.run();
          });
    }
    return true;
  }

  /** Abandons an unfinished segment. */
  public void close() {
    if (writer != null) {
      writer.close();
      writer = null;
    }
  }
}
