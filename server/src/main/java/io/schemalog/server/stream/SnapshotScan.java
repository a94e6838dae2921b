package io.schemalog.server.stream;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.protocol.stream.StreamRecord;
import io.schemalog.protocol.stream.TableFilter;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a row snapshot for one reader, in table name order, on the background thread. */
final class SnapshotScan {
  private final StreamSource.RowSnapshot snapshot;
  private final SchemaHistory history;
  private final LogPosition position;
  private final TableFilter filter;
  private final long timestampMillis = System.currentTimeMillis();
  private @Nullable Iterator<Map.Entry<String, TableVersion>> tables;
  private Map.@Nullable Entry<String, TableVersion> table;
  private Iterator<byte[]> rows = Collections.emptyIterator();
  private long rowNumber;
  private boolean complete;

  SnapshotScan(
      StreamSource.RowSnapshot snapshot,
      SchemaHistory history,
      LogPosition position,
      TableFilter filter) {
    this.snapshot = snapshot;
    this.history = history.advanceTo(position.index());
    this.position = position;
    this.filter = filter;
  }

  boolean isComplete() {
    return complete;
  }

  /** Reads about {@code maxBytes} of rows. */
  Slice readSlice(int maxBytes) {
    ByteWriter writer = new ByteWriter(maxBytes + maxBytes / 4);
    ByteWriter images = new ByteWriter();
    while (writer.size() < maxBytes && findNextRow()) {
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
    if (complete) {
      snapshot.close();
    }
    return new Slice(position, timestampMillis, writer.toByteArray());
  }

  private boolean findNextRow() {
    if (tables == null) {
      tables = history.getVersionsAt(position.index()).entrySet().iterator();
    }
    while (!rows.hasNext() && tables.hasNext()) {
      table = tables.next();
      if (filter.matches(table.getKey())) {
        rows = snapshot.scanRows(table.getValue());
      }
    }
    complete = !rows.hasNext();
    return !complete;
  }
}
