package io.schemalog.agent.stream;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.stream.LogMark;
import io.schemalog.protocol.stream.StreamRecord;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.replication.LogCursor;
import io.schemalog.replication.LogReadException;
import io.schemalog.replication.LogReader;

/** Reads the retained log for one reader, a slice at a time, on the background thread. */
final class LogScan {
  /** A buffer that a large entry has grown beyond this is not reused. */
  private static final int MAX_RETAINED_BYTES = 512 << 10;

  private static final ThreadLocal<ByteWriter> WRITER = ThreadLocal.withInitial(ByteWriter::new);

  private final LogCursor cursor;
  private final EntryTranslator translator;
  private final TableFilter filter;
  private LogPosition position;
  private long positionTimestampMillis;
  private long positionChecksum;

  LogScan(LogReader log, EntryTranslator translator, LogPosition after, TableFilter filter) {
    this.translator = translator;
    this.cursor = log.openCursor(after.index() + 1);
    this.position = after;
    this.filter = filter;
  }

  /**
   * Reads about {@code maxBytes} of entries.
   *
   * @param history has every change through {@code throughIndex}, and is not pruned past the cursor
   * @throws LogReadException if this server cannot read the next entry
   */
  Slice readSlice(SchemaHistory history, long throughIndex, int maxBytes) {
    SchemaHistory known = history.advanceTo(throughIndex);
    long firstIndex = cursor.nextIndex();
    ByteWriter writer = WRITER.get();
    writer.clear();
    cursor.scan(
        throughIndex,
        maxBytes,
        (term, index, timestampMillis, payload) -> {
          position = new LogPosition(position.shard(), term, index);
          positionTimestampMillis = timestampMillis;
          positionChecksum = LogMark.computeChecksum(timestampMillis, payload);
          int offset = writer.size();
          translator.translate(position, timestampMillis, payload, known, writer);
          filterRecord(writer, offset);
        });
    if (cursor.nextIndex() == firstIndex) {
      // The member has applied the entry from a checkpoint, and is still copying the log.
      throw new LogReadException(LogReadException.Reason.PRUNED, firstIndex);
    }
    if (writer.array().length > MAX_RETAINED_BYTES) {
      WRITER.remove();
    }
    return new Slice(
        new LogMark(position, positionChecksum), positionTimestampMillis, writer.toByteArray());
  }

  /** Replaces the record at {@code offset}, if any, by the part that the filter selects. */
  private void filterRecord(ByteWriter writer, int offset) {
    if (writer.size() > offset && !filter.selectsAll()) {
      StreamRecord record =
          StreamRecord.CODEC.decode(new ByteReader(writer.array(), offset, writer.size() - offset));
      writer.truncate(offset);
      StreamRecord.encodeSelected(record, filter, writer);
    }
  }
}
