package io.schemalog.router.routing;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells a table or column that a shard is yet to receive from one that it will never have. */
final class PendingChanges {
  private final RoutingContext context;
  private final CallOutcome.Unplannable failure;
  private final String table;
  private final int shard;

  PendingChanges(RoutingContext context, CallOutcome.Unplannable failure) {
    this.context = context;
    this.failure = failure;
    this.table = failure.query().tableName();
    this.shard = failure.table().view().position().shard();
  }

  /** Passes on a retryable error if another shard has what this one awaits, and otherwise null. */
  void findRetryableError(Consumer<@Nullable SqlException> listener) {
    TableDefinition here = failure.table().view().findTable(table);
    Set<TableDefinition> examined = new HashSet<>();
    for (int other = 0; other < context.settings().shardCount(); other++) {
      TableDefinition elsewhere = other == shard ? null : context.findTable(other, table);
      if (elsewhere == null || !examined.add(elsewhere)) {
        continue;
      }
      if (here == null) {
        compareRemovals(other, listener);
        return;
      }
      Column column = findPendingColumn(here, elsewhere);
      if (column != null) {
        listener.accept(
            createError("column '" + column.name() + "' of table '" + table + "'", other));
        return;
      }
    }
    listener.accept(null);
  }

  /** Names recur, so this shard is ahead only if it has removed the name more often. */
  private void compareRemovals(int other, Consumer<@Nullable SqlException> listener) {
    if (failure.table().lineage().removalCount() == 0) {
      listener.accept(createError("table '" + table + "'", other));
      return;
    }
    context
        .tracker()
        .confirmTable(other, table)
        .whenCompleteAsync(
            (confirmed, error) -> {
              boolean pending =
                  error != null
                      || (confirmed.view().findTable(table) != null
                          && confirmed.lineage().removalCount()
                              >= failure.table().lineage().removalCount());
              listener.accept(pending ? createError("table '" + table + "'", other) : null);
            },
            context.loop());
  }

  private @Nullable Column findPendingColumn(TableDefinition here, TableDefinition elsewhere) {
    String unknownColumn = failure.query().findUnknownColumn(here);
    for (Column column : elsewhere.columns()) {
      boolean explainsError =
          unknownColumn == null
              ? failure.error().error() == SqlError.WRONG_VALUE_COUNT
                  && here.findColumn(column.name()) == null
              : column.name().equalsIgnoreCase(unknownColumn);
      if (explainsError && !failure.table().lineage().hadColumn(column)) {
        return column;
      }
    }
    return null;
  }

  private SqlException createError(String missing, int other) {
    return new SqlException(
        SqlError.SCHEMA_MISMATCH,
        "Shard %d is yet to receive %s, which shard %d has".formatted(shard, missing, other));
  }
}
