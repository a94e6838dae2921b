package io.schemalog.router.routing.mysql;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.ShardFunction;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.plan.PlanKind;
import io.schemalog.plan.Refusals;
import io.schemalog.protocol.cluster.ConfigRevision;
import io.schemalog.router.forwarding.ColumnAliases;
import io.schemalog.router.forwarding.ForwardedSql;
import io.schemalog.router.forwarding.PlacementRouter;
import io.schemalog.router.forwarding.SpanRules;
import io.schemalog.router.forwarding.WriteLocator;
import io.schemalog.router.routing.AdmittedStatement;
import io.schemalog.router.routing.QueryOptions;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.Savepoints;
import io.schemalog.router.routing.SessionLink;
import io.schemalog.router.routing.Target;
import io.schemalog.router.routing.Transaction;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.router.routing.shard.ShardClient;
import io.schemalog.sql.routing.Destination;
import io.schemalog.sql.routing.ShardLookup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One statement for MySQL, from routing to the end of its reply. */
public final class ForwardedStatement extends AdmittedStatement implements ForwardedQuery.Receiver {

  private PlacementRouter placement;
  private ForwardedQuery query;
  private final ForwardedQuery.Receiver receiver;

  /** What MySQL has shown of the tables that no view has yet. */
  private Map<String, TableDefinition> unsavedTables = Map.of();

  private QueryOptions options;

  /** The transaction that the router has begun for this statement alone. */
  private @Nullable Transaction ownTransaction;

  private ShardLookup lookup = ShardLookup.UNREAD;
  private @Nullable LookupRead lookupRead;
  private @Nullable EntryLockCheck entryLocks;
  private @Nullable SpreadWrite spread;
  private @Nullable ShardSearch search;
  private @Nullable ForwardedCall call;
  private @Nullable MergedRead merged;
  private @Nullable TransactionNameCheck nameCheck;
  private boolean hasExcludedMoves;
  private boolean interrupted;
  private boolean finished;

  private ForwardedStatement(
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
    if (lookupRead != null) {
      lookupRead.interrupt();
    }
    if (spread != null) {
      spread.interrupt();
    }
    if (search != null) {
      search.interrupt();
    }
    if (nameCheck != null) {
      nameCheck.interrupt();
    }
    if (merged != null) {
      merged.interrupt();
    }
    if (call != null && !call.isFinished()) {
      call.interrupt();
    }
  }

  /**
   * Runs {@code query} on the MySQL shard that {@code placement} gives.
   *
   * @return an action that ends the statement with error 1317, unless it is too late for that
   */
  public static Runnable forward(
      QueryRouter router,
      PlacementRouter placement,
      ForwardedQuery query,
      QueryOptions options,
      ForwardedQuery.Receiver receiver) {
    ForwardedStatement statement =
        new ForwardedStatement(router, placement, query, options, receiver);
    router.admit(statement, options.transaction());
    return statement::interrupt;
  }

  @Override
  public void start() {
    try {
      if (interrupted) {
        throw Refusals.createInterrupted();
      }
      if (placement.getRules().lease().isValid(context.loop())) {
        route();
      } else {
        awaitLatestRules(placement.getRules().lease().createError());
      }
    } catch (SqlException e) {
      fail(e);
    }
  }

  private void useOldNames() {
    ColumnAliases.Statement renamed =
        ColumnAliases.useOldNames(
            query.sql(), query.payload().sql(), context.view(), context.settings().database());
    query =
        new ForwardedQuery(
            renamed.sql(),
            query.arguments(),
            query.settings(),
            query.payload().withSql(renamed.text()));
  }

  /**
   * Starts again after a tick, by the rules of that time, or throws {@code error} at the deadline.
   */
  private void awaitLatestRules(SqlException error) {
    if (context.loop().nanoTime() - getDeadlineNanos() >= 0) {
      throw error;
    }
    context
        .loop()
        .schedule(
            ShardClient.TICK,
            () -> {
              PlacementRouter latest = placement.getLatest();
              // With one shard, its session has prepared it for no placement.
              if (placement.getRules().getMaxShardCount() == 1
                  && latest.getRules().getMaxShardCount() > 1) {
                fail(RoutingErrors.createPlacementChange(query.sql().getTables()));
                return;
              } else if (!latest.equals(placement)) {
                placement = latest;
                lookupRead = null;
                lookup = ShardLookup.UNREAD;
                hasExcludedMoves = false;
              }
              runGuarded(this::start);
            });
  }

  private void route() {
    if (query.sql().findAliases() == null
        && ColumnAliases.arePresent(query.sql(), context.view())) {
      useOldNames();
    }
    ForwardedSql sql = query.sql();
    Target target = options.target();
    boolean usesRows =
        !sql.getTables().isEmpty() && query.payload().kind() != StatementPayload.Kind.DESCRIBE;
    if (placement.getRules().getMaxShardCount() == 1) {
      runOnShard(Math.max(0, target.shard()), null);
      return;
    }
    if (!usesRows) {
      if (options.transaction() != null) {
        options.transaction().getUsedVersions().discardVersions();
      }
      int shard = target.isOneShard() ? target.shard() : placement.findDescribingShard(sql);
      if (shard < 0) {
        runOnAnyShard(router.chooseAnyShard(), null);
      } else {
        runOnShard(shard, null);
      }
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
      versions = versions.isEmpty() ? List.of(requireNonNull(unsaved)) : versions;
      ColumnAliases aliases = sql.findAliases();
      definitions.add(aliases == null ? versions : aliases.restoreOldNames(table, versions));
    }
    if (target.isOneShard()) {
      placement.checkStoredRows(sql, query.arguments(), target.shard(), definitions);
      runOnShard(target.shard(), null);
      return;
    }
    if (!placement.listLookups().isEmpty() && lookupRead == null && tryReadEntries(definitions)) {
      return;
    }
    PlacementRouter.Route route = placement.findRoute(sql, query.arguments(), definitions, lookup);
    PlacementRouter chosen = placement.findTransitionRouter(sql, query.arguments(), route);
    if (chosen == null) {
      SqlException error = RoutingErrors.createPlacementChange(sql.getTables());
      // A pause can last for hours, and waiting statements would take the clients' connections.
      if (requireNonNull(placement.getRules().transition()).phase()
          != ConfigRevision.Phase.CHECKING) {
        throw error;
      }
      awaitLatestRules(error);
      return;
    } else if (!chosen.equals(placement)) {
      placement = chosen;
      route = placement.findRoute(sql, query.arguments(), definitions, lookup);
    }
    if (options.session() != null && route.destination() instanceof Destination.ManyShards many) {
      options.session().checkSeveralShards(many.reason());
    }
    if (route.destination() instanceof Destination.ManyShards && tryExcludeMoves()) {
      return;
    }
    switch (route.destination()) {
      case Destination.OneShard(int shard) -> runOnShard(shard, route);
      case Destination.AnyShard _ -> runOnAnyShard(chooseAnyShard(), route);
      case Destination.ManyShards many when sql.isExplanation() ->
          runOnShard(many.shards().getFirst(), null);
      case Destination.ManyShards many when sql.getKind().isWrite() && allowsSeveralShards() -> {
        if (tryCheckNames(many.shards(), this::start)) {
          return;
        }
        boolean isAutocommit = options.transaction() == null || ownTransaction != null;
        var _ = joinTransaction();
        spread = new SpreadWrite(router, placement, query, options, isAutocommit, route);
        spread.start(this);
      }
      case Destination.ManyShards many -> {
        if (trySearchShard(route)) {
          return;
        }
        SpanRules.checkStatement(
            sql.getKind(), many, allowsSeveralShards(), context.settings().database());
        if (tryCheckNames(many.shards(), this::start)) {
          return;
        }
        merged =
            new MergedRead(
                router, placement, query, options, route, many.shards(), getDeadlineNanos(), this);
        merged.start();
      }
    }
  }

  /** Returns false unless the statement is a write whose rows are usually on one shard. */
  private boolean trySearchShard(PlacementRouter.Route route) {
    // Only the session's own statements can read its variables.
    WriteLocator locator =
        query.payload().argumentVariables().isEmpty()
            ? WriteLocator.find(
                placement, query.sql(), query.payload().sql(), query.arguments(), route)
            : null;
    if (locator == null) {
      return false;
    }
    Transaction transaction = options.transaction();
    search = new ShardSearch(router, placement, locator, getDeadlineNanos());
    search.start(
        query,
        route,
        transaction == null ? -1 : transaction.findLockedShard(),
        shard -> {
          if (interrupted) {
            throw Refusals.createInterrupted();
          }
          restartDeadline();
          runOnShard(shard, route);
        },
        reply -> reply.sendTo(this));
    return true;
  }

  /** Returns false if no earlier statement matters. Otherwise it runs {@code repetition} later. */
  private boolean tryCheckNames(List<Integer> shards, Runnable repetition) {
    Transaction transaction = options.transaction();
    if (transaction == null || nameCheck != null) {
      return false;
    }
    List<String> tables =
        TransactionNameCheck.recordShards(transaction, query.sql().getTables(), shards);
    if (tables.isEmpty()) {
      return false;
    }
    nameCheck = new TransactionNameCheck(router, placement, query, options, shards, tables);
    nameCheck.start(
        getDeadlineNanos(),
        () ->
            runGuarded(() -> {
              if (interrupted) {
                throw Refusals.createInterrupted();
              }
              // It may have waited for a metadata lock, which query_timeout does not limit.
              restartDeadline();
              repetition.run();
            }),
        reply -> reply.sendTo(this));
    return true;
  }

  private boolean allowsSeveralShards() {
    return context.settings().allowsMultiShardWrites();
  }

  /** Returns the client's transaction, or else one that ends with this statement. */
  private Transaction joinTransaction() {
    Transaction transaction = options.transaction();
    if (transaction != null) {
      return transaction;
    }
    transaction = ownTransaction != null ? ownTransaction : router.beginForwardedTransaction();
    ownTransaction = transaction;
    // A read needs it only for the locks on lookup entries, and may run on a replica.
    if (query.sql().getKind().isWrite()
        && (options.session() == null || !options.session().isDirect())) {
      options =
          new QueryOptions(
              options.target(),
              transaction,
              options.countFoundRows(),
              options.shortCommandBytes(),
              options.session(),
              options.observer());
    }
    return transaction;
  }

  /** Returns false if the statement needs no lookup table. Otherwise it starts again later. */
  private boolean tryReadEntries(List<List<TableDefinition>> definitions) {
    Set<ShardLookup.Key> keys =
        placement.listLookupKeys(query.sql(), query.arguments(), definitions);
    boolean takesSnapshots =
        options.transaction() != null && !options.transaction().hasLookupSnapshots;
    if (keys.isEmpty() && !takesSnapshots) {
      return false;
    }
    Transaction transaction = joinTransaction();
    lookupRead = createLookupRead(transaction);
    lookupRead.start(
        keys,
        takesSnapshots,
        entries -> {
          transaction.hasLookupSnapshots = true;
          lookup = entries;
          protectRead(transaction);
          restartDeadline();
          start();
        },
        reply -> reply.sendTo(this));
    return true;
  }

  /** Returns false if no moved key can affect the statement. Otherwise it starts again later. */
  private boolean tryExcludeMoves() {
    List<ShardFunction.Lookup> functions = placement.listSpreadLookups(query.sql());
    if (functions.isEmpty() || hasExcludedMoves) {
      return false;
    }
    Transaction transaction = joinTransaction();
    lookupRead = createLookupRead(transaction);
    lookupRead.excludeMoves(
        functions,
        () -> {
          hasExcludedMoves = true;
          protectRead(transaction);
          restartDeadline();
          start();
        },
        reply -> reply.sendTo(this));
    return true;
  }

  /** A write's locks are checked by its commit. */
  private void protectRead(Transaction transaction) {
    if (entryLocks == null && !query.sql().getKind().isWrite() && transaction.locksEntries()) {
      entryLocks = new EntryLockCheck(router, transaction);
      if (options.transaction() == null) {
        entryLocks.startKeepAlives();
      }
    }
  }

  private LookupRead createLookupRead(Transaction transaction) {
    return new LookupRead(
        router,
        placement,
        transaction,
        options.transaction() == null ? null : options.session(),
        query.settings(),
        getDeadlineNanos());
  }

  /** Locks exclude each other only on one shard, so a locking statement takes no arbitrary one. */
  private int chooseAnyShard() {
    if (options.session() != null && options.session().needsReservation()) {
      return Math.max(0, options.session().getShard());
    }
    Transaction transaction = options.transaction();
    int lockedShard = transaction == null ? -1 : transaction.findLockedShard();
    if (query.sql().getKind() == PlanKind.SELECT_FOR_UPDATE && allowsSeveralShards()) {
      return 0;
    } else if (lockedShard >= 0 || query.sql().getKind() == PlanKind.SELECT_FOR_UPDATE) {
      return Math.max(0, lockedShard);
    }
    return transaction == null || transaction.getShards().isEmpty()
        ? router.chooseAnyShard()
        : transaction.getShards().iterator().next();
  }

  /** A read that no shard's state is part of must not wait for one shard's failover. */
  private void runOnAnyShard(int shard, PlacementRouter.@Nullable Route route) {
    runOnShard(shard, route);
    SessionLink session = options.session();
    boolean isDescription = query.payload().kind() == StatementPayload.Kind.DESCRIBE;
    if (call != null
        && options.transaction() == null
        && (isDescription || query.sql().getKind() == PlanKind.SELECT)
        && (session == null || !session.needsReservation())) {
      call.setAlternative(
          // A client's statement may be slow on every shard.
          /* limitsWait= */ isDescription || session == null,
          () -> runGuarded(() -> runOnAnyShard(router.chooseAnyShard(), route)));
    }
  }

  private void runOnShard(int shard, PlacementRouter.@Nullable Route route) {
    options.observer().onShardChosen(shard);
    Transaction transaction = options.transaction();
    int lockedShard = transaction == null ? -1 : transaction.findLockedShard();
    SpanRules.checkTransaction(query.sql().getKind(), shard, lockedShard, allowsSeveralShards());
    if (route != null
        && transaction != null
        && tryCheckNames(List.of(shard), () -> runOnShard(shard, route))) {
      return;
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
    if (entryLocks == null) {
      endOwnTransaction(content);
      return;
    }
    entryLocks.confirmLocks(failure ->
        runGuarded(() -> {
          if (failure == null) {
            endOwnTransaction(content);
          } else {
            fail(failure);
          }
        }));
  }

  private void endOwnTransaction(byte[] content) {
    Transaction own = ownTransaction;
    if (own == null) {
      finish(content);
    } else if (options.transaction() != null && !ResultPackets.isError(content)) {
      ownTransaction = null;
      ForwardedCommit.commit(
          router,
          own,
          outcome -> {
            if (outcome instanceof Outcome.Failed(SqlException error)) {
              fail(error);
            } else {
              finish(content);
            }
          });
    } else {
      own.rollBack();
      finish(content);
    }
  }

  private void markFinished() {
    finished = true;
    if (entryLocks != null) {
      entryLocks.stopKeepAlives();
    }
  }

  private void finish(byte[] content) {
    markFinished();
    recordSuccess(query.sql().getKind());
    receiver.onLastChunk(content);
  }

  @Override
  public void onFailure(SqlException error) {
    fail(error);
  }

  @Override
  protected void fail(SqlException error) {
    if (!finished) {
      markFinished();
      if (ownTransaction != null) {
        ownTransaction.rollBack();
      }
      reportFailure(
          query.sql().getKind(),
          error.error(),
          options.transaction(),
          () -> receiver.onFailure(error));
    }
  }
}
