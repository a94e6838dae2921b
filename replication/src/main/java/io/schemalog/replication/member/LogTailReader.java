package io.schemalog.replication.member;

import io.schemalog.replication.LogEntry;
import io.schemalog.replication.LogTail;
import io.schemalog.replication.storage.SegmentLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the end of the log, once for as long as it is unchanged. Event loop only. */
final class LogTailReader {
  /** A longer tail, as of a delayed replica, would keep the event loop from an election. */
  private static final int MAX_ENTRY_COUNT = 1024;

  private static final int MAX_BYTES = 512 << 10;

  private record Range(long membership, long afterIndex, long lastIndex, long lastTerm) {}

  private final SegmentLog log;
  private @Nullable Range range;
  private @Nullable LogTail tail;

  LogTailReader(SegmentLog log) {
    this.log = log;
  }

  /** Returns the entries after {@code afterIndex}, or null if they are too many or unreadable. */
  @Nullable LogTail readTail(long membership, long afterIndex) {
    Range requested = new Range(membership, afterIndex, log.lastIndex(), log.lastTerm());
    if (!requested.equals(range)) {
      range = requested;
      List<LogEntry> entries = readEntries(afterIndex);
      tail = entries == null ? null : new LogTail(membership, entries);
    }
    return tail;
  }

  private @Nullable List<LogEntry> readEntries(long afterIndex) {
    if (afterIndex < log.baseIndex() || log.lastIndex() - afterIndex > MAX_ENTRY_COUNT) {
      return null;
    }
    List<LogEntry> entries = new ArrayList<>();
    long byteCount = 0;
    while (afterIndex + entries.size() < log.lastIndex()) {
      List<LogEntry> batch = log.readEntries(afterIndex + entries.size() + 1, MAX_BYTES);
      byteCount += batch.stream().mapToLong(LogEntry::footprintBytes).sum();
      if (batch.isEmpty() || byteCount > MAX_BYTES) {
        return null;
      }
      entries.addAll(batch);
    }
    return entries;
  }
}
