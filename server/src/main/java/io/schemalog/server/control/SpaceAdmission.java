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
 * What a schema change will add to the store. A change that frees memory has a reserve for its
 * definitions, and a plain DROP TABLE always has room.
 *
 * @param refusal null if the store has room
 */
record SpaceAdmission(StorageGrowth growth, @Nullable SqlException refusal) {
  /** Enough for a statement that only names its tables. Their versions are charged for it. */
  private static final int FREE_DDL_CHARACTERS_PER_TABLE = 256;

  /** The validations of {@code change} must have ended. */
  static SpaceAdmission evaluate(ShardState state, SchemaChange change) {
    StorageBudget budget = state.rows().getBudget();
    long rowBytes = 0;
    long affectedRowCount = 0;
    boolean freesMemory = true;
    for (TableChange table : change.tables()) {
      switch (table) {
        case TableChange.Drop _ -> {}
        // With a table to replace, this is TRUNCATE.
        case TableChange.Create create -> {
          StoredTable replaced = state.rows().findTable(create.name());
          freesMemory &= replaced != null;
          affectedRowCount += replaced == null ? 0 : replaced.getRowCount();
        }
        case TableChange.Alter alter -> {
          StoredTable source = requireNonNull(state.rows().findTable(alter.sourceName()));
          affectedRowCount += source.getRowCount();
          rowBytes += state.rows().computeGrowthBytes(source, alter);
          freesMemory &= countParts(alter.definition()) < countParts(source.version().definition());
        }
      }
    }

    long historyBytes = HistorySize.estimateGrowth(state.getHistory(), change);
    SqlException refusal = null;
    if (rowBytes > 0 && !budget.hasRoomForRewrite(rowBytes + historyBytes)) {
      refusal = budget.createFullError(change.tables().getFirst().name());
    } else if (!budget.hasRoomForHistory(historyBytes)
        // Each affected row frees at least one byte.
        && !(freesMemory && budget.hasRoomForCleanup(historyBytes, affectedRowCount))
        && !isPlainDrop(change)) {
      refusal = budget.createHistoryFullError();
    }
    return new SpaceAdmission(new StorageGrowth(rowBytes + historyBytes, 0), refusal);
  }

  private static boolean isPlainDrop(SchemaChange change) {
    return change.tables().stream().allMatch(TableChange.Drop.class::isInstance)
        && change.ddl().length() <= (long) FREE_DDL_CHARACTERS_PER_TABLE * change.tables().size();
  }

  private static int countParts(TableDefinition definition) {
    return definition.columns().size() + definition.indexes().size();
  }
}
