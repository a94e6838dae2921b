package io.schemalog.server.storage;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.AlterEffects;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.catalog.row.RowConverter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What one ALTER means for a table's stored rows and indexes. */
record AlterPlan(
    TableLayout source,
    TableDefinition target,
    RowConverter converter,
    List<FillValue> fillValues) {
  /** Returns the bytes that the added columns take in each existing row. */
  long computeFillBytes() {
    TableDefinition before = source.getVersion().definition();
    long byteCount = 0;
    for (Column column : target.columns()) {
      byteCount += before.findOrdinalById(column.id()) < 0 ? 1 : 0;
    }
    for (FillValue fill : fillValues) {
      int ordinal = target.findOrdinalById(fill.columnId());
      if (ordinal >= 0) {
        byteCount +=
            RowCodec.encode(List.of(target.columnTypes().get(ordinal)), new Object[] {fill.value()})
                    .length
                - 1;
      }
    }
    return byteCount;
  }

  /** Returns whether a column's values are converted, so that only a scan can tell their sizes. */
  boolean changesEncoding() {
    TableDefinition before = source.getVersion().definition();
    return converter.canFail()
        && target.columns().stream()
            .anyMatch(column ->
                before.findOrdinalById(column.id()) >= 0
                    && !converter.preservesEncoding(column.id()));
  }

  AlterEffects getEffects() {
    return new AlterEffects(source.getVersion().definition(), target, converter);
  }

  boolean changesPrimaryKey() {
    return getEffects().changesPrimaryKey();
  }

  /**
   * Returns the existing index whose entries each secondary index of the target can take over, by
   * the name of the latter. A unique index can only continue a unique one.
   */
  Map<String, SecondaryIndex> findReusableIndexes() {
    Map<String, SecondaryIndex> reusable = new HashMap<>();
    if (changesPrimaryKey()) {
      return reusable;
    }
    for (IndexDefinition index : TableLayout.getSecondaryIndexes(target)) {
      for (SecondaryIndex existing : source.getIndexes()) {
        if (getEffects().hasSameKeys(existing.definition(), index)
            && (existing.definition().isUnique() || !index.isUnique())
            && !reusable.containsValue(existing)) {
          reusable.put(index.name(), existing);
          break;
        }
      }
    }
    return reusable;
  }
}
