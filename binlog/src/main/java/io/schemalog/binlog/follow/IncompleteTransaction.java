package io.schemalog.binlog.follow;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.binlog.translate.LoggedRecords;
import io.schemalog.protocol.change.SourceRecord;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.LogReadException;
import io.schemalog.replication.LogReader;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the records of the log's last MySQL transaction on demand. Used by the tailer's thread. */
final class IncompleteTransaction implements LoggedRecords {
  private final LogReader log;
  private final long lastIndex;

  /** 0 until the first record is found. */
  private long nextIndex;

  /** {@code lastIndex} is at or after the transaction's last record. */
  IncompleteTransaction(LogReader log, long lastIndex) {
    this.log = log;
    this.lastIndex = lastIndex;
  }

  @Override
  public @Nullable SourceRecord readRecord() throws IOException {
    if (nextIndex == 0) {
      nextIndex = findFirstIndex();
    }
    SourceRecord record = null;
    while (record == null && nextIndex <= lastIndex) {
      record = readEntry(nextIndex++);
    }
    return record;
  }

  private long findFirstIndex() throws IOException {
    long index = lastIndex;
    for (; index > log.baseIndex(); index--) {
      SourceRecord record = readEntry(index);
      if (record != null && record.firstRowNumber() == 0) {
        return index;
      }
    }
    return index + 1;
  }

  /** Returns null if the entry at {@code index} is of another kind. */
  private @Nullable SourceRecord readEntry(long index) throws IOException {
    try {
      List<LogEntry> entries = log.openCursor(index).read(index, 1);
      if (entries.isEmpty()) {
        throw new IOException("the leader is still copying entry " + index + " of the shard's log");
      }
      return LogRecord.decode(entries.getFirst().payload())
              instanceof LogRecord.Followed(SourceRecord record)
          ? record
          : null;
    } catch (LogReadException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
  }
}
