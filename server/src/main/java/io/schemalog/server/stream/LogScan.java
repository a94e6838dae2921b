package io.schemalog.server.stream;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.stream.StreamRecord;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.replication.LogCursor;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.LogReadException;
import io.schemalog.replication.LogReader;
import java.util.List;

/** Reads the retained log for one reader, a slice at a time, on the background thread. */
final class LogScan {
  private final LogCursor cursor;
  private final EntryTranslator translator;
  private final int shard;
  private final TableFilter filter;

  LogScan(LogReader log, EntryTranslator translator, LogPosition after, TableFilter filter) {
    this.translator = translator;
    this.cursor = log.openCursor(after.index() + 1);
    this.shard = after.shard();
    this.filter = filter;
  }

  /**
   * Reads about {@code maxBytes} of entries.
   *
   * @param history has every change through {@code throughIndex}, and is not pruned past the cursor
   * @throws LogReadException if this server cannot read the next entry
   */
  Slice readSlice(SchemaHistory history, long throughIndex, int maxBytes) {
    List<LogEntry> entries = cursor.read(throughIndex, maxBytes);
    if (entries.isEmpty()) {
      // The member has applied the entry from a checkpoint, and is still copying the log.
      throw new LogReadException(LogReadException.Reason.PRUNED, cursor.nextIndex());
    }
    SchemaHistory known = history.advanceTo(throughIndex);
    ByteWriter writer = new ByteWriter(maxBytes + maxBytes / 4);
    for (LogEntry entry : entries) {
      StreamRecord record = translator.translate(entry, known);
      if (record != null) {
        StreamRecord.encodeSelected(record, filter, writer);
      }
    }
    LogEntry last = entries.getLast();
    return new Slice(
        new LogPosition(shard, last.term(), last.index()),
        last.timestampMillis(),
        writer.toByteArray());
  }
}
