package io.schemalog.server.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.server.execution.HashedKey;
import io.schemalog.server.execution.KeyRange;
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
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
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

  private final StoreSnapshot snapshot;
  private final long layoutEpoch;
  private final LayoutChanges layoutChanges;
  private final Set<HashedKey> readKeys = new HashSet<>();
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

  long getReadKeyBytes() {
    return readKeyBytes;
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
            ? new TableView(converted.getLayout(), view.view(), view.highestAutoIncrement())
            : view);
  }

  /** Records that a locking read has returned the row's latest value. */
  void forgetRow(byte[] storageKey) {
    if (readKeys.size() < MAX_TRACKED_ROWS) {
      readKeys.remove(new HashedKey(storageKey));
    }
  }

  void forgetRows(Set<HashedKey> storageKeys) {
    if (readKeys.size() < MAX_TRACKED_ROWS) {
      readKeys.removeIf(storageKeys::contains);
    }
  }

  /**
   * Returns whether the transaction has read a value of the row other than that in {@code latest}.
   */
  boolean isStale(TableLayout layout, byte[] storageKey, SortedView latest) {
    boolean wasRead =
        readKeys.size() >= MAX_TRACKED_ROWS || readKeys.contains(new HashedKey(storageKey));
    // An incompatible change of a table that the transaction has read would have aborted it.
    SortedView view = wasRead ? findView(layout) : null;
    return view != null && !layout.isSameRow(view.get(storageKey), latest.get(storageKey));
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
      if (readKeys.size() < MAX_TRACKED_ROWS
          && readKeys.add(new HashedKey(table.layout().getStorageKey(key)))) {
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
