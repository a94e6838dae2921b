package io.schemalog.server.storage;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.history.DataLoss;
import io.schemalog.catalog.row.KeyCodec;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.server.execution.UniqueKeys;
import io.schemalog.server.storage.tree.Keyspace;
import io.schemalog.server.storage.tree.OrderedMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Checks, on the primary and before a change is logged, that every row of a table satisfies the new
 * definition. It scans in slices, and checks each write that is applied behind the scan. The new
 * indexes that it builds on the way are taken over if the change is applied. It also measures what
 * the change will add to the store.
 *
 * <p>The result holds only while no write to the table is logged but unapplied.
 */
public final class Validation {
  private final OrderedMap map;
  private final StoredTable table;
  private final TableChange.Alter alter;
  private final AlterPlan plan;
  private final @Nullable DataLoss loss;
  private final StorageBudget budget;
  private final int maxRowBytes;
  private final boolean measuresRows;

  /** Null if the rows keep their keys. */
  private final @Nullable KeyCodec newPrimaryKey;

  /** The indexes that a rekeying will build. They serve only to measure their entries. */
  private final List<SecondaryIndex> rebuiltIndexes = new ArrayList<>();

  private final List<SecondaryIndex> indexes = new ArrayList<>();
  private final RowCursor cursor = new RowCursor();
  private final IndexLoader loader;

  /** False if the scan can read each row where it is stored, which allocates much less. */
  private final boolean needsConvertedRows;

  /** The rows before this key are checked; null once the scan has reached the end. */
  private byte @Nullable [] nextKey = Keyspace.EMPTY;

  private @Nullable SqlException violation;
  private long growthBytes;
  private boolean measuresIndexes;
  private long unbuiltIndexBytes;

  Validation(
      OrderedMap map,
      StoredTable table,
      TableChange.Alter alter,
      AlterPlan plan,
      @Nullable DataLoss loss,
      StorageBudget budget,
      int maxRowBytes) {
    this.map = map;
    this.table = table;
    this.alter = alter;
    this.plan = plan;
    this.loss = loss;
    this.budget = budget;
    this.maxRowBytes = maxRowBytes;
    this.measuresRows = needsMeasurement(table, plan, maxRowBytes);
    if (plan.changesPrimaryKey()) {
      for (IndexDefinition index : TableLayout.getSecondaryIndexes(plan.target())) {
        rebuiltIndexes.add(
            SecondaryIndex.create(plan.target(), index, plan.source().getRows(), true));
      }
    }
    this.newPrimaryKey =
        plan.changesPrimaryKey()
            ? KeyCodec.of(plan.target(), requireNonNull(plan.target().findPrimaryKey()))
            : null;
    for (IndexDefinition index : findIndexesToBuild(plan)) {
      indexes.add(SecondaryIndex.create(plan.target(), index, map.createKeyspace(), true));
    }
    this.loader = new IndexLoader(map);
    this.needsConvertedRows =
        measuresRows
            || indexes.stream()
                .anyMatch(index -> index.definition().isUnique() || !plan.converter().isIdentity());
  }

  static boolean isNeeded(StoredTable table, AlterPlan plan, int maxRowBytes) {
    return plan.converter().canFail()
        || !findIndexesToBuild(plan).isEmpty()
        || needsMeasurement(table, plan, maxRowBytes);
  }

  private static boolean needsMeasurement(StoredTable table, AlterPlan plan, int maxRowBytes) {
    long fillBytes = plan.computeFillBytes();
    return plan.changesPrimaryKey()
        || plan.changesEncoding()
        || (fillBytes > 0 && table.getMaxRowBytes() + fillBytes > maxRowBytes);
  }

  private static List<IndexDefinition> findIndexesToBuild(AlterPlan plan) {
    if (plan.changesPrimaryKey()) {
      // Their entries name the old primary keys, so they serve only to find duplicates.
      return plan.target().indexes().stream().filter(IndexDefinition::isUnique).toList();
    }
    Map<String, SecondaryIndex> reusable = plan.findReusableIndexes();
    return TableLayout.getSecondaryIndexes(plan.target()).stream()
        .filter(index -> !reusable.containsKey(index.name()))
        .toList();
  }

  /**
   * Tells, before the first step, that the change will not be applied. Indexes that only have to
   * fit in memory are then measured instead of built.
   */
  public void markDryRun() {
    measuresIndexes = !needsConvertedRows;
  }

  /** Checks some more rows, and returns whether the scan has ended or has found a violation. */
  public boolean runStep() {
    byte[] from = nextKey;
    if (from != null && violation == null) {
      boolean needsRoom = table.getRowCount() > 0 && (growthBytes > 0 || !indexes.isEmpty());
      if (needsRoom && !budget.hasRoomForRewrite(growthBytes + unbuiltIndexBytes)) {
        violation = budget.runMaintenanceStep() ? null : budget.createFullError(alter.name());
        return violation != null;
      } else if (needsRoom && map.retainsTooMuchForMaintenance()) {
        return false;
      }
      long sizeBytes = map.sizeBytes();
      nextKey = map.visitStep(plan.source().getRows(), from, this::checkStoredRow);
      budget.recordAdmission(map.sizeBytes() - sizeBytes);
    }
    return nextKey == null || violation != null;
  }

  /** Returns what the change adds to the rows and indexes so far, if the scan measures that. */
  OptionalLong findGrowthBytes() {
    return measuresRows ? OptionalLong.of(growthBytes) : OptionalLong.empty();
  }

  /** Returns the first violation so far. */
  public @Nullable SqlException findViolation() {
    return violation;
  }

  /** Stops checking writes and discards the indexes that were not taken over. Idempotent. */
  public void close() {
    if (equals(table.getValidation())) {
      table.setValidation(null);
    }
    indexes.forEach(index -> budget.reclaim(index.keyspace()));
    indexes.clear();
  }

  void onRowChanged(byte[] key, byte @Nullable [] before, byte @Nullable [] after) {
    if (nextKey == null || Arrays.compareUnsigned(key, nextKey) < 0) {
      long sizeBytes = map.sizeBytes();
      checkRow(key, before, after);
      // The write was admitted without its entries in these indexes.
      budget.recordAdmission(map.sizeBytes() - sizeBytes);
      if (violation == null && map.sizeBytes() > sizeBytes && budget.exceedsRewriteLimit()) {
        violation = budget.createFullError(alter.name());
      }
    }
  }

  /** Hands over the indexes, by name, if they are complete and were built for {@code applied}. */
  Map<String, SecondaryIndex> takeIndexes(TableChange.Alter applied) {
    Map<String, SecondaryIndex> taken = new HashMap<>();
    if (nextKey == null
        && violation == null
        && !measuresIndexes
        && applied.equals(alter)
        && !plan.changesPrimaryKey()) {
      indexes.forEach(index -> taken.put(index.definition().name(), index));
      indexes.clear();
    }
    return taken;
  }

  private void checkStoredRow(byte[] key, byte[] value) {
    RowFormats formats = plan.source().getFormats();
    if (needsConvertedRows) {
      checkRow(Keyspace.removePrefix(key), null, formats.decode(value));
    } else if (violation == null) {
      RowCursor row = formats.openRow(value, cursor);
      try {
        requireNoLoss(row);
        plan.converter().checkRow(row);
        // An iterator would be most of what the scan allocates.
        for (int ordinal = 0; ordinal < indexes.size(); ordinal++) {
          if (measuresIndexes) {
            unbuiltIndexBytes += loader.measureRow(indexes.get(ordinal), key, row);
          } else {
            loader.addRow(indexes.get(ordinal), key, row);
          }
        }
      } catch (SqlException e) {
        violation = e;
      }
    }
  }

  private void checkRow(byte[] key, byte @Nullable [] before, byte @Nullable [] after) {
    if (violation != null) {
      return;
    }
    try {
      if (after != null) {
        requireNoLoss(cursor.reset(after));
      }
      byte[] oldRow = before == null ? null : plan.converter().convert(before);
      byte[] newRow = after == null ? null : plan.converter().convert(after);
      if (measuresRows) {
        growthBytes += measureGrowth(key, after, newRow) - measureGrowth(key, before, oldRow);
      }
      for (SecondaryIndex index : measuresIndexes ? List.<SecondaryIndex>of() : indexes) {
        index.update(key, oldRow, newRow, map);
        if (newRow != null
            && index.definition().isUnique()
            && index.hasDuplicate(map.getCurrentView(), key, newRow)) {
          String keyName = alter.name() + "." + index.definition().name();
          throw UniqueKeys.createDuplicateError(plan.target(), index.definition(), newRow, keyName);
        }
      }
    } catch (SqlException e) {
      violation = e;
    }
  }

  private void requireNoLoss(RowCursor row) {
    SqlException error = loss == null ? null : loss.findViolation(row);
    if (error != null) {
      throw error;
    }
  }

  /** A rekeying's old indexes are not deducted, since they are freed only while it runs. */
  private long measureGrowth(byte[] key, byte @Nullable [] row, byte @Nullable [] converted) {
    if (row == null || converted == null) {
      return 0;
    } else if (converted.length > Math.max(row.length, maxRowBytes)) {
      throw new SqlException(
          SqlError.LIMIT_EXCEEDED,
          "A row of table '%s' would have %d bytes, and the limit is %d"
              .formatted(alter.name(), converted.length, maxRowBytes));
    }
    long byteCount = Math.max(0, converted.length - row.length);
    if (newPrimaryKey != null) {
      byte[] newKey = newPrimaryKey.encode(converted);
      byteCount +=
          Math.max(0, OrderedMap.estimateSize(newKey, row) - OrderedMap.estimateSize(key, row));
      for (SecondaryIndex index : rebuiltIndexes) {
        byteCount += OrderedMap.estimateSize(index.encodeEntry(newKey, converted), Keyspace.EMPTY);
      }
    }
    return byteCount;
  }
}
