package io.schemalog.router.routing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.query.GuardFingerprint;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.router.forwarding.PlacementRouter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The router's side of the guard on MySQL: chooses the version of each table that one shard must
 * have. A primary can be ahead of its saved history, so a statement may be planned on what the
 * executor has found there, unless a column has chosen the shard. That moves no view.
 */
final class TablePlanner {
  /** A definition that a primary had while the shard's view had {@code saved}. */
  record FoundDefinition(@Nullable TableDefinition saved, TableDefinition found) {}

  private static final Cache<TableDefinition, Fingerprint> GUARD_FINGERPRINTS =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

  private final ShardClient shard;
  private final PlacementRouter placement;
  private final ForwardedQuery query;
  private final List<String> tables;
  private final PlacementRouter.@Nullable Route route;
  private final @Nullable TableDefinition[] planned;

  /** {@code route} is null if the shard was chosen without the tables' definitions. */
  TablePlanner(
      ShardClient shard,
      PlacementRouter placement,
      ForwardedQuery query,
      List<String> tables,
      PlacementRouter.@Nullable Route route) {
    this.shard = shard;
    this.placement = placement;
    this.query = query;
    this.tables = tables;
    this.route = route;
    this.planned = new TableDefinition[tables.size()];
  }

  /** Returns the versions for the next attempt, or throws error 9001 if they need another shard. */
  List<PlannedTable> planTables(boolean isForReplica) {
    List<PlannedTable> versions = new ArrayList<>(tables.size());
    List<TableDefinition> definitions = new ArrayList<>(tables.size());
    for (int index = 0; index < tables.size(); index++) {
      String table = tables.get(index);
      TableDefinition definition = shard.getContext().findTable(shard.getNumber(), table);
      TableDefinition found = isForReplica ? null : findCurrent(table, definition);
      if (found != null && isUsable(table)) {
        definition = found;
      } else if (definition == null && route != null) {
        definition = route.definitions().get(index).getFirst();
      }
      planned[index] = definition;
      if (definition == null) {
        versions.add(new PlannedTable(table, PlannedTable.ABSENT, 0));
      } else {
        definitions.add(definition);
        versions.add(new PlannedTable(table, getFingerprint(definition), 0));
      }
    }
    if (route != null) {
      placement.confirmRoute(query.sql(), query.arguments(), route, definitions);
    }
    return versions;
  }

  /** Returns the definition of the latest attempt, or null if it expected no table. */
  @Nullable TableDefinition findPlannedDefinition(String table) {
    return planned[tables.indexOf(table)];
  }

  /**
   * Records what the primary has, and returns whether the next attempt can use it.
   *
   * @throws SqlException if the table does not exist
   */
  boolean recordDefinition(String table, @Nullable TableDefinition found) {
    RoutingContext context = shard.getContext();
    TableDefinition saved = context.findTable(shard.getNumber(), table);
    if (found != null) {
      shard.getFoundDefinitions().put(table, new FoundDefinition(saved, found));
      return isUsable(table)
          || (saved != null && getFingerprint(saved).equals(getFingerprint(found)));
    }
    shard.getFoundDefinitions().remove(table);
    if (route == null || placement.findHomeShard(table) >= 0) {
      throw RoutingErrors.createNoSuchTable(context.settings().database(), table);
    }
    throw new SqlException(
        SqlError.SCHEMA_MISMATCH,
        "Table '%s' does not exist on shard %d; retry when its creation or removal has reached all shards"
            .formatted(table, shard.getNumber()));
  }

  private @Nullable TableDefinition findCurrent(String table, @Nullable TableDefinition saved) {
    FoundDefinition entry = shard.getFoundDefinitions().get(table);
    if (entry != null && !Objects.equals(entry.saved(), saved)) {
      shard.getFoundDefinitions().remove(table);
      return null;
    }
    return entry == null ? null : entry.found();
  }

  private boolean isUsable(String table) {
    return route == null || !placement.isPlacedByColumn(table);
  }

  private static Fingerprint getFingerprint(TableDefinition definition) {
    return GUARD_FINGERPRINTS.get(definition, GuardFingerprint::compute);
  }
}
