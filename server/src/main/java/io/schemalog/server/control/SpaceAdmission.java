package io.schemalog.server.control;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.server.primary.ServerContext;
import io.schemalog.server.storage.StorageBudget;
import io.schemalog.server.storage.StorageGrowth;
import io.schemalog.server.storage.StoredTable;
import org.jspecify.annotations.Nullable;

/**
 * What a schema change will add to the store. A change that frees memory has a reserve for its
 * definitions, and a plain DROP TABLE or TRUNCATE always has room.
 *
 * @param refusal null if the store has room
 * @param isRedundant whether the change only truncates tables that are as good as new, so that it
 *     can be skipped instead of refused
 */
record SpaceAdmission(StorageGrowth growth, @Nullable SqlException refusal, boolean isRedundant) {
  /** Enough for a statement that only names its tables. Their versions are charged for it. */
  private static final int FREE_DDL_CHARACTERS_PER_TABLE = 256;

  /** The validations of {@code change} must have ended. */
  static SpaceAdmission evaluate(ServerContext context, SchemaChange change) {
    StorageBudget budget = context.rows().getBudget();
    long rowBytes = 0;
    long affectedRowCount = 0;
    boolean freesMemory = true;
    boolean isRedundant = true;
    boolean discardsTables = true;
    for (TableChange table : change.tables()) {
      switch (table) {
        case TableChange.Drop _ -> isRedundant = false;
        // With a table to replace, this is TRUNCATE.
        case TableChange.Create create -> {
          StoredTable replaced = context.rows().findTable(create.name());
          boolean isUnchanged =
              replaced != null && isEqualTo(replaced, create, context.options().shardCount() > 1);
          isRedundant &= isUnchanged;
          discardsTables &= replaced != null && !isUnchanged;
          freesMemory &= replaced != null;
          affectedRowCount += replaced == null ? 0 : replaced.getRowCount();
        }
        case TableChange.Alter alter -> {
          StoredTable source = requireNonNull(context.rows().findTable(alter.sourceName()));
          isRedundant = false;
          discardsTables = false;
          affectedRowCount += source.getRowCount();
          rowBytes += context.rows().computeGrowthBytes(source, alter);
          freesMemory &=
              countParts(alter.definition()) < countParts(source.getVersion().definition());
        }
      }
    }

    long historyBytes = context.state().estimateHistoryGrowth(change);
    SqlException refusal = null;
    if (rowBytes > 0 && !budget.hasRoomForRewrite(rowBytes + historyBytes)) {
      refusal = budget.createFullError(change.tables().getFirst().name());
    } else if (!budget.hasRoomForHistory(historyBytes)
        // Each affected row frees at least one byte.
        && !(freesMemory && budget.hasRoomForCleanup(historyBytes, affectedRowCount))
        // This can happen only once for each admitted CREATE TABLE or write.
        && !(discardsTables && hasShortDdl(change))) {
      refusal = budget.createHistoryFullError();
    }
    return new SpaceAdmission(new StorageGrowth(rowBytes + historyBytes, 0), refusal, isRedundant);
  }

  private static boolean isEqualTo(
      StoredTable table, TableChange.Create create, boolean hasOtherShards) {
    return table.getRowCount() == 0
        && !table.isBuilding()
        && table.getHighestAutoIncrement() == (hasOtherShards ? table.getSharedAutoIncrement() : 0)
        && create.autoIncrementStart() == 0
        && table.getVersion().fingerprint().equals(create.definition().fingerprint());
  }

  private static boolean hasShortDdl(SchemaChange change) {
    return change.ddl().length() <= (long) FREE_DDL_CHARACTERS_PER_TABLE * change.tables().size();
  }

  private static int countParts(TableDefinition definition) {
    return definition.columns().size() + definition.indexes().size();
  }
}
