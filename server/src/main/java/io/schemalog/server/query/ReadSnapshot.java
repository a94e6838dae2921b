package io.schemalog.server.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.server.execution.ExecutionResult;
import io.schemalog.server.execution.HashedKey;
import io.schemalog.server.execution.KeyRange;
import io.schemalog.server.execution.SelectedColumns;
import io.schemalog.server.execution.StoredRow;
import io.schemalog.server.execution.TableReader;
import io.schemalog.server.storage.ConvertedSnapshot;
import io.schemalog.server.storage.LayoutChanges;
import io.schemalog.server.storage.RowStore;
import io.schemalog.server.storage.SortedView;
import io.schemalog.server.storage.StoreSnapshot;
import io.schemalog.server.storage.StoredTable;
import io.schemalog.server.storage.TableLayout;
import io.schemalog.server.storage.TableView;
import io.schemalog.server.storage.WriteSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot that a transaction's plain SELECTs read, and the rows that they have read. Writing
 * such a row after another transaction has changed it would lose that update, so it is refused.
 */
final class ReadSnapshot {
  /** Beyond this many rows, every row counts as read. */
  private static final int MAX_TRACKED_ROWS = 4096;

  /** A set entry, a key and an array header. */
  private static final int KEY_OVERHEAD_BYTES = 104;

  private static final int MIN_EVICTION_THRESHOLD = 256;

  private final StoreSnapshot snapshot;
  private final long layoutEpoch;
  private final LayoutChanges layoutChanges;

  private final Map<HashedKey, RowReads> readKeys = new HashMap<>();

  /** The keys that have been read since the last plain SELECT's columns were recorded. */
  private final Set<HashedKey> pendingKeys = new LinkedHashSet<>();

  /** Rows share equal values, each of which is charged once. */
  private final Map<RowReads, RowReads> internedReads = new HashMap<>();

  private int evictionThreshold = MIN_EVICTION_THRESHOLD;
  private long internedBytes;
  private long maxInternedBytes;
  private long readKeyBytes;
  private @Nullable ConvertedSnapshot lastConverted;

  ReadSnapshot(RowStore rows) {
    this.snapshot = rows.takeSnapshot();
    this.layoutEpoch = rows.getLayoutEpoch();
    this.layoutChanges = rows.watchLayoutChanges();
  }

  void close() {
    snapshot.close();
  }

  SortedView getStoredView() {
    return snapshot.view();
  }

  long getReadKeyBytes() {
    return readKeyBytes + maxInternedBytes;
  }

  boolean canRead(TableLayout layout) {
    return findView(layout) != null;
  }

  /** Returns the snapshot as {@code layout} would store it, unless a change prevents that. */
  private @Nullable SortedView findView(TableLayout layout) {
    if (layout.getEpoch() <= layoutEpoch) {
      return snapshot.view();
    } else if (lastConverted == null || lastConverted.getLayout().getEpoch() != layout.getEpoch()) {
      lastConverted = layoutChanges.convertSnapshot(snapshot.view(), layoutEpoch, layout);
    }
    return lastConverted;
  }

  /** Returns a reader of the snapshot plus {@code ownWrites} that records the rows it returns. */
  TableReader openTable(StoredTable table, WriteSet ownWrites) {
    SortedView base = requireNonNull(findView(table.getLayout()));
    TableView view = table.getView(ownWrites.overlay(base));
    return new RecordingReader(
        base instanceof ConvertedSnapshot converted
            ? new TableView(converted.getLayout(), view.view())
            : view);
  }

  /**
   * Records the columns that a plain SELECT has examined, or whose latest values a locking read has
   * returned.
   *
   * @param storageKeys the locked keys, if the statement is large enough to have collected them
   */
  void recordColumns(
      TableLayout layout, ExecutionResult.Rows rows, @Nullable Set<HashedKey> storageKeys) {
    if (readKeys.size() >= MAX_TRACKED_ROWS) {
      return;
    }
    SelectedColumns columns = rows.columns();
    Map<UUID, Set<Integer>> computedValues = columns.listComputedValues();
    if (!columns.plan().locking()) {
      Set<Integer> examinedIds = columns.listExaminedIds();
      updateReads(pendingKeys.stream(), reads -> reads.addPlainRead(examinedIds, computedValues));
      pendingKeys.clear();
    } else if (!columns.omitsRows()) {
      Set<Integer> returnedIds = columns.listReturnedIds();
      updateReads(
          storageKeys != null
              ? readKeys.keySet().stream().filter(storageKeys::contains)
              : rows.lockedKeys().stream().map(layout::getStorageKey).map(HashedKey::new),
          reads -> reads.addLockingRead(returnedIds, computedValues.keySet()));
    }
  }

  private void updateReads(Stream<HashedKey> keys, UnaryOperator<RowReads> update) {
    IdentityHashMap<RowReads, RowReads> updated = new IdentityHashMap<>();
    Function<RowReads, RowReads> updateAndIntern = update.andThen(this::internReads);
    keys.forEach(key ->
        readKeys.computeIfPresent(
            key, (_, reads) -> updated.computeIfAbsent(reads, updateAndIntern)));
    if (internedReads.size() >= evictionThreshold) {
      internedReads.keySet().retainAll(new HashSet<>(readKeys.values()));
      internedBytes = internedReads.keySet().stream().mapToLong(RowReads::estimateHeapBytes).sum();
      evictionThreshold = MIN_EVICTION_THRESHOLD + 2 * internedReads.size();
    }
  }

  private RowReads internReads(RowReads reads) {
    RowReads existing = internedReads.putIfAbsent(reads, reads);
    if (existing != null) {
      return existing;
    }
    internedBytes += reads.estimateHeapBytes();
    maxInternedBytes = Math.max(maxInternedBytes, internedBytes);
    return reads;
  }

  /**
   * Returns whether the transaction has read a value of the row other than that in {@code latest},
   * and no locking read has returned the latter since.
   */
  boolean isStale(TableLayout layout, byte[] primaryKey, SortedView latest) {
    byte[] storageKey = layout.getStorageKey(primaryKey);
    RowReads reads =
        readKeys.size() >= MAX_TRACKED_ROWS
            ? RowReads.NONE
            : readKeys.get(new HashedKey(storageKey));
    // An incompatible change of a table that the transaction has read would have aborted it.
    SortedView view = reads == null ? null : findView(layout);
    if (reads == null
        || view == null
        || layout.isSameRow(view.get(storageKey), latest.get(storageKey))) {
      return false;
    }
    byte[] latestRow = new TableView(layout, latest).getRow(primaryKey);
    return !reads.isRefreshed()
        || latestRow == null
        || hasStaleColumn(
            layout.getVersion(), new TableView(layout, view).getRow(primaryKey), latestRow, reads);
  }

  private boolean hasStaleColumn(
      TableVersion version, byte @Nullable [] readRow, byte[] latestRow, RowReads reads) {
    TableDefinition definition = version.definition();
    @Nullable Object[] latestValues = RowCodec.decode(definition.columnTypes(), latestRow);
    @Nullable Object[] readValues =
        readRow == null
            ? new Object[latestValues.length]
            : RowCodec.decode(definition.columnTypes(), readRow);
    return IntStream.range(0, latestValues.length)
        .filter(ordinal -> !definition.primaryKeyOrdinals().contains(ordinal))
        .filter(ordinal -> !Objects.deepEquals(readValues[ordinal], latestValues[ordinal]))
        .map(ordinal -> definition.columns().get(ordinal).id())
        .anyMatch(reads::dependsOnColumn);
  }

  private final class RecordingReader implements TableReader {
    private final TableView table;

    RecordingReader(TableView table) {
      this.table = table;
    }

    @Override
    public TableDefinition definition() {
      return table.definition();
    }

    @Override
    public byte @Nullable [] getRow(byte[] key) {
      recordKey(key);
      return table.getRow(key);
    }

    @Override
    public Iterator<StoredRow> scanRows(KeyRange range, boolean descending) {
      return recordRows(table.scanRows(range, descending));
    }

    @Override
    public @Nullable Iterator<StoredRow> scanIndex(IndexDefinition index, KeyRange range) {
      Iterator<StoredRow> rows = table.scanIndex(index, range);
      return rows == null ? null : recordRows(rows);
    }

    @Override
    public long highestAutoIncrement() {
      return table.highestAutoIncrement();
    }

    private void recordKey(byte[] key) {
      if (readKeys.size() >= MAX_TRACKED_ROWS) {
        return;
      }
      HashedKey storageKey = new HashedKey(table.layout().getStorageKey(key));
      pendingKeys.add(storageKey);
      if (readKeys.putIfAbsent(storageKey, RowReads.NONE) == null) {
        readKeyBytes += KEY_OVERHEAD_BYTES + key.length;
      }
    }

    private Iterator<StoredRow> recordRows(Iterator<StoredRow> rows) {
      return new Iterator<>() {
        @Override
        public boolean hasNext() {
          return rows.hasNext();
        }

        @Override
        public StoredRow next() {
          StoredRow row = rows.next();
          recordKey(row.key());
          return row;
        }
      };
    }
  }
}
