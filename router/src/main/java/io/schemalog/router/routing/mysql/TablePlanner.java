package io.schemalog.router.routing.mysql;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.TableProvenance;
import io.schemalog.router.forwarding.ColumnAliases;
import io.schemalog.router.forwarding.PlacementRouter;
import io.schemalog.router.routing.shard.FoundVersions;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.router.routing.shard.ShardClient;
import io.schemalog.sql.routing.Destination;
import io.schemalog.tracker.ShardView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The router's side of the guard on MySQL: chooses the version of each table that one shard must
 * have. A primary can be ahead of its saved history, so a statement may be planned on what the
 * executor has found there. That moves no view.
 *
 * <p>A definition that MySQL shows does not tell which column or table had which name. So a
 * statement on several shards, and one that the placement routes to a changing table, requires a
 * version of the shard's saved or pending history.
 */
final class TablePlanner {
  private final ShardClient shard;
  private final PlacementRouter placement;
  private final ForwardedQuery query;
  private final List<String> tables;
  private final PlacementRouter.@Nullable Route route;
  private final @Nullable TableDefinition[] planned;
  private final @Nullable TableProvenance[] provenances;
  private final boolean[] hasRequiredVersion;
  private boolean requiresVersions;
  private boolean doubtsNames;

  /** Whether an executor has reported a definition to this statement. */
  private boolean hasReport;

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
    this.provenances = new TableProvenance[tables.size()];
    this.hasRequiredVersion = new boolean[tables.size()];
    this.requiresVersions = route != null && route.destination() instanceof Destination.ManyShards;
  }

  boolean hasRoute() {
    return route != null;
  }

  PlacementRouter getPlacement() {
    return placement;
  }

  /** Requires a version of every table, whatever the route. */
  void requireVersions() {
    requiresVersions = true;
  }

  /**
   * Requires versions because an executor doubts the view's names, and returns false if the latest
   * attempt has done so already.
   */
  boolean tryRequireVersions() {
    boolean isNew = !requiresVersions && !doubtsNames;
    doubtsNames = isNew;
    return isNew;
  }

  /** Returns the index of the view that later plans have at least, or 0 without a route. */
  long getViewIndex() {
    ShardView view = shard.getContext().view().getShardView(shard.getNumber());
    return view == null || route == null ? 0 : view.schemaIndex();
  }

  /** Returns the versions for the next attempt, or throws error 9001 if they need another shard. */
  List<PlannedTable> planTables(boolean isForReplica) {
    try {
      return planOnFoundVersions(isForReplica);
    } catch (SqlException refusal) {
      // No executor would correct an outdated entry that keeps statements from being sent.
      tables.forEach(table -> shard.getFoundVersions().removeEntry(shard.getNumber(), table));
      if (hasReport) {
        throw refusal;
      }
      return planOnFoundVersions(isForReplica);
    }
  }

  private List<PlannedTable> planOnFoundVersions(boolean isForReplica) {
    List<PlannedTable> versions = new ArrayList<>(tables.size());
    List<TableDefinition> definitions = new ArrayList<>(tables.size());
    for (int index = 0; index < tables.size(); index++) {
      versions.add(planTable(index, isForReplica));
      hasRequiredVersion[index] = versions.getLast().version() != null;
      TableDefinition definition = findDefinition(index);
      if (definition != null) {
        definitions.add(definition);
      }
    }
    if (route != null) {
      placement.confirmRoute(query.sql(), query.arguments(), route, definitions);
    }
    return versions;
  }

  private PlannedTable planTable(int index, boolean isForReplica) {
    String table = tables.get(index);
    ShardView view = shard.getContext().view().getShardView(shard.getNumber());
    TableDefinition saved = view == null ? null : view.findTable(table);
    FoundVersions.Entry entry = shard.getFoundVersions().findEntry(shard.getNumber(), table, saved);
    TableDefinition definition = entry != null && !isForReplica ? entry.definition() : saved;
    if (definition == null && route != null) {
      definition = route.definitions().get(index).getFirst();
    }
    planned[index] = definition;
    provenances[index] = null;
    if (definition == null) {
      return new PlannedTable(table, PlannedTable.ABSENT, 0);
    }
    // Equal definitions do not show that a replica has executed a swap. Any other request
    // announces the latest change, so that the executor is ready for the next replica read.
    long schemaIndex =
        view == null ? 0 : isForReplica ? view.getLastChangedIndex(table) : view.schemaIndex();
    if (!requiresVersions
        && !doubtsNames
        && (definition.equals(saved) || (route == null && query.sql().findAliases() == null))) {
      return new PlannedTable(table, getFingerprint(definition), schemaIndex);
    }
    TableProvenance provenance =
        entry == null ? shard.getFoundVersions().findUsualProvenance(table) : entry.provenance();
    provenances[index] = provenance;
    if (provenance == null && route != null) {
      // No version matches, so the executor reports its own. A shown definition must not route.
      planned[index] = saved != null ? saved : route.definitions().get(index).getFirst();
    } else if (provenance == null && saved != null && query.sql().findAliases() != null) {
      planned[index] = saved;
    }
    return new PlannedTable(
        table,
        getFingerprint(definition),
        schemaIndex,
        provenance == null ? PlannedTable.ABSENT : provenance.computeVersion(definition));
  }

  /** Returns the definition of the latest attempt, or null if it expected no table. */
  @Nullable TableDefinition findPlannedDefinition(String table) {
    return findDefinition(tables.indexOf(table));
  }

  /** Returns the planned definition under the names that the statement has. */
  private @Nullable TableDefinition findDefinition(int index) {
    TableDefinition definition = planned[index];
    ColumnAliases aliases = query.sql().findAliases();
    return definition == null || aliases == null
        ? definition
        : aliases.restoreOldNames(tables.get(index), definition);
  }

  /** Returns the payload for the latest plan, or null if that is the query's own. */
  byte @Nullable [] encodeStoredNames() {
    ColumnAliases aliases = query.sql().findAliases();
    if (aliases == null) {
      return null;
    }
    Map<String, TableDefinition> definitions = new HashMap<>();
    for (int index = 0; index < tables.size(); index++) {
      TableDefinition definition = planned[index];
      if (definition != null) {
        definitions.put(tables.get(index), definition);
      }
    }
    return query
        .payload()
        .withSql(aliases.useStoredNames(query.payload().sql(), definitions))
        .encode();
  }

  /** Returns null unless the latest attempt required a known version of {@code table}. */
  @Nullable TableProvenance findPlannedProvenance(String table) {
    return provenances[tables.indexOf(table)];
  }

  /**
   * Records what the primary has, and returns whether another attempt can follow at once.
   *
   * @throws SqlException if the table does not exist, or was renamed from another placement rule
   */
  boolean recordDefinition(QueryResponse.DefinitionDiffers differs) {
    RoutingContext context = shard.getContext();
    String table = differs.table();
    TableDefinition found = differs.definition();
    if (differs.provenance() != null) {
      // No statement is ever planned on a version that fails this.
      placement.checkFormerNames(table, differs.provenance().formerNames());
    }
    if (found != null) {
      hasReport = true;
      TableDefinition saved = context.findTable(shard.getNumber(), table);
      boolean isSaved =
          differs.provenance() == null
              && saved != null
              && getFingerprint(saved).equals(getFingerprint(found));
      if (isSaved) {
        shard.getFoundVersions().removeEntry(shard.getNumber(), table);
      } else {
        shard
            .getFoundVersions()
            .putEntry(
                shard.getNumber(),
                table,
                new FoundVersions.Entry(saved, found, differs.provenance()));
      }
      // Once the executor has read the binary log, it may need no version.
      doubtsNames &= differs.provenance() != null;
      return differs.provenance() != null || !hasRequiredVersion[tables.indexOf(table)];
    }
    shard.getFoundVersions().removeEntry(shard.getNumber(), table);
    if (route == null || placement.findHomeShard(table) >= 0) {
      throw RoutingErrors.createNoSuchTable(context.settings().database(), table);
    }
    throw new SqlException(
        SqlError.SCHEMA_MISMATCH,
        "Table '%s' does not exist on shard %d; retry when its creation or removal has reached all shards"
            .formatted(table, shard.getNumber()));
  }

  private Fingerprint getFingerprint(TableDefinition definition) {
    return shard.getFoundVersions().getGuardFingerprint(definition);
  }
}
