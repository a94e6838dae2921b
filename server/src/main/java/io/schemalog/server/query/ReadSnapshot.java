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
import io.schemalog.server.storage.StoredTable;
import io.schemalog.server.storage.TableLayout;
import io.schemalog.server.storage.TableView;
import io.schemalog.server.storage.WriteSet;
import io.schemalog.server.storage.tree.SortedView;
import io.schemalog.server.storage.tree.StoreSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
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
  /** Beyond this many recorded rows, a long scan records only its range. */
  private static final int MAX_SCANNED_ROWS = 4096;

  private static final int MAX_SHORT_SCAN_ROWS = 64;

  /** Beyond this many recorded rows, a lookup counts as a read of its whole table. */
  private static final int MAX_TRACKED_ROWS = 16_384;

  /** Beyond this many ranges, so does a long scan. */
  private static final int MAX_RANGE_COUNT = 64;

  /** A set entry, a key and an array header. */
  private static final int KEY_OVERHEAD_BYTES = 104;

  private static final int MIN_EVICTION_THRESHOLD = 256;

  private final StoreSnapshot snapshot;
  private final long layoutEpoch;
  private final LayoutChanges layoutChanges;

  private final Map<HashedKey, RowReads> readKeys = new HashMap<>();

  /** The keys that have been read since the last plain SELECT's columns were recorded. */
  private final Set<HashedKey> pendingKeys = new LinkedHashSet<>();

  /** Each applies only to rows that are not in {@link #readKeys}. */
  private final List<ScannedRange> ranges = new ArrayList<>();

  private final Set<ScannedRange> pendingRanges = new HashSet<>();

  /** Rows share equal values, each of which is charged once. */
  private final Map<RowReads, RowReads> internedReads = new HashMap<>();

  private int evictionThreshold = MIN_EVICTION_THRESHOLD;
  private long internedBytes;
  private long maxInternedBytes;
  private long readKeyBytes;
  private boolean ignoresLockingReads;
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

  /** From now on, no locking read counts as having returned a row's latest values. */
  void ignoreLockingReads() {
    ignoresLockingReads = true;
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
    SelectedColumns columns = rows.columns();
    Map<UUID, Set<Integer>> computedValues = columns.listComputedValues();
    if (!columns.plan().locking()) {
      Set<Integer> examinedIds = columns.listExaminedIds();
      updateReads(pendingKeys.stream(), reads -> reads.addPlainRead(examinedIds, computedValues));
      pendingKeys.clear();
      pendingRanges.forEach(range ->
          range.setReads(internReads(range.getReads().addPlainRead(examinedIds, computedValues))));
      pendingRanges.clear();
    } else if (!columns.omitsRows()) {
      Set<Integer> returnedIds = columns.listReturnedIds();
      UnaryOperator<RowReads> refresh =
          reads -> reads.addLockingRead(returnedIds, computedValues.keySet());
      if (storageKeys == null) {
        trackLockedRows(layout, rows.lockedKeys());
      } else {
        ranges.forEach(range -> range.addLockingRead(storageKeys, refresh));
      }
      updateReads(
          storageKeys != null
              ? readKeys.keySet().stream().filter(storageKeys::contains)
              : rows.lockedKeys().stream().map(layout::getStorageKey).map(HashedKey::new),
          refresh);
    }
  }

  /** Gives locked rows of a range their own records, which the locking read then refreshes. */
  private void trackLockedRows(TableLayout layout, List<byte[]> keys) {
    for (byte[] key : keys) {
      RowReads reads = findRangeReads(layout, key);
      if (reads != null
          && readKeys.putIfAbsent(new HashedKey(layout.getStorageKey(key)), reads) == null) {
        readKeyBytes += KEY_OVERHEAD_BYTES + key.length;
      }
    }
  }

  /** Returns what the ranges have read of a row, or null if none covers it. */
  private @Nullable RowReads findRangeReads(TableLayout layout, byte[] primaryKey) {
    SortedView view = ranges.isEmpty() ? null : findView(layout);
    if (view == null) {
      return null;
    }
    TableView table = new TableView(layout, view);
    HashedKey storageKey = new HashedKey(layout.getStorageKey(primaryKey));
    return ranges.stream()
        .filter(range -> range.coversRow(table, primaryKey))
        .map(range -> range.getRowReads(storageKey))
        .reduce(RowReads::mergeReads)
        .orElse(null);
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
    RowReads reads = readKeys.get(new HashedKey(storageKey));
    // An incompatible change of a table that the transaction has read would have aborted it.
    SortedView view = reads == null && ranges.isEmpty() ? null : findView(layout);
    if (view == null || layout.isSameRow(view.get(storageKey), latest.get(storageKey))) {
      return false;
    }
    reads = reads != null ? reads : findRangeReads(layout, primaryKey);
    if (reads == null) {
      return false;
    }
    byte[] latestRow = new TableView(layout, latest).getRow(primaryKey);
    return ignoresLockingReads
        || !reads.isRefreshed()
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
      if (!tryRecordKey(key, MAX_TRACKED_ROWS)) {
        recordWholeTable();
      }
      return table.getRow(key);
    }

    @Override
    public Iterator<StoredRow> scanRows(KeyRange range, boolean descending) {
      return recordRows(table.scanRows(range, descending), null);
    }

    @Override
    public @Nullable Iterator<StoredRow> scanIndex(IndexDefinition index, KeyRange range) {
      Iterator<StoredRow> rows = table.scanIndex(index, range);
      return rows == null ? null : recordRows(rows, index);
    }

    @Override
    public long highestAutoIncrement() {
      return table.highestAutoIncrement();
    }

    /** Returns false if {@code key} is new and {@code maxKeyCount} keys are recorded. */
    private boolean tryRecordKey(byte[] key, int maxKeyCount) {
      HashedKey storageKey = new HashedKey(table.layout().getStorageKey(key));
      if (!readKeys.containsKey(storageKey)) {
        if (readKeys.size() >= maxKeyCount) {
          return false;
        }
        readKeys.put(
            storageKey,
            Objects.requireNonNullElse(findRangeReads(table.layout(), key), RowReads.NONE));
        readKeyBytes += KEY_OVERHEAD_BYTES + key.length;
      }
      pendingKeys.add(storageKey);
      return true;
    }

    private void recordWholeTable() {
      pendingRanges.add(
          ranges.stream()
              .filter(range -> range.coversTable(table.layout().getVersion()))
              .findFirst()
              .orElseGet(() -> addRange(null)));
    }

    private ScannedRange addRange(@Nullable IndexDefinition index) {
      ranges.add(new ScannedRange(table.layout().getVersion(), index));
      pendingRanges.add(ranges.getLast());
      return ranges.getLast();
    }

    private Iterator<StoredRow> recordRows(
        Iterator<StoredRow> rows, @Nullable IndexDefinition index) {
      return new Iterator<>() {
        private int rowCount;
        private @Nullable ScannedRange range;
        private boolean coversTable;

        @Override
        public boolean hasNext() {
          return rows.hasNext();
        }

        @Override
        public StoredRow next() {
          StoredRow row = rows.next();
          int maxKeyCount = ++rowCount <= MAX_SHORT_SCAN_ROWS ? MAX_TRACKED_ROWS : MAX_SCANNED_ROWS;
          if (tryRecordKey(row.key(), maxKeyCount) || coversTable) {
            return row;
          }
          if (range == null && ranges.size() >= MAX_RANGE_COUNT) {
            coversTable = true;
            recordWholeTable();
          } else {
            range = range != null ? range : addRange(index);
            range.addRow(row);
          }
          return row;
        }
      };
    }
  }
}
