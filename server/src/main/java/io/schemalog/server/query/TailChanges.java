package io.schemalog.server.query;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.LogTail;
import io.schemalog.server.storage.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The tables and rows that the entries of one {@link LogTail} change. Owned by the event loop. */
final class TailChanges {
  private record EntryId(long term, long index) {}

  private final LogTail tail;
  private final Map<EntryId, LogRecord> schemaChanges = new HashMap<>();
  private final Set<String> alteredTables = new HashSet<>();
  private final Map<String, List<RowBatch>> batchesByTable = new HashMap<>();
  private final Map<String, NavigableSet<byte[]>> keysByTable = new HashMap<>();

  /** {@code previous} saves decoding its schema changes again, for each read during a migration. */
  TailChanges(LogTail tail, @Nullable TailChanges previous) {
    this.tail = tail;
    for (LogEntry entry : tail.entries()) {
      EntryId id = new EntryId(entry.term(), entry.index());
      LogRecord known = previous == null ? null : previous.schemaChanges.get(id);
      LogRecord record = known != null ? known : LogRecord.decode(entry.payload());
      if (record instanceof LogRecord.SchemaChanged(SchemaChange change)) {
        schemaChanges.put(id, record);
        change.tables().forEach(table -> alteredTables.add(table.name()));
      } else if (record instanceof LogRecord.Transaction transaction) {
        for (RowBatch batch : transaction.batches()) {
          batchesByTable.computeIfAbsent(batch.table(), _ -> new ArrayList<>()).add(batch);
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  boolean describes(LogTail other) {
    return tail == other;
  }

  /**
   * Returns the primary keys of the changed rows of {@code table}, which are not modified later, or
   * null if its definition changes.
   *
   * @param layout the table's applied layout
   */
  @Nullable NavigableSet<byte[]> findChangedKeys(String table, TableLayout layout) {
    return alteredTables.contains(table)
        ? null
        : keysByTable.computeIfAbsent(table, _ -> collectKeys(table, layout));
  }

  private NavigableSet<byte[]> collectKeys(String table, TableLayout layout) {
    NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    for (RowBatch batch : batchesByTable.getOrDefault(table, List.of())) {
      for (RowImages row : batch.decodeRows()) {
        if (row.before() != null) {
          keys.add(layout.encodePrimaryKey(row.before()));
        }
        if (row.after() != null) {
          keys.add(layout.encodePrimaryKey(row.after()));
        }
      }
    }
    return keys;
  }
}
