package io.schemalog.agent.stream;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.SourceRecord;
import io.schemalog.protocol.stream.StreamRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins a log entry with the schema history at that entry's own position. Row batches are copied
 * from the log as bytes. Thread-safe.
 */
final class EntryTranslator {
  private final VersionCache versions = new VersionCache();

  /**
   * Appends the encoded {@link StreamRecord} of the entry at {@code position}, unless it changes
   * neither rows nor tables.
   *
   * @param history must cover the entry's index
   */
  void translate(
      LogPosition position,
      long timestampMillis,
      ByteReader payload,
      SchemaHistory history,
      ByteWriter writer) {
    boolean isFollowed =
        payload.remaining() > 0 && payload.array()[payload.position()] == LogRecord.FOLLOWED_TAG;
    // This also consumes the tag of any other record.
    if (LogRecord.Transaction.skipToBatches(payload)) {
      int batchCount = payload.readLength();
      StreamRecord.Rows.encodePrefix(position, timestampMillis, batchCount, writer);
      long rowNumber = 0;
      for (int count = 0; count < batchCount; count++) {
        int offset = payload.position();
        RowBatch.Header batch = RowBatch.Header.skipBatch(payload);
        TableVersion version = versions.getVersion(batch, position, history);
        StreamRecord.TableRows.encodePrefix(version.fingerprint(), rowNumber, writer);
        writer.writeRaw(payload.array(), offset, payload.position() - offset);
        rowNumber += batch.rowCount();
      }
      payload.requireEnd();
      return;
    }
    SavedChange change = history.findChange(position.index());
    if (isFollowed) {
      SourceRecord source = SourceRecord.decode(payload);
      if (change != null || !source.batches().isEmpty()) {
        StreamRecord content =
            change != null
                ? translateChange(change, timestampMillis)
                : translateMysqlRows(position, timestampMillis, source, history);
        StreamRecord.CODEC.encode(
            new StreamRecord.Committed(content, source.getCommitMillis(timestampMillis)), writer);
      }
    } else if (change != null) {
      StreamRecord.CODEC.encode(translateChange(change, timestampMillis), writer);
    }
  }

  private StreamRecord translateMysqlRows(
      LogPosition position, long timestampMillis, SourceRecord source, SchemaHistory history) {
    List<StreamRecord.TableRows> tables = new ArrayList<>(source.batches().size());
    long rowNumber = source.firstRowNumber();
    for (RowBatch batch : source.batches()) {
      RowBatch.Header header =
          new RowBatch.Header(batch.table(), batch.versionIndex(), batch.rowCount());
      tables.add(
          new StreamRecord.TableRows(
              versions.getVersion(header, position, history).fingerprint(), rowNumber, batch));
      rowNumber += batch.rowCount();
    }
    StreamRecord.Rows rows = new StreamRecord.Rows(position, timestampMillis, tables);
    return new StreamRecord.MysqlRows(rows, source.gtid().toString(), source.laterTables());
  }

  private static StreamRecord translateChange(SavedChange change, long timestampMillis) {
    List<StreamRecord.TableEffect> tables = new ArrayList<>();
    for (TableTransition table : change.tables()) {
      tables.add(
          new StreamRecord.TableEffect(
              table.name(),
              getFingerprint(table.before()),
              getFingerprint(table.after()),
              table.sourceName(),
              table.fillValues()));
    }
    return new StreamRecord.Ddl(
        change.position(),
        timestampMillis,
        change.changeId(),
        change.ddl(),
        change.rolloutId(),
        tables);
  }

  private static @Nullable Fingerprint getFingerprint(@Nullable TableVersion version) {
    return version == null ? null : version.fingerprint();
  }
}
