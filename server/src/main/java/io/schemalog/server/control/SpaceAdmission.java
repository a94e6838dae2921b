package io.schemalog.server.control;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.server.state.HistorySize;
import io.schemalog.server.state.ShardState;
import io.schemalog.server.storage.StorageBudget;
import io.schemalog.server.storage.StorageGrowth;
import io.schemalog.server.storage.StoredTable;
import org.jspecify.annotations.Nullable;

/**
 * What a schema change will add to the store. A change that frees memory always has room for its
 * definitions.
 *
 * @param refusal null if the store has room
 */
record SpaceAdmission(StorageGrowth growth, @Nullable SqlException refusal) {
  /** The validations of {@code change} must have ended. */
  static SpaceAdmission evaluate(ShardState state, SchemaChange change) {
    StorageBudget budget = state.rows().getBudget();
    long rowBytes = 0;
    boolean freesMemory = true;
    for (TableChange table : change.tables()) {
      switch (table) {
        case TableChange.Drop _ -> {}
        // With a table to replace, this is TRUNCATE. That of an empty table only adds history.
        case TableChange.Create create -> {
          StoredTable replaced = state.rows().findTable(create.name());
          freesMemory &=
              replaced != null && (replaced.getRowCount() > 0 || !budget.isOvercommitted());
        }
        case TableChange.Alter alter -> {
          StoredTable source = requireNonNull(state.rows().findTable(alter.sourceName()));
          rowBytes += state.rows().computeGrowthBytes(source, alter);
          freesMemory &= countParts(alter.definition()) < countParts(source.version().definition());
        }
      }
    }

    long historyBytes = HistorySize.estimateGrowth(state.getHistory(), change);
    SqlException refusal = null;
    if (rowBytes > 0 && !budget.hasRoomForRewrite(rowBytes + historyBytes)) {
      refusal = budget.createFullError(change.tables().getFirst().name());
    } else if (!freesMemory && !budget.hasRoomForHistory(historyBytes)) {
      refusal = budget.createHistoryFullError();
    }
    return new SpaceAdmission(new StorageGrowth(rowBytes + historyBytes, 0), refusal);
  }

  private static int countParts(TableDefinition definition) {
    return definition.columns().size() + definition.indexes().size();
  }
}
