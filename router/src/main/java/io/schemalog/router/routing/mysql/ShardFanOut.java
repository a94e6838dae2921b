package io.schemalog.router.routing.mysql;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.TableIdentity;
import io.schemalog.router.forwarding.PlacementRouter;
import io.schemalog.router.routing.QueryOptions;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.TableUses;
import io.schemalog.router.routing.shard.ShardClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The concurrent calls of one statement on several MySQL shards. In a transaction each call joins
 * or begins its shard's branch, which runs one statement at a time, so the statement must not end
 * before all its calls have, unless the transaction is rolled back.
 */
final class ShardFanOut {
  private final QueryRouter router;
  private final PlacementRouter placement;
  private final QueryOptions options;
  private long deadlineNanos;
  private final List<ForwardedCall> calls = new ArrayList<>();
  private final List<TablePlanner> planners = new ArrayList<>();

  ShardFanOut(
      QueryRouter router, PlacementRouter placement, QueryOptions options, long deadlineNanos) {
    this.router = router;
    this.placement = placement;
    this.options = options;
    this.deadlineNanos = deadlineNanos;
  }

  /**
   * Runs {@code query} on {@code shard} under the guard. {@code receiver} may be called before this
   * returns.
   *
   * @param route null if the shard was chosen without the tables' definitions
   */
  void startCall(
      int shard,
      ForwardedQuery query,
      PlacementRouter.@Nullable Route route,
      ForwardedQuery.Receiver receiver) {
    ShardClient client = router.getShardForCall(shard);
    TablePlanner planner =
        new TablePlanner(client, placement, query, query.sql().getTables(), route);
    planners.add(planner);
    calls.add(new ForwardedCall(client, query, planner, options, deadlineNanos, receiver));
    calls.getLast().start();
  }

  /**
   * Returns the distinct definitions of {@code table} on which the calls have run. Each call must
   * have begun its reply, on a route to several shards.
   *
   * @throws SqlException 9001 if only some shards have exchanged the table with another
   */
  List<TableDefinition> listDefinitions(String table) {
    Set<TableDefinition> definitions = new LinkedHashSet<>();
    Set<TableIdentity> identities = new HashSet<>();
    for (TablePlanner planner : planners) {
      definitions.add(requireNonNull(planner.findPlannedDefinition(table)));
      identities.add(requireNonNull(planner.findPlannedProvenance(table)).identity());
    }
    TableUses.requireNoSwap(table, identities);
    return List.copyOf(definitions);
  }

  /** Does the same for the combinations of the versions of {@code tables} that the shards have. */
  Set<Map<String, TableDefinition>> listVersions(List<String> tables) {
    if (tables.stream().filter(table -> listDefinitions(table).size() > 1).count() == 0) {
      return Set.of(getVersions(planners.getFirst(), tables));
    }
    return planners.stream()
        .map(planner -> getVersions(planner, tables))
        .collect(Collectors.toSet());
  }

  private static Map<String, TableDefinition> getVersions(
      TablePlanner planner, List<String> tables) {
    Map<String, TableDefinition> versions = new HashMap<>();
    tables.forEach(
        table -> versions.put(table, requireNonNull(planner.findPlannedDefinition(table))));
    return versions;
  }

  /** Applies to the calls that start later. */
  void setDeadlineNanos(long newDeadlineNanos) {
    deadlineNanos = newDeadlineNanos;
  }

  /** Asks each unfinished call to end with error 1317. Its receiver still gets its outcome. */
  void interrupt() {
    for (ForwardedCall call : List.copyOf(calls)) {
      if (!call.isFinished()) {
        call.interrupt();
      }
    }
  }
}
