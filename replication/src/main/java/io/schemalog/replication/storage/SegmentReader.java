package io.schemalog.replication.storage;

import static io.schemalog.replication.ReplicatedLog.NO_TERM;

import io.schemalog.replication.LogCursor;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.LogReadException;
import io.schemalog.replication.LogReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads segments on any thread, without locks: it works on an immutable list, opens its own file
 * handles, and verifies each record's index and checksum.
 */
final class SegmentReader implements LogReader {
  private final Disk disk;
  private final int indexIntervalBytes;
  private final LongConsumer damageListener;

  /** Written by the event loop. */
  volatile SegmentList segments;

  /** Written by the event loop. */
  volatile long readableIndex;

  SegmentReader(
      Disk disk, SegmentList segments, int indexIntervalBytes, LongConsumer damageListener) {
    this.disk = disk;
    this.segments = segments;
    this.readableIndex = segments.baseIndex();
    this.indexIntervalBytes = indexIntervalBytes;
    this.damageListener = damageListener;
  }

  @Override
  public long baseIndex() {
    return segments.baseIndex();
  }

  @Override
  public long readableIndex() {
    return readableIndex;
  }

  @Override
  public long findTerm(long index) {
    // The list is read second, so that it is at least as recent as the limit.
    long limit = readableIndex;
    SegmentList list = segments;
    return index < list.baseIndex() || index > limit ? NO_TERM : list.getTerm(index);
  }

  @Override
  public long findLastIndexBefore(long timestampMillis) {
    long limit = readableIndex;
    SegmentList list = segments;
    int position =
        SparseIndex.findLastMatch(
            list.size(),
            candidate ->
                list.get(candidate).firstIndex <= limit
                    && list.get(candidate).firstTimestampMillis < timestampMillis);
    if (position < 0) {
      return list.baseIndex();
    }
    Segment segment = list.get(position);
    long lastIndex = Math.min(limit, list.getIndexLimit(position));
    return scanSegment(
        segment,
        lastIndex,
        scanner -> {
          scanner.seek(segment.loadIndex(disk), lastIndex, timestampMillis);
          while (scanner.nextIndex() <= lastIndex) {
            if (!scanner.advance()) {
              throw reportUnreadable(scanner.nextIndex());
            }
            if (scanner.timestampMillis() >= timestampMillis) {
              return scanner.nextIndex() - 2;
            }
          }
          return lastIndex;
        });
  }

  @Override
  public long findPruneIndexForSize(long maxBytes) {
    long limit = readableIndex;
    SegmentList list = segments;
    int position = list.size() - 1;
    long keptBytes = list.get(position).sizeBytes;
    while (position > 0 && keptBytes + list.get(position - 1).sizeBytes <= maxBytes) {
      position--;
      keptBytes += list.get(position).sizeBytes;
    }
    return Math.min(limit, list.get(position).firstIndex - 1);
  }

  @Override
  public long sizeBytes() {
    return segments.segments().stream().mapToLong(segment -> segment.sizeBytes).sum();
  }

  @Override
  public LogCursor openCursor(long firstIndex) {
    return new Cursor(firstIndex);
  }

  /** Reads at least one entry, from one segment. All through {@code lastIndex} must be written. */
  List<LogEntry> readEntries(long firstIndex, long lastIndex, int maxBytes) {
    List<LogEntry> entries = new ArrayList<>();
    new Cursor(firstIndex).scanEntries(lastIndex, maxBytes, LogCursor.Visitor.collectInto(entries));
    return entries;
  }

  private <T> T scanSegment(Segment segment, long index, Function<RecordScanner, T> action) {
    try (DiskFile file = disk.openForReading(segment.fileName)) {
      if (file == null) {
        throw reportUnreadable(segment.firstIndex);
      }
      return action.apply(new RecordScanner(file, segment, indexIntervalBytes));
    } catch (UncheckedIOException e) {
      LogReadException failure = reportUnreadable(index);
      failure.initCause(e);
      throw failure;
    }
  }

  private LogReadException reportUnreadable(long index) {
    if (index <= baseIndex()) {
      return new LogReadException(LogReadException.Reason.PRUNED, index);
    }
    damageListener.accept(index);
    return new LogReadException(LogReadException.Reason.DAMAGED, index);
  }

  private final class Cursor implements LogCursor {
    private long nextIndex;

    // Where the last scan ended, so that the next in that segment need not load the sparse index.
    private @Nullable Segment lastSegment;
    private long nextOffset;

    Cursor(long firstIndex) {
      nextIndex = firstIndex;
    }

    @Override
    public long nextIndex() {
      return nextIndex;
    }

    @Override
    public void scan(long throughIndex, int maxBytes, Visitor visitor) {
      long lastIndex = Math.min(throughIndex, readableIndex);
      if (nextIndex <= lastIndex) {
        scanEntries(lastIndex, maxBytes, visitor);
      }
    }

    /** Visits the entries that {@link #readEntries} returns. */
    void scanEntries(long lastIndex, int maxBytes, Visitor visitor) {
      SegmentList list = segments;
      if (nextIndex <= list.baseIndex()) {
        throw reportUnreadable(nextIndex);
      }
      int position = list.findPosition(nextIndex);
      Segment segment = list.get(position);
      long limit = Math.min(lastIndex, list.getIndexLimit(position));
      RecordScanner finished =
          scanSegment(
              segment,
              nextIndex,
              scanner -> {
                if (segment.equals(lastSegment)) {
                  scanner.seek(nextIndex, nextOffset);
                } else {
                  scanner.seek(segment.loadIndex(disk), nextIndex, Long.MAX_VALUE);
                }
                if (!scanner.advanceTo(nextIndex) || !scanner.advance()) {
                  throw reportUnreadable(scanner.nextIndex());
                }
                long byteCount = 0;
                do {
                  byteCount += LogEntry.OVERHEAD_BYTES + scanner.visitEntry(visitor);
                } while (byteCount < maxBytes && scanner.nextIndex() <= limit && scanner.advance());
                return scanner;
              });
      lastSegment = segment;
      nextIndex = finished.nextIndex();
      nextOffset = finished.nextOffset();
    }
  }
}
