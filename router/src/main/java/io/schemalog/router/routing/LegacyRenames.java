package io.schemalog.router.routing;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.sql.query.QueryPlan;
import io.schemalog.tracker.TableLineage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds a column that a release before 0.3.0 renamed on some shards, while others added its old
 * name again. The definitions then equal those of a drop, so {@code *} would omit the column. Only
 * the shards' histories differ, and they are read once for each pair of definitions. If they are
 * pruned, only a recorded drop permits the omission. Confined to one loop.
 */
public final class LegacyRenames {
  private static final int MAX_CACHED_PAIR_COUNT = 4096;

  record Pair(String table, TableDefinition definition, TableDefinition other) {}

  /** For each pair, the name of such a column of its first definition. */
  private final Map<Pair, CompletableFuture<Optional<String>>> renamedColumns = new HashMap<>();

  /**
   * Returns a future that fails with a retryable error if merging would omit such a column.
   *
   * @param shardsByPlan a shard that ran each distinct plan
   */
  public CompletableFuture<Void> checkOmittedColumns(
      RoutingContext context, String table, Map<QueryPlan, Integer> shardsByPlan) {
    CompletableFuture<Void> checks = CompletableFuture.completedFuture(null);
    for (Map.Entry<QueryPlan, Integer> first : shardsByPlan.entrySet()) {
      for (Map.Entry<QueryPlan, Integer> second : shardsByPlan.entrySet()) {
        TableDefinition other = second.getKey().definition();
        if (first.getKey().readColumns().stream().anyMatch(each -> mayBeRenamed(each, other))) {
          Pair pair = new Pair(table, first.getKey().definition(), other);
          checks =
              CompletableFuture.allOf(
                  checks,
                  findRenamedColumn(context, pair, first.getValue(), second.getValue())
                      .thenAccept(name -> name.ifPresent(LegacyRenames::refuseOmission)));
        }
      }
    }
    return checks;
  }

  private CompletableFuture<Optional<String>> findRenamedColumn(
      RoutingContext context, Pair pair, int shard, int otherShard) {
    CompletableFuture<Optional<String>> cached = renamedColumns.get(pair);
    if (cached != null && !cached.isCompletedExceptionally()) {
      return cached;
    }
    if (renamedColumns.size() >= MAX_CACHED_PAIR_COUNT) {
      renamedColumns.clear();
    }
    CompletableFuture<Optional<String>> found =
        context
            .tracker()
            .confirmTable(shard, pair.table)
            .thenCombine(
                context.tracker().confirmTable(otherShard, pair.table),
                (first, second) ->
                    Optional.ofNullable(compareHistories(pair, first.lineage(), second.lineage())));
    renamedColumns.put(pair, found);
    return found;
  }

  static @Nullable String compareHistories(
      Pair pair, TableLineage lineage, TableLineage otherLineage) {
    List<Column> omittedColumns =
        pair.definition.columns().stream()
            .filter(column -> mayBeRenamed(column, pair.other))
            .filter(column ->
                otherLineage.namings().stream()
                    .noneMatch(naming -> naming.name().text().equalsIgnoreCase(column.name())))
            .toList();
    for (Column column : omittedColumns) {
      if (!lineage.isComplete()) {
        return column.name();
      }
      for (TableLineage.Naming naming : lineage.namings()) {
        Column namesake = pair.other.findColumn(naming.name().text());
        if (naming.columnId() == column.id() && namesake != null && isNewer(namesake, column)) {
          return column.name();
        }
      }
    }
    return null;
  }

  private static boolean mayBeRenamed(Column column, TableDefinition other) {
    return column.lineage().isLegacy()
        && other.columns().stream().noneMatch(column::sharesNameWith)
        && other.columns().stream().anyMatch(each -> isNewer(each, column));
  }

  private static boolean isNewer(Column column, Column legacyColumn) {
    return column.lineage().legacyId() > legacyColumn.lineage().legacyId();
  }

  private static void refuseOmission(String name) {
    throw new SqlException(
        SqlError.SCHEMA_MISMATCH,
        "The shards differ: column '%s' may have its previous name on other shards; retry when the change has reached all of them"
            .formatted(name));
  }
}
