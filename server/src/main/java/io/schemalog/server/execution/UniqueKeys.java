package io.schemalog.server.execution;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.catalog.value.ValueText;
import io.schemalog.codec.ByteWriter;
import io.schemalog.plan.StatementMemory;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** A table's rows as a statement has changed them so far, looked up by primary and unique keys. */
public final class UniqueKeys {
  /** An existing row that has the same value in {@code index} as a new one. */
  record Conflict(IndexDefinition index, StoredRow existing) {}

  private record Entry(String indexName, HashedKey key) {}

  /** The heap that a map's entry and its wrappers take beyond the key. */
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final TableReader table;
  private final StatementMemory memory;
  private final TableKeys keys;

  /** The changed rows by primary key; a deleted row is null. They hide the table's rows. */
  private final Map<HashedKey, byte @Nullable []> changedRows = new HashMap<>();

  private final Map<Entry, StoredRow> changedRowsByUniqueKey = new HashMap<>();

  UniqueKeys(TableReader table, TableKeys keys, StatementMemory memory) {
    this.memory = memory;
    this.table = table;
    this.keys = keys;
  }

  /**
   * Checks a transaction's changes against the unique keys of the rows that others have written
   * since. Locks are on primary keys, so they do not prevent such a duplicate. Intermediate rows
   * count too, because stream readers apply every change in order.
   *
   * @throws SqlException 1062
   */
  public static void check(TableReader table, List<RowChange> changes) {
    TableKeys keys = TableKeys.of(table.definition());
    if (keys.uniqueKeys().isEmpty()) {
      return;
    }
    UniqueKeys rows = new UniqueKeys(table, keys, StatementMemory.UNACCOUNTED);
    for (RowChange change : changes) {
      rows.removeRow(change.key());
      byte[] row = change.after();
      if (row != null) {
        rows.addRow(new StoredRow(change.key(), row));
      }
    }
  }

  void removeRow(byte[] key) {
    byte[] changedRow = changedRows.put(new HashedKey(key), null);
    if (changedRow != null) {
      for (TableKeys.Key uniqueKey : keys.uniqueKeys()) {
        changedRowsByUniqueKey.remove(toEntry(uniqueKey, uniqueKey.codec().encode(changedRow)));
      }
    }
  }

  /** Adds {@code stored}, or throws error 1062 if it duplicates a key. */
  void addRow(StoredRow stored) {
    Conflict conflict = findConflict(stored);
    if (conflict != null) {
      throw createDuplicateError(
          keys.definition(), conflict.index(), stored.row(), conflict.index().name());
    }
    memory.reserve(ENTRY_OVERHEAD_BYTES);
    changedRows.put(new HashedKey(stored.key()), stored.row());
    for (TableKeys.Key uniqueKey : keys.uniqueKeys()) {
      byte[] indexKey = uniqueKey.codec().encode(stored.row());
      memory.reserve((long) ENTRY_OVERHEAD_BYTES + indexKey.length);
      changedRowsByUniqueKey.put(toEntry(uniqueKey, indexKey), stored);
    }
  }

  @Nullable Conflict findConflict(StoredRow candidate) {
    HashedKey key = new HashedKey(candidate.key());
    byte[] row =
        changedRows.containsKey(key) ? changedRows.get(key) : table.getRow(candidate.key());
    if (row != null) {
      return new Conflict(keys.primaryKey().index(), new StoredRow(candidate.key(), row));
    }
    for (TableKeys.Key uniqueKey : keys.uniqueKeys()) {
      ByteWriter indexKey = new ByteWriter(32);
      boolean hasNull = uniqueKey.codec().writeKey(candidate.row(), indexKey);
      StoredRow existing = hasNull ? null : findRow(uniqueKey, indexKey.toByteArray());
      if (existing != null) {
        return new Conflict(uniqueKey.index(), existing);
      }
    }
    return null;
  }

  private @Nullable StoredRow findRow(TableKeys.Key uniqueKey, byte[] indexKey) {
    StoredRow changed = changedRowsByUniqueKey.get(toEntry(uniqueKey, indexKey));
    if (changed != null) {
      return changed;
    }
    Iterator<StoredRow> indexed = table.scanIndex(uniqueKey.index(), KeyRange.ofPrefix(indexKey));
    Iterator<StoredRow> rows = indexed == null ? table.scanRows(KeyRange.ALL, false) : indexed;
    while (rows.hasNext()) {
      StoredRow stored = rows.next();
      if (!changedRows.containsKey(new HashedKey(stored.key()))
          && Arrays.equals(uniqueKey.codec().encode(stored.row()), indexKey)) {
        return stored;
      }
    }
    return null;
  }

  private static Entry toEntry(TableKeys.Key uniqueKey, byte[] indexKey) {
    return new Entry(uniqueKey.index().name(), new HashedKey(indexKey));
  }

  /** Returns error 1062 for the values that {@code row} has in {@code index}. */
  public static SqlException createDuplicateError(
      TableDefinition definition, IndexDefinition index, byte[] row, String keyName) {
    StringJoiner entry = new StringJoiner("-");
    for (IndexDefinition.KeyPart part : index.parts()) {
      int ordinal = definition.findOrdinalById(part.columnId());
      ColumnType type = definition.columnTypes().get(ordinal);
      Object value = new RowCursor().reset(row).seek(ordinal).getValue(type);
      entry.add(ValueText.format(requireNonNull(value), type));
    }
    return new SqlException(
        SqlError.DUPLICATE_ENTRY,
        "Duplicate entry '%.192s' for key '%s'".formatted(entry, keyName));
  }
}
