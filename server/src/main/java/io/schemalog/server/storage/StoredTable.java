package io.schemalog.server.storage;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.server.execution.StoredRow;
import io.schemalog.server.storage.tree.Keyspace;
import io.schemalog.server.storage.tree.OrderedMap;
import io.schemalog.server.storage.tree.SortedView;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** One table's rows, under whatever name it has. Owned by the event loop. */
public final class StoredTable {
  private final OrderedMap map;
  private final StorageBudget budget;
  private TableLayout layout;
  private long highestAutoIncrement;
  private long reservedAutoIncrement;
  private @Nullable TableBuild build;
  private @Nullable Validation validation;
  private @Nullable LargeWrite largeWrite;

  private long rowCount;
  private long storedRowBytes;
  private boolean wasRekeyed;

  /** An upper bound on the size of any row in the current definition, unless unmeasured. */
  private long maxRowBytes;

  /** An upper bound on what the rows gain in the current definition, unless unmeasured. */
  private long deferredBytes;

  /** The next row of the compaction; null if no change since the last one has affected the rows. */
  private byte @Nullable [] compactionKey;

  /** The growth of the rows that this compaction had no room to rewrite. */
  private long skippedBytes;

  /** Whether a type change may have enlarged the rows since the last compaction. */
  private boolean unmeasured;

  StoredTable(OrderedMap map, StorageBudget budget, TableLayout layout) {
    this.map = map;
    this.budget = budget;
    this.layout = layout;
  }

  public TableLayout getLayout() {
    return layout;
  }

  public TableVersion getVersion() {
    return layout.getVersion();
  }

  /** Returns the table as it is in {@code view}, which must not be older than its layout. */
  public TableView getView(SortedView view) {
    return new TableView(layout, view, highestAutoIncrement, reservedAutoIncrement);
  }

  /**
   * Returns whether a build or a large write is unfinished, so that the table must not accept new
   * writes yet.
   */
  public boolean isBuilding() {
    return build != null || largeWrite != null;
  }

  /** Runs {@code task} when the current build or large write ends. Requires {@link #isBuilding}. */
  public void awaitBuild(Runnable task) {
    if (build != null) {
      build.addWaiter(task);
    } else {
      requireNonNull(largeWrite).addWaiter(task);
    }
  }

  /** Raises the counter to the unsigned {@code value}. */
  public void raiseAutoIncrement(long value) {
    if (Long.compareUnsigned(value, highestAutoIncrement) > 0) {
      highestAutoIncrement = value;
    }
  }

  /** Records that the option AUTO_INCREMENT lets no shard generate a value up to {@code value}. */
  public void reserveAutoIncrement(long value) {
    raiseAutoIncrement(value);
    if (Long.compareUnsigned(value, reservedAutoIncrement) > 0) {
      reservedAutoIncrement = value;
    }
  }

  /**
   * Lowers the counter to the highest value that a row here or on another shard may have. A replica
   * that is still building the column's index keeps its counter, which only leaves a gap.
   */
  void resetAutoIncrement(boolean hasOtherShards) {
    Iterator<StoredRow> rows =
        layout.getAutoIncrementOrdinal() < 0
            ? null
            : getView(map.getCurrentView()).scanDescending(layout.getAutoIncrementOrdinal());
    if (rows != null) {
      reservedAutoIncrement = hasOtherShards ? getSharedAutoIncrement() : 0;
      highestAutoIncrement = reservedAutoIncrement;
      if (rows.hasNext()) {
        observeAutoIncrement(rows.next().row());
      }
    }
  }

  /** Applies a committed change. Both images are in the current definition and have one key. */
  public void applyChange(RowImages change) {
    byte[] after = change.after();
    byte[] key = layout.encodePrimaryKey(after != null ? after : requireNonNull(change.before()));
    writeRow(key, change.before(), after);
    TableLayout.Rekeying rekeying = layout.getRekeying();
    if (rekeying != null) {
      map.write(rekeying.superseded().addPrefix(key), Keyspace.EMPTY);
    }
    if (validation != null) {
      validation.onRowChanged(key, change.before(), after);
    }
  }

  private void writeRow(byte[] key, byte @Nullable [] before, byte @Nullable [] after) {
    byte[] previous =
        replaceValue(
            layout.getStorageKey(key), after == null ? null : layout.getFormats().encode(after));
    if (previous != null && before != null && deferredBytes > 0) {
      // A stored value has a header of at least one byte.
      setDeferredBytes(deferredBytes - Math.max(0, before.length + 1 - previous.length));
    }
    // While the table is rekeyed, a row that has not moved has no index entries to keep.
    layout.updateIndexes(key, previous == null ? null : before, after, map);
    if (after != null) {
      maxRowBytes = Math.max(maxRowBytes, after.length);
      observeAutoIncrement(after);
    }
  }

  /** Moves a row to its new primary key in the format that it has, so that it does not grow. */
  void moveRow(byte[] storageKey, byte[] storedValue, TableLayout.Rekeying rekeying) {
    byte[] row = layout.getFormats().decode(storedValue);
    byte[] key = layout.encodePrimaryKey(row);
    if (map.getCurrentView().get(rekeying.superseded().addPrefix(key)) == null) {
      var _ = replaceValue(layout.getStorageKey(key), storedValue);
      layout.updateIndexes(key, null, row, map);
      observeAutoIncrement(row);
    }
    var _ = replaceValue(storageKey, null);
  }

  public long getHighestAutoIncrement() {
    return highestAutoIncrement;
  }

  /**
   * Returns the unsigned value through which other shards' rows may have AUTO_INCREMENT values that
   * hash to this shard. It outlasts a TRUNCATE, which may not run on those shards.
   */
  public long getSharedAutoIncrement() {
    return layout.sharesAutoIncrement() ? reservedAutoIncrement : 0;
  }

  /** Returns whether the latest change has given the table another primary key. */
  public boolean wasRekeyed() {
    return wasRekeyed;
  }

  long getStoredRowBytes() {
    return storedRowBytes;
  }

  public long getRowCount() {
    return rowCount;
  }

  long getMaxRowBytes() {
    return maxRowBytes;
  }

  /** Accounts for a change that has just been applied and has left the stored rows as they are. */
  void recordConversion(AlterPlan plan) {
    wasRekeyed = plan.changesPrimaryKey();
    if (rowCount > 0 && !plan.converter().isIdentity()) {
      long fillBytes = plan.computeFillBytes();
      setDeferredBytes(deferredBytes + rowCount * fillBytes);
      maxRowBytes += fillBytes;
      unmeasured |= plan.changesEncoding();
      compactionKey = Keyspace.EMPTY;
      skippedBytes = 0;
      publishState();
    }
  }

  void recordDropped() {
    finishCompaction(0);
  }

  /**
   * Rewrites some rows in the current definition, which frees dropped columns and makes the table's
   * size exact. Returns whether none are left, or none can be rewritten before a rekeying has
   * ended.
   */
  boolean runCompactionStep() {
    if (compactionKey == null || layout.isRekeying()) {
      return true;
    } else if (map.retainsTooMuchForMaintenance()) {
      return false;
    }
    compactionKey = map.visitStep(layout.getRows(), compactionKey, this::compactRow);
    if (compactionKey == null) {
      finishCompaction(skippedBytes);
    }
    return compactionKey == null;
  }

  private void compactRow(byte[] storageKey, byte[] storedValue) {
    byte[] row = layout.getFormats().decode(storedValue);
    byte[] value = layout.getFormats().encode(row);
    int growthBytes = value.length - storedValue.length;
    maxRowBytes = Math.max(maxRowBytes, row.length);
    if (!budget.hasPhysicalRoom(growthBytes)) {
      skippedBytes += growthBytes;
    } else if (!Arrays.equals(value, storedValue)) {
      var _ = replaceValue(storageKey, value);
      setDeferredBytes(deferredBytes - Math.max(0, growthBytes));
    }
  }

  private void finishCompaction(long remainingDeferredBytes) {
    setDeferredBytes(remainingDeferredBytes);
    compactionKey = null;
    unmeasured = false;
    publishState();
  }

  private byte @Nullable [] replaceValue(byte[] storageKey, byte @Nullable [] value) {
    byte[] previous = map.replace(storageKey, value);
    layout.getFormats().countRow(previous, -1);
    layout.getFormats().countRow(value, 1);
    rowCount += (value == null ? 0 : 1) - (previous == null ? 0 : 1);
    storedRowBytes += (value == null ? 0 : value.length) - (previous == null ? 0 : previous.length);
    return previous;
  }

  private void setDeferredBytes(long byteCount) {
    long newDeferredBytes = rowCount == 0 ? 0 : Math.max(0, byteCount);
    budget.addDeferredBytes(newDeferredBytes - deferredBytes);
    deferredBytes = newDeferredBytes;
  }

  private void publishState() {
    budget.setTableState(
        this, compactionKey != null && !layout.isRekeying(), unmeasured || build != null);
  }

  void observeAutoIncrement(byte[] row) {
    if (layout.getAutoIncrementOrdinal() >= 0) {
      RowCursor field = new RowCursor().reset(row).seek(layout.getAutoIncrementOrdinal());
      // A value that does not fit a long is a large BIGINT UNSIGNED, not a negative number.
      if (!field.isNull() && (field.getLong() > 0 || !field.fitsLong())) {
        raiseAutoIncrement(field.getLong());
      }
    }
  }

  void setLayout(TableLayout layout) {
    this.layout = layout;
    publishState();
  }

  @Nullable TableBuild build() {
    return build;
  }

  void setBuild(@Nullable TableBuild build) {
    this.build = build;
    publishState();
  }

  @Nullable LargeWrite getLargeWrite() {
    return largeWrite;
  }

  void setLargeWrite(@Nullable LargeWrite largeWrite) {
    this.largeWrite = largeWrite;
  }

  @Nullable Validation getValidation() {
    return validation;
  }

  void setValidation(@Nullable Validation validation) {
    this.validation = validation;
  }
}
