package io.schemalog.router.routing;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.plan.PlanKind;
import io.schemalog.plan.Refusals;
import io.schemalog.router.forwarding.ForwardedSql;
import io.schemalog.router.forwarding.PlacementRouter;
import io.schemalog.sql.routing.Destination;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One statement for MySQL, from routing to the end of its reply. It runs on one shard. */
final class ForwardedStatement extends AdmittedStatement implements ForwardedQuery.Receiver {

  private final PlacementRouter placement;
  private final ForwardedQuery query;
  private final QueryOptions options;
  private final ForwardedQuery.Receiver receiver;

  /** What MySQL has shown of the tables that no view has yet. */
  private Map<String, TableDefinition> unsavedTables = Map.of();

  private @Nullable ForwardedCall call;
  private @Nullable MergedRead merged;
  private boolean interrupted;
  private boolean finished;

  ForwardedStatement(
      QueryRouter router,
      PlacementRouter placement,
      ForwardedQuery query,
      QueryOptions options,
      ForwardedQuery.Receiver receiver) {
    super(router);
    this.placement = placement;
    this.query = query;
    this.options = options;
    this.receiver = receiver;
  }

  void interrupt() {
    interrupted = true;
    if (merged != null) {
      merged.interrupt();
    }
    if (call != null && !call.isFinished()) {
      call.interrupt();
    }
  }

  @Override
  void start() {
    try {
      if (interrupted) {
        throw Refusals.createInterrupted();
      }
      route();
    } catch (SqlException e) {
      fail(e);
    }
  }

  private void route() {
    ForwardedSql sql = query.sql();
    Target target = options.target();
    boolean usesRows =
        !sql.getTables().isEmpty() && query.payload().kind() != StatementPayload.Kind.DESCRIBE;
    if (context.settings().shardCount() == 1) {
      runOnShard(0, null);
      return;
    }
    if (!usesRows) {
      int shard = target.isOneShard() ? target.shard() : placement.findDescribingShard(sql);
      runOnShard(shard < 0 ? router.chooseAnyShard() : shard, null);
      return;
    }
    List<List<TableDefinition>> definitions = new ArrayList<>(sql.getTables().size());
    for (String table : sql.getTables()) {
      List<TableDefinition> versions = context.view().listDefinitions(table);
      TableDefinition unsaved = unsavedTables.get(table);
      if (versions.isEmpty() && unsaved == null) {
        probeTable(table);
        return;
      }
      definitions.add(versions.isEmpty() ? List.of(requireNonNull(unsaved)) : versions);
    }
    if (target.isOneShard()) {
      placement.checkStoredRows(sql, query.arguments(), target.shard(), definitions);
      runOnShard(target.shard(), null);
      return;
    }
    PlacementRouter.Route route = placement.findRoute(sql, query.arguments(), definitions);
    if (options.session() != null && route.destination() instanceof Destination.ManyShards many) {
      options.session().checkSeveralShards(many.reason());
    }
    switch (route.destination()) {
      case Destination.OneShard(int shard) -> runOnShard(shard, route);
      case Destination.AnyShard _ -> runOnShard(chooseAnyShard(), route);
      case Destination.ManyShards many when sql.isExplanation() ->
          runOnShard(many.shards().getFirst(), null);
      case Destination.ManyShards many when sql.getKind() == PlanKind.SELECT -> {
        merged =
            new MergedRead(
                router, placement, query, options, route, many.shards(), getDeadlineNanos(), this);
        merged.start();
      }
      case Destination.ManyShards many ->
          throw new SqlException(
              SqlError.CROSS_SHARD_WRITE,
              "The statement spans shards, since %s; confine it to one shard, or name one as in '%s:0'"
                  .formatted(many.reason(), context.settings().database()));
    }
  }

  /** Locks exclude each other only on one shard, so a locking statement takes no arbitrary one. */
  private int chooseAnyShard() {
    if (options.session() != null && options.session().needsReservation()) {
      return Math.max(0, options.session().getShard());
    }
    Transaction transaction = options.transaction();
    int lockedShard = transaction == null ? -1 : transaction.findLockedShard();
    if (lockedShard >= 0 || query.sql().getKind() == PlanKind.SELECT_FOR_UPDATE) {
      return Math.max(0, lockedShard);
    }
    return transaction == null || transaction.getShards().isEmpty()
        ? router.chooseAnyShard()
        : transaction.getShards().iterator().next();
  }

  private void runOnShard(int shard, PlacementRouter.@Nullable Route route) {
    Transaction transaction = options.transaction();
    int lockedShard = transaction == null ? -1 : transaction.findLockedShard();
    if (lockedShard >= 0 && lockedShard != shard && query.sql().getKind() != PlanKind.SELECT) {
      throw new SqlException(
          SqlError.CROSS_SHARD_WRITE,
          "The transaction has written or locked rows on shard %d, and could not be atomic with shard %d; use one transaction for each shard"
              .formatted(lockedShard, shard));
    }
    ShardClient client = router.getShardForCall(shard);
    Savepoints savepoints =
        transaction == null || query.sql().getKind() == PlanKind.SELECT
            ? null
            : transaction.getSavepoints();
    String creation = savepoints == null ? null : savepoints.findCreation(shard);
    if (creation != null) {
      ForwardedQuery create = ForwardedQuery.ofInternalRead(creation, query.settings());
      runFirst(
          client,
          create,
          List.of(),
          options,
          (_, reply) -> {
            if (ResultPackets.isError(reply)) {
              onLastChunk(reply);
            } else {
              requireNonNull(savepoints).onCreated(shard);
              runOnShard(shard, route);
            }
          });
      return;
    }
    call =
        new ForwardedCall(
            client,
            query,
            new TablePlanner(client, placement, query, query.sql().getTables(), route),
            options,
            getDeadlineNanos(),
            this);
    call.start();
  }

  /**
   * Views trail MySQL, so only MySQL can deny that {@code table} exists. Only the saved or pending
   * history shows under which name its rows were placed.
   */
  private void probeTable(String table) {
    int homeShard =
        options.target().isOneShard() ? options.target().shard() : placement.findHomeShard(table);
    ShardClient shard = router.getShardForCall(homeShard < 0 ? router.chooseAnyShard() : homeShard);
    ForwardedQuery probe = ForwardedQuery.ofInternalRead("DO 0", query.settings());
    runFirst(
        shard,
        probe,
        List.of(table),
        new QueryOptions(Target.DEFAULT, null, false, 0),
        (planner, reply) -> {
          TableDefinition found = planner.findPlannedDefinition(table);
          if (ResultPackets.isError(reply)) {
            onLastChunk(reply);
          } else if (found == null) {
            fail(RoutingErrors.createNoSuchTable(context.settings().database(), table));
          } else {
            unsavedTables = new HashMap<>(unsavedTables);
            unsavedTables.put(table, found);
            start();
          }
        });
  }

  /** Runs a {@code step} of the router's own, which has no rows, and continues with its reply. */
  private void runFirst(
      ShardClient shard,
      ForwardedQuery step,
      List<String> tables,
      QueryOptions stepOptions,
      BiConsumer<TablePlanner, byte[]> continuation) {
    TablePlanner planner = new TablePlanner(shard, placement, step, tables, null);
    if (!options.target().isOneShard()) {
      planner.requireVersions();
    }
    ForwardedQuery.Receiver stepReceiver =
        new ForwardedQuery.Receiver() {
          @Override
          public void onChunk(byte[] content, Runnable onConsumed) {
            onConsumed.run();
          }

          @Override
          public void onLastChunk(byte[] content) {
            runGuarded(() -> continuation.accept(planner, content));
          }

          @Override
          public void onFailure(SqlException error) {
            fail(error);
          }
        };
    call = new ForwardedCall(shard, step, planner, stepOptions, getDeadlineNanos(), stepReceiver);
    call.start();
  }

  @Override
  public void onChunk(byte[] content, Runnable onConsumed) {
    receiver.onChunk(content, onConsumed);
  }

  @Override
  public void onLastChunk(byte[] content) {
    finished = true;
    recordSuccess(query.sql().getKind());
    receiver.onLastChunk(content);
  }

  @Override
  public void onFailure(SqlException error) {
    fail(error);
  }

  @Override
  void fail(SqlException error) {
    if (!finished) {
      finished = true;
      reportFailure(
          query.sql().getKind(),
          error.error(),
          options.transaction(),
          () -> receiver.onFailure(error));
    }
  }
}
