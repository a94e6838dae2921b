package io.schemalog.agent.stream;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.protocol.stream.LogMark;
import io.schemalog.protocol.stream.StreamRecord;
import io.schemalog.protocol.stream.TableFilter;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads a snapshot for one reader on the background thread: in name order, each table's definition
 * and then its rows.
 */
final class SnapshotScan {
  private final StreamSource.RowSnapshot snapshot;
  private final SchemaHistory history;
  private final LogPosition position;
  private final TableFilter filter;
  private final long timestampMillis;
  private @Nullable Iterator<Map.Entry<String, TableVersion>> tables;
  private Map.@Nullable Entry<String, TableVersion> table;
  private Iterator<byte[]> rows = Collections.emptyIterator();
  private long rowNumber;
  private boolean complete;

  SnapshotScan(
      StreamSource.RowSnapshot snapshot,
      SchemaHistory history,
      LogPosition position,
      TableFilter filter,
      long timestampMillis) {
    this.snapshot = snapshot;
    this.history = history.advanceTo(position.index());
    this.position = position;
    this.filter = filter;
    this.timestampMillis = timestampMillis;
  }

  @Nullable Executor findExecutor() {
    return snapshot.findExecutor();
  }

  boolean isComplete() {
    return complete;
  }

  /** Reads about {@code maxBytes} of rows. */
  Slice readSlice(int maxBytes) {
    ByteWriter writer = new ByteWriter(maxBytes + maxBytes / 4);
    ByteWriter images = new ByteWriter();
    while (writer.size() < maxBytes && !complete) {
      if (!rows.hasNext()) {
        startNextTable(writer);
        continue;
      }
      images.clear();
      int rowCount = 0;
      for (; writer.size() + images.size() < maxBytes && rows.hasNext(); rowCount++) {
        images.writeByte(RowImages.HAS_AFTER);
        images.writeBytes(rows.next());
      }
      TableVersion version = requireNonNull(table).getValue();
      RowBatch batch =
          new RowBatch(table.getKey(), version.index(), rowCount, images.toByteArray());
      StreamRecord.TableRows part =
          new StreamRecord.TableRows(version.fingerprint(), rowNumber, batch);
      StreamRecord.CODEC.encode(
          new StreamRecord.Rows(position, timestampMillis, List.of(part)), writer);
      rowNumber += rowCount;
    }
    return new Slice(
        new LogMark(position, LogMark.NO_CHECKSUM), timestampMillis, writer.toByteArray());
  }

  void close() {
    snapshot.close();
  }

  private void startNextTable(ByteWriter writer) {
    if (tables == null) {
      tables = history.getVersionsAt(position.index()).entrySet().iterator();
    }
    while (tables.hasNext()) {
      table = tables.next();
      if (filter.matches(table.getKey())) {
        rows = snapshot.scanRows(table.getKey(), table.getValue());
        StreamRecord.CODEC.encode(
            StreamRecord.Ddl.createSnapshotDefinition(
                position, timestampMillis, table.getKey(), table.getValue().fingerprint()),
            writer);
        return;
      }
    }
    complete = true;
  }
}
