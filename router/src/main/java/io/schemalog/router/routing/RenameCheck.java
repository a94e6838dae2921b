package io.schemalog.router.routing;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.query.ResultMerger;
import io.schemalog.tracker.ConfirmedTable;
import io.schemalog.tracker.TablePast;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a renamed column from a dropped and an added one by the shards' histories. Definitions show
 * a rename only if the column has the same id on all shards, which it does not have once one shard
 * has dropped and restored it.
 */
final class RenameCheck {
  private RenameCheck() {}

  /**
   * Asks one shard of each definition, and calls {@code listener} on the loop with a retryable
   * error if a column is renamed or a shard did not answer.
   */
  static void start(
      RoutingContext context,
      String table,
      Map<TableDefinition, Integer> shardsByDefinition,
      Consumer<@Nullable SqlException> listener) {
    CompletableFuture<?>[] checks =
        shardsByDefinition.entrySet().stream()
            .map(entry ->
                context
                    .tracker()
                    .confirmTable(entry.getValue(), table)
                    .thenAccept(confirmed ->
                        checkFormerNames(entry.getKey(), confirmed, shardsByDefinition.keySet())))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(checks)
        .whenCompleteAsync(
            (_, failure) ->
                listener.accept(failure == null ? null : RoutingErrors.toSqlException(failure)),
            context.loop());
  }

  private static void checkFormerNames(
      TableDefinition here, ConfirmedTable confirmed, Set<TableDefinition> definitions) {
    for (TablePast.ColumnName former : confirmed.past().columns()) {
      Column column = here.findColumnById(former.id());
      if (column == null || here.findColumn(former.name()) != null) {
        continue;
      }
      for (TableDefinition elsewhere : definitions) {
        if (elsewhere.findColumn(former.name()) != null
            && elsewhere.findColumn(column.name()) == null) {
          throw ResultMerger.createRenameError(column.name(), former.name());
        }
      }
    }
  }
}
