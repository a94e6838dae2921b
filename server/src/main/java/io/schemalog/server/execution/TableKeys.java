package io.schemalog.server.execution;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.KeyCodec;
import java.util.ArrayList;
import java.util.List;

/**
 * The keys of a table that a write must keep unique.
 *
 * @param autoIncrementOrdinal -1 if the table has no AUTO_INCREMENT column
 */
record TableKeys(
    TableDefinition definition, Key primaryKey, List<Key> uniqueKeys, int autoIncrementOrdinal) {

  /** A unique index and its encoding. */
  record Key(IndexDefinition index, KeyCodec codec) {}

  static TableKeys of(TableDefinition definition) {
    IndexDefinition primaryKey = requireNonNull(definition.findPrimaryKey(), "no primary key");
    List<Key> uniqueKeys = new ArrayList<>();
    for (IndexDefinition index : definition.indexes()) {
      if (index.kind() == IndexDefinition.Kind.UNIQUE) {
        uniqueKeys.add(new Key(index, KeyCodec.of(definition, index)));
      }
    }
    int autoIncrementOrdinal = definition.columns().size() - 1;
    while (autoIncrementOrdinal >= 0
        && !definition.columns().get(autoIncrementOrdinal).autoIncrement()) {
      autoIncrementOrdinal--;
    }
    return new TableKeys(
        definition,
        new Key(primaryKey, KeyCodec.of(definition, primaryKey)),
        List.copyOf(uniqueKeys),
        autoIncrementOrdinal);
  }

  boolean isInUniqueKey(int columnId) {
    return definition.indexes().stream()
        .filter(IndexDefinition::isUnique)
        .anyMatch(index -> index.parts().stream().anyMatch(part -> part.columnId() == columnId));
  }
}
