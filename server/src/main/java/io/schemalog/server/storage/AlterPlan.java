package io.schemalog.server.storage;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.RowConverter;
import java.util.HashMap;
import java.util.Map;

/** What one ALTER means for a table's stored rows and indexes. */
record AlterPlan(TableLayout source, TableDefinition target, RowConverter converter) {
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
    return before.parts().equals(after.parts())
        && after.parts().stream().allMatch(part -> converter.preservesEncoding(part.columnId()));
  }
}
