package io.schemalog.server.storage;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.KeyCodec;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.catalog.row.RowConverter;
import io.schemalog.catalog.value.TypeConversion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What one ALTER means for a table's stored rows and indexes. */
record AlterPlan(
    TableLayout source,
    TableDefinition target,
    RowConverter converter,
    List<FillValue> fillValues) {
  /** Returns the bytes that the added columns take in each existing row. */
  long computeFillBytes() {
    TableDefinition before = source.version().definition();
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
    TableDefinition before = source.version().definition();
    return converter.canFail()
        && target.columns().stream()
            .anyMatch(column ->
                before.findOrdinalById(column.id()) >= 0
                    && !converter.preservesEncoding(column.id()));
  }

  /**
   * Returns whether open transactions can continue: their rows stay valid and keep their keys and
   * values, and no name or position that they use comes to mean another column.
   */
  boolean preservesTransactions() {
    TableDefinition before = source.version().definition();
    int previousOrdinal = -1;
    for (Column column : target.columns()) {
      int ordinal = before.findOrdinalById(column.id());
      int namesakeOrdinal = before.resolveOrdinal(column.name());
      if (namesakeOrdinal >= 0 && namesakeOrdinal != ordinal) {
        return false;
      } else if (ordinal >= 0
          && (ordinal < previousOrdinal
              || !preservesValues(before.columns().get(ordinal), column))) {
        return false;
      } else if (ordinal < 0 && column.autoIncrement()) {
        return false;
      }
      previousOrdinal = Math.max(previousOrdinal, ordinal);
    }
    return !changesPrimaryKey()
        && target.indexes().stream()
            .filter(IndexDefinition::isUnique)
            .allMatch(index ->
                before.indexes().stream()
                    .anyMatch(old -> old.isUnique() && old.parts().equals(index.parts())));
  }

  private static boolean preservesValues(Column before, Column after) {
    return TypeConversion.isWidening(before.type(), after.type())
        && Objects.equals(before.type().findCollator(), after.type().findCollator())
        && (after.nullable() || !before.nullable());
  }

  /** Returns whether the rows get other primary keys, and so every index gets other entries. */
  boolean changesPrimaryKey() {
    return !hasSameKeys(
        requireNonNull(source.version().definition().findPrimaryKey()),
        requireNonNull(target.findPrimaryKey()));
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
      for (SecondaryIndex existing : source.indexes()) {
        if (hasSameKeys(existing.definition(), index)
            && (existing.definition().isUnique() || !index.isUnique())
            && !reusable.containsValue(existing)) {
          reusable.put(index.name(), existing);
          break;
        }
      }
    }
    return reusable;
  }

  private boolean hasSameKeys(IndexDefinition before, IndexDefinition after) {
    TableDefinition definition = source.version().definition();
    return before.parts().equals(after.parts())
        && after.parts().stream()
            .allMatch(part ->
                converter.preservesEncoding(part.columnId())
                    && KeyCodec.isSearchable(definition, before, part)
                        == KeyCodec.isSearchable(target, after, part));
  }
}
