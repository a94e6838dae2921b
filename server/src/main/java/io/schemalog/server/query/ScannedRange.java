package io.schemalog.server.query;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.row.KeyCodec;
import io.schemalog.server.execution.HashedKey;
import io.schemalog.server.execution.StoredRow;
import io.schemalog.server.storage.TableView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Rows that a transaction has read, and that are too many to record one by one. */
final class ScannedRange {
  private record LockingRead(Set<HashedKey> storageKeys, UnaryOperator<RowReads> refresh) {}

  private final List<LockingRead> lockingReads = new ArrayList<>();
  private final TableVersion version;
  private final @Nullable KeyCodec indexCodec;

  /** Null for a range that covers the whole table. */
  private byte @Nullable [] lowestKey;

  private byte @Nullable [] highestKey;
  private RowReads reads = RowReads.NONE;

  /** Creates a range of {@code index}, or of the primary key if that is null. */
  ScannedRange(TableVersion version, @Nullable IndexDefinition index) {
    this.version = version;
    this.indexCodec = index == null ? null : KeyCodec.of(version.definition(), index);
  }

  void addRow(StoredRow row) {
    byte[] key = indexCodec == null ? row.key() : indexCodec.encode(row.row());
    if (lowestKey == null || Arrays.compareUnsigned(key, lowestKey) < 0) {
      lowestKey = key;
    }
    if (highestKey == null || Arrays.compareUnsigned(key, highestKey) > 0) {
      highestKey = key;
    }
  }

  RowReads getReads() {
    return reads;
  }

  RowReads getRowReads(HashedKey storageKey) {
    RowReads result = reads;
    for (LockingRead read : lockingReads) {
      result = read.storageKeys.contains(storageKey) ? read.refresh.apply(result) : result;
    }
    return result;
  }

  /** Records a large locking read, whose {@code storageKeys} the lock table retains anyway. */
  void addLockingRead(Set<HashedKey> storageKeys, UnaryOperator<RowReads> refresh) {
    lockingReads.add(new LockingRead(storageKeys, refresh));
  }

  void setReads(RowReads newReads) {
    lockingReads.clear();
    reads = newReads;
  }

  boolean coversTable(TableVersion table) {
    return table.tableId() == version.tableId() && lowestKey == null;
  }

  /** Returns whether the row with {@code primaryKey} in {@code snapshot} may have been read. */
  boolean coversRow(TableView snapshot, byte[] primaryKey) {
    TableVersion current = snapshot.layout().getVersion();
    if (current.tableId() != version.tableId()) {
      return false;
    } else if (indexCodec == null) {
      return lowestKey == null || containsKey(primaryKey);
    } else if (current.index() != version.index()) {
      // indexCodec cannot read the rows of another definition.
      return true;
    }
    byte[] row = snapshot.getRow(primaryKey);
    return row != null && containsKey(indexCodec.encode(row));
  }

  private boolean containsKey(byte[] key) {
    return Arrays.compareUnsigned(key, lowestKey) >= 0
        && Arrays.compareUnsigned(key, highestKey) <= 0;
  }
}
