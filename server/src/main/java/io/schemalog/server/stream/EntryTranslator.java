package io.schemalog.server.stream;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.stream.StreamRecord;
import io.schemalog.replication.LogEntry;
import io.schemalog.server.log.LogRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins a log entry with the schema history at that entry's own position. Thread-safe. */
final class EntryTranslator {
  private final VersionCache versions = new VersionCache();

  /**
   * Returns what readers see of {@code entry}, or null if it changes neither rows nor tables.
   *
   * @param history must cover the entry's index
   */
  @Nullable StreamRecord translate(LogEntry entry, SchemaHistory history) {
    LogPosition position =
        new LogPosition(history.schemaPosition().shard(), entry.term(), entry.index());
    return switch (LogRecord.decode(entry.payload())) {
      case LogRecord.Transaction transaction ->
          new StreamRecord.Rows(
              position,
              entry.timestampMillis(),
              translateRows(transaction.batches(), position, history));
      case LogRecord.SchemaChanged _ -> {
        SavedChange change = history.findChange(entry.index());
        yield change == null ? null : translateChange(change, entry.timestampMillis());
      }
      default -> null;
    };
  }

  private List<StreamRecord.TableRows> translateRows(
      List<RowBatch> batches, LogPosition position, SchemaHistory history) {
    List<StreamRecord.TableRows> tables = new ArrayList<>(batches.size());
    long rowNumber = 0;
    for (RowBatch batch : batches) {
      TableVersion version = versions.getVersion(batch, position, history);
      if (batch.rowCount() > 0) {
        tables.add(new StreamRecord.TableRows(version.fingerprint(), rowNumber, batch));
        rowNumber += batch.rowCount();
      }
    }
    return tables;
  }

  private static StreamRecord translateChange(SavedChange change, long timestampMillis) {
    List<StreamRecord.TableEffect> tables = new ArrayList<>();
    for (TableTransition table : change.tables()) {
      tables.add(
          new StreamRecord.TableEffect(
              table.name(),
              getFingerprint(table.before()),
              getFingerprint(table.after()),
              table.sourceName()));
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
