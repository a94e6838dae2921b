package io.schemalog.server.control;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.server.state.HistorySize;
import io.schemalog.server.state.ShardState;
import io.schemalog.server.storage.StorageBudget;
import io.schemalog.server.storage.StorageGrowth;
import io.schemalog.server.storage.StoredTable;

/**
 * What a schema change will add to the store, and whether the store has room for it. A change that
 * frees memory always has room for its definitions.
 */
record SpaceAdmission(StorageGrowth growth, boolean hasRoom) {
  /** The validations of {@code change} must have ended. */
  static SpaceAdmission evaluate(ShardState state, SchemaChange change) {
    long rowBytes = 0;
    boolean freesMemory = true;
    for (TableChange table : change.tables()) {
      switch (table) {
        case TableChange.Drop _ -> {}
        // With a table to replace, this is TRUNCATE.
        case TableChange.Create create -> {
          StoredTable replaced = state.rows().findTable(create.name());
          freesMemory &= replaced != null && replaced.getRowCount() > 0;
        }
        case TableChange.Alter alter -> {
          StoredTable source = requireNonNull(state.rows().findTable(alter.sourceName()));
          rowBytes += state.rows().computeGrowthBytes(source, alter);
          freesMemory &= countParts(alter.definition()) < countParts(source.version().definition());
        }
      }
    }
    StorageBudget budget = state.rows().getBudget();
    long byteCount = rowBytes + HistorySize.estimateGrowth(state.getHistory(), change);
    return new SpaceAdmission(
        new StorageGrowth(byteCount, 0),
        rowBytes > 0
            ? budget.hasRoomForRewrite(byteCount)
            : freesMemory || budget.hasRoomForHistory(byteCount));
  }

  private static int countParts(TableDefinition definition) {
    return definition.columns().size() + definition.indexes().size();
  }
}
