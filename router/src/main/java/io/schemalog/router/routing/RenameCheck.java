package io.schemalog.router.routing;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.history.ColumnName;
import io.schemalog.sql.query.ResultMerger;
import io.schemalog.tracker.TableLineage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a renamed column from a dropped and an added one by the shards' histories. Definitions show
 * a rename only if the column has the same id on all shards, which it does not have once one shard
 * has dropped and restored it. History may be pruned, so omitting a column needs evidence of an add
 * or a drop, not merely the absence of a rename.
 */
final class RenameCheck {
  /** One definition, with the lineage of a shard that has it. */
  private record Side(TableDefinition definition, TableLineage lineage) {
    Stream<String> listNames(Column column) {
      return lineage.columns().stream()
          .filter(former -> former.id() == column.id())
          .map(ColumnName::name);
    }

    boolean hasAdded(Column column) {
      return column.id() > lineage.lastInitialColumnId();
    }

    boolean hasDropped(String name) {
      return lineage.columns().stream()
          .anyMatch(former ->
              former.name().equalsIgnoreCase(name)
                  && definition.findColumnById(former.id()) == null);
    }
  }

  private RenameCheck() {}

  /**
   * Asks one shard of each definition, and calls {@code listener} on the loop with a retryable
   * error if a column may be renamed or a shard did not answer.
   */
  static void start(
      RoutingContext context,
      String table,
      Map<TableDefinition, Integer> shardsByDefinition,
      Consumer<@Nullable SqlException> listener) {
    List<CompletableFuture<Side>> sides =
        shardsByDefinition.entrySet().stream()
            .map(entry ->
                context
                    .tracker()
                    .confirmTable(entry.getValue(), table)
                    .thenApply(confirmed -> new Side(entry.getKey(), confirmed.lineage())))
            .toList();
    CompletableFuture.allOf(sides.toArray(CompletableFuture<?>[]::new))
        .thenRun(() ->
            sides.forEach(here ->
                sides.forEach(elsewhere -> {
                  checkSwappedColumns(here.join(), elsewhere.join());
                  checkOmittedColumns(here.join(), elsewhere.join());
                })))
        .whenCompleteAsync(
            (_, failure) ->
                listener.accept(failure == null ? null : RoutingErrors.toSqlException(failure)),
            context.loop());
  }

  /** Columns that were added in different orders also have crossed ids, but no extra rename. */
  private static void checkSwappedColumns(Side here, Side elsewhere) {
    for (Column column : here.definition().columns()) {
      Column other = elsewhere.definition().findColumnById(column.id());
      if (other != null
          && !other.name().equalsIgnoreCase(column.name())
          && elsewhere.listNames(other).anyMatch(column.name()::equalsIgnoreCase)
          && elsewhere.listNames(other).count() > here.listNames(column).count()) {
        throw ResultMerger.createRenameError(column.name(), other.name());
      }
    }
  }

  private static void checkOmittedColumns(Side here, Side elsewhere) {
    for (Column omitted : here.definition().columns()) {
      if (elsewhere.definition().findColumn(omitted.name()) != null) {
        continue;
      }
      for (Column candidate : elsewhere.definition().columns()) {
        if (mayBeSameColumn(here, omitted, elsewhere, candidate)) {
          throw ResultMerger.createRenameError(omitted.name(), candidate.name());
        }
      }
    }
  }

  private static boolean mayBeSameColumn(
      Side here, Column omitted, Side elsewhere, Column candidate) {
    Column match = here.definition().findColumn(candidate.name());
    if (match != null && match.id() == candidate.id()) {
      return false;
    }
    if (here.listNames(omitted)
        .anyMatch(name -> elsewhere.listNames(candidate).anyMatch(name::equals))) {
      return true;
    }
    if (elsewhere.hasDropped(omitted.name())) {
      return false;
    }
    return match != null
        ? !here.hasAdded(omitted)
        : !here.hasDropped(candidate.name())
            && !(here.hasAdded(omitted) && elsewhere.hasAdded(candidate));
  }
}
