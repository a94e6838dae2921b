package io.schemalog.server.execution;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.plan.Evaluator;
import io.schemalog.plan.WorkMeter;
import io.schemalog.protocol.query.ShardKeyLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects the row changes of one statement, checking keys and placement as it goes. */
final class ChangeSet {
  /** The work of finding a row's entry in one index. */
  private static final int WORK_PER_INDEX = 256;

  private final TableReader table;
  private final TableKeys keys;
  private final Placement placement;
  private final UniqueKeys uniqueKeys;
  private final List<RowChange> changes = new ArrayList<>(1);
  private final RowLocks locks;
  private final WorkMeter meter;
  private long highestAutoIncrement;
  private long highestStoredKey;
  private Map<Integer, Long> autoIncrementLimitsByShard = Map.of();
  private @Nullable SqlException misplacement;

  ChangeSet(TableReader table, TableKeys keys, Placement placement, Evaluator evaluator) {
    this.locks = new RowLocks(evaluator.getMemory());
    this.meter = evaluator.getMeter();
    this.table = table;
    this.keys = keys;
    this.placement = placement;
    this.uniqueKeys = new UniqueKeys(table, keys, evaluator.getMemory());
    this.highestAutoIncrement = table.highestAutoIncrement();
  }

  TableReader table() {
    return table;
  }

  TableKeys keys() {
    return keys;
  }

  Object generateAutoIncrement(Column column) {
    Object value = placement.generateAutoIncrement(highestAutoIncrement, column);
    highestAutoIncrement = ((Number) value).longValue();
    return value;
  }

  /** Returns the row with which {@code row} has a primary or unique key in common. */
  @Nullable StoredRow findDuplicate(byte[] row) {
    UniqueKeys.Conflict conflict = uniqueKeys.findConflict(addKey(row));
    return conflict == null ? null : conflict.existing();
  }

  void insertRow(byte[] row) {
    StoredRow stored = addKey(row);
    admitRow(null, stored);
    addChange(stored.key(), null, row);
  }

  /** Updates a row whose primary and unique keys cannot have changed. */
  void updateValues(StoredRow before, byte[] after) {
    addChange(before.key(), before.row(), after);
  }

  void updateRow(StoredRow before, byte[] after) {
    StoredRow stored = addKey(after);
    uniqueKeys.removeRow(before.key());
    admitRow(before.row(), stored);
    // Consumers identify a row by its exact key, so 'ann' to 'Ann' is a delete and an insert too.
    if (Arrays.equals(before.key(), stored.key())
        && keys.primaryKey().codec().hasSameSpelling(before.row(), after)) {
      addChange(before.key(), before.row(), after);
    } else {
      addChange(before.key(), before.row(), null);
      addChange(stored.key(), null, after);
    }
  }

  void deleteRow(StoredRow stored) {
    addChange(stored.key(), stored.row(), null);
  }

  void lockRow(byte[] key) {
    locks.addKey(key, 0);
  }

  /**
   * Misplacement is reported last: a statement whose key is invalid goes to an arbitrary shard,
   * which must name the invalid value.
   */
  ExecutionResult finish(long affectedRows, long lastInsertId) {
    if (misplacement != null) {
      throw misplacement;
    }
    return new ExecutionResult.Changes(
        changes,
        affectedRows,
        lastInsertId,
        highestAutoIncrement,
        highestStoredKey,
        new ShardKeyLimits(autoIncrementLimitsByShard),
        locks.getKeys());
  }

  private StoredRow addKey(byte[] row) {
    return new StoredRow(keys.primaryKey().codec().encode(row), row);
  }

  private void admitRow(byte @Nullable [] before, StoredRow stored) {
    meter.addWork(WORK_PER_INDEX * (1L + keys.uniqueKeys().size()));
    uniqueKeys.addRow(stored);
    if (misplacement == null) {
      misplacement = placement.findMisplacement(stored.row(), keys.definition());
    }
    int ordinal = keys.autoIncrementOrdinal();
    if (ordinal < 0) {
      return;
    }
    long value = readAutoIncrement(stored.row());
    highestAutoIncrement = Values.maxUnsigned(value, highestAutoIncrement);
    highestStoredKey = Values.maxUnsigned(value, highestStoredKey);
    if (misplacement != null
        || value == 0
        || ordinal == keys.definition().primaryKeyOrdinals().getFirst()
        || (before != null && readAutoIncrement(before) == value)) {
      return;
    }
    Column column = keys.definition().columns().get(ordinal);
    int generatingShard = placement.computeGeneratingShard(value, column);
    if (Long.compareUnsigned(value, table.reservedAutoIncrement()) > 0) {
      misplacement = placement.findForeignAutoIncrement(value, column);
    } else if (generatingShard != placement.shard()) {
      autoIncrementLimitsByShard =
          autoIncrementLimitsByShard.isEmpty() ? new TreeMap<>() : autoIncrementLimitsByShard;
      autoIncrementLimitsByShard.merge(generatingShard, value, Values::maxUnsigned);
    }
  }

  /** Returns the unsigned value of the AUTO_INCREMENT column, or 0 for a negative one. */
  private long readAutoIncrement(byte[] row) {
    RowCursor field = new RowCursor().reset(row).seek(keys.autoIncrementOrdinal());
    return field.fitsLong() && field.getLong() < 0 ? 0 : field.getLong();
  }

  private void addChange(byte[] key, byte @Nullable [] before, byte @Nullable [] after) {
    long imageBytes = (before == null ? 0L : before.length) + (after == null ? 0 : after.length);
    locks.addKey(key, imageBytes);
    meter.addWork(imageBytes);
    changes.add(new RowChange(key, before, after));
  }
}
