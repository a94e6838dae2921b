package io.schemalog.router.routing.standin;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.plan.PlanKind;
import io.schemalog.plan.Refusals;
import io.schemalog.router.routing.AdmittedStatement;
import io.schemalog.router.routing.QueryOptions;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.ReplyPacer;
import io.schemalog.router.routing.TableStates;
import io.schemalog.router.routing.TableUses;
import io.schemalog.router.routing.Target;
import io.schemalog.router.routing.Transaction;
import io.schemalog.router.routing.WriteGatherer;
import io.schemalog.router.routing.shard.CallOutcome;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.router.routing.shard.ShardCall;
import io.schemalog.router.routing.shard.ShardClient;
import io.schemalog.sql.query.KeyWidening;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One query from routing to its outcome. Whatever the router concludes from views alone, it
 * concludes again after refreshing them before it tells the client.
 */
public final class RoutedStatement extends AdmittedStatement implements Consumer<CallOutcome> {

  private final Query originalQuery;
  private final List<ShardCall> calls = new ArrayList<>(1);
  private final QueryOptions options;
  private final Consumer<Outcome> listener;

  private final ResultReservation reservation;
  private Query query;
  private int confirmedNarrowShard = -1;
  private boolean interrupted;
  private boolean viewsRefreshed;
  private boolean hasArbitraryBranch;
  private boolean paced;
  private boolean finished;

  private RoutedStatement(
      QueryRouter router, Query query, QueryOptions options, Consumer<Outcome> listener) {
    super(router);
    this.query = query;
    this.originalQuery = query;
    this.options = options;
    this.listener = listener;
    this.reservation = new ResultReservation(context.resultBudget());
  }

  void interrupt() {
    interrupted = true;
    List.copyOf(calls).forEach(ShardCall::interrupt);
  }

  /**
   * Runs {@code query}. A retryable failure has rolled back the transaction, if there is one.
   *
   * @return an action that ends the statement with error 1317, unless it is too late for that
   */
  public static Runnable execute(
      QueryRouter router, Query query, QueryOptions options, Consumer<Outcome> listener) {
    RoutedStatement statement = new RoutedStatement(router, query, options, listener);
    if (!query.isLarge()) {
      router.admit(statement, options.transaction());
      return statement::interrupt;
    }
    RoutingContext context = router.getContext();
    Target target = options.target();
    QueryPreparation preparation =
        new QueryPreparation(
            context,
            query,
            options.countFoundRows(),
            target.isOneShard() ? null : router.findDefinition(query.getTableName()),
            router.listDefinitions(query.getTableName(), target));
    CompletableFuture.runAsync(preparation, context.mergeExecutor())
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure == null) {
                statement.runGuarded(() -> router.admit(statement, options.transaction()));
              } else {
                listener.accept(new Outcome.Failed(RoutingErrors.toSqlException(failure)));
              }
            },
            context.loop());
    return statement::interrupt;
  }

  @Override
  public void start() {
    if (interrupted) {
      finish(new Outcome.Failed(Refusals.createInterrupted()));
      return;
    }
    query = originalQuery;
    hasArbitraryBranch = false;
    Target target = options.target();
    if (target.isOneShard() || context.settings().shardCount() == 1) {
      runOnShard(Math.max(target.shard(), 0), null);
      return;
    }
    TableDefinition definition = router.findDefinition(query.getTableName());
    if (definition == null) {
      failAfterRefresh(
          router.qualifyAbsenceError(
              RoutingErrors.createNoSuchTable(
                  context.settings().database(), query.getTableName())));
      return;
    }
    Route route;
    try {
      definition = chooseRoutingDefinition(definition);
      KeyWidening widening =
          query.getKind() == PlanKind.INSERT
              ? KeyWidening.find(definition, context.view().listDefinitions(query.getTableName()))
              : null;
      if (widening != null) {
        definition = widening.wide();
        query = widening.narrowKeys(query);
        if (!query.equals(originalQuery) && !confirmNarrowShard(widening)) {
          return;
        }
      }
      route = query.route(definition, context.settings().shardCount());
      if (query.getKind() != PlanKind.INSERT && route instanceof Route.ManyShards) {
        // Only the wider type can route a key that is a new label or has new characters.
        widening =
            KeyWidening.find(definition, context.view().listDefinitions(query.getTableName()));
        if (widening != null && query.routesAlike(definition, widening.wide())) {
          definition = widening.wide();
          route = query.route(definition, context.settings().shardCount());
        }
      }
    } catch (SqlException e) {
      failAfterRefresh(e);
      return;
    }
    switch (route) {
      case Route.OneShard one -> runOnShard(one.shard(), definition);
      case Route.AnyShard _ -> runOnAnyShard(definition);
      case Route.ManyShards many -> runOnShards(many.parts(), definition);
    }
  }

  @Override
  public void shed() {
    accept(new Outcome.Failed(RoutingErrors.createShed()));
  }

  @Override
  protected void fail(SqlException error) {
    finish(new Outcome.Failed(error));
  }

  /** Receives the outcome of the only part, or the combined outcome of all. */
  @Override
  public void accept(CallOutcome outcome) {
    switch (outcome) {
      case Outcome result when needsPacing() -> paceReply(() -> finish(result));
      case Outcome result -> finish(result);
      case CallOutcome.Unplannable failure -> runGuarded(() -> explainFailure(failure));
      case CallOutcome.Misrouted(SqlException error) -> failAfterRefresh(error);
    }
  }

  /** Runs {@code sender}, which leads to the outcome, now or when the {@link ReplyPacer} allows. */
  void paceReply(Runnable sender) {
    if (needsPacing()) {
      paced = true;
      router.getReplyPacer().submitReply(context.loop().nanoTime() - getStartNanos(), sender);
    } else {
      sender.run();
    }
  }

  /** A transaction would hold its locks during the delay. */
  private boolean needsPacing() {
    return !paced
        && options.transaction() == null
        && context.loop().nanoTime() - getStartNanos() >= ReplyPacer.MIN_LATENCY.toNanos();
  }

  /**
   * While the sharding column is being renamed, only some shards' definitions can route a query.
   *
   * @throws SqlException if the name of their sharding column is another column's in {@code first}
   */
  private TableDefinition chooseRoutingDefinition(TableDefinition first) {
    if (query.bindsShardingColumn(first)) {
      return first;
    }
    for (TableDefinition other : context.view().listDefinitions(query.getTableName())) {
      if (query.bindsShardingColumn(other)) {
        if (first.resolveOrdinal(other.getShardingColumn().name()) >= 0) {
          throw RoutingErrors.createKeyMismatch(query.getTableName());
        }
        return other;
      }
    }
    return first;
  }

  /** A stale view must not round a key. Returns false if the statement will start over. */
  private boolean confirmNarrowShard(KeyWidening widening) {
    int shard = context.settings().shardCount() - 1;
    while (shard >= 0
        && !(widening.narrow().equals(context.findTable(shard, query.getTableName()))
            && context.view().isConnected(shard))) {
      shard--;
    }
    if (shard < 0 && !viewsRefreshed) {
      refreshViews(this::start);
    } else if (shard < 0 || shard == confirmedNarrowShard) {
      return true;
    } else {
      confirmedNarrowShard = shard;
      refreshViews(new Target(shard, false), this::start);
    }
    return false;
  }

  /** A statement without effect must not bind its transaction to an arbitrary shard. */
  private void runOnAnyShard(TableDefinition routedWith) {
    Transaction transaction = options.transaction();
    if (transaction != null && !transaction.getShards().isEmpty()) {
      runOnShard(transaction.getShards().iterator().next(), routedWith);
    } else {
      hasArbitraryBranch = transaction != null;
      runOnShard(router.chooseAnyShard(), routedWith);
    }
  }

  private void runOnShard(int shard, @Nullable TableDefinition routedWith) {
    options.observer().onShardChosen(shard);
    Transaction transaction = options.transaction();
    if (transaction != null
        && !context.settings().allowsMultiShardWrites()
        && !transaction.getShards().isEmpty()
        && !transaction.getShards().contains(shard)) {
      finish(new Outcome.Failed(RoutingErrors.createCrossShard("The transaction")));
      return;
    }

    QueryPart part = createPart(query, routedWith, /* partial= */ false, chooseTableUses(null));
    createCall(shard, part, this).start();
  }

  private void runOnShards(List<Route.Part> parts, TableDefinition routedWith) {
    Transaction transaction = options.transaction();
    if ((transaction != null || query.getKind().isWrite())
        && !context.settings().allowsMultiShardWrites()) {
      failAfterRefresh(
          RoutingErrors.createCrossShard(transaction == null ? "The write" : "The transaction"));
    } else if (query.getKind().isWrite() && query.hasLimit()) {
      failAfterRefresh(
          new SqlException(
              SqlError.CROSS_SHARD_WRITE,
              "LIMIT of a write cannot span shards, since each would apply it separately; restrict the write to one"
                  + " value of the first primary-key column, or run it on each shard's target, such as orders:0"));
    } else {
      checkParts(parts, 0, routedWith);
    }
  }

  /**
   * Starts the parts, unless one from {@code firstIndex} on cannot be planned. Otherwise a write
   * would run on the other shards, and every failing part would ask its primary.
   */
  private void checkParts(List<Route.Part> parts, int firstIndex, TableDefinition routedWith) {
    TableDefinition plannable = null;
    for (int index = firstIndex; index < parts.size(); index++) {
      Route.Part part = parts.get(index);
      TableDefinition definition = context.findTable(part.shard(), query.getTableName());
      if (definition != null
          && (definition.equals(plannable) || isPlannable(definition, routedWith))) {
        plannable = definition;
      } else if (context.view().getShardStatus(part.shard()).primary() != null) {
        int nextIndex = index + 1;
        new PlanCheck(
                router.getShardForCall(part.shard()),
                createPart(part.query(), routedWith, !query.getKind().isWrite(), null),
                getDeadlineNanos(),
                outcome -> {
                  if (outcome instanceof Outcome.Written) {
                    // A task, so that the stack does not grow with the number of shards.
                    context
                        .loop()
                        .execute(() -> runGuarded(() -> checkParts(parts, nextIndex, routedWith)));
                  } else {
                    accept(outcome);
                  }
                })
            .start();
        return;
      }
    }
    try {
      reservation.reserveCalls(parts.size());
    } catch (SqlException e) {
      finish(new Outcome.Failed(e));
      return;
    }
    if (query.getKind().isWrite()) {
      prepareWrites(parts, routedWith);
    } else {
      startReads(parts, routedWith);
    }
  }

  private boolean isPlannable(TableDefinition definition, TableDefinition routedWith) {
    try {
      var _ =
          query.getKind().isWrite()
              ? context.plans().getPlan(query, definition)
              : context
                  .plans()
                  .getPartialPlan(query, definition, context.findWidening(query, definition));
      return query.routesAlike(routedWith, definition);
    } catch (SqlException _) {
      return false;
    }
  }

  /** Learns first which table has the name on each shard, so that a refusal has no effect. */
  private void prepareWrites(List<Route.Part> parts, TableDefinition routedWith) {
    TableStates states = router.getTableStates();
    List<Integer> shards =
        parts.stream()
            .map(Route.Part::shard)
            .filter(
                shard -> !states.hasLoadedIdentity(shard, query.getTableName(), getDeadlineNanos()))
            .toList();
    var _ =
        states
            .loadIdentities(shards, query.getTableName(), getDeadlineNanos())
            .thenAccept(error ->
                runGuarded(() ->
                    error.ifPresentOrElse(
                        failure -> finish(new Outcome.Failed(failure)),
                        () -> startWrites(parts, routedWith))));
  }

  private void startWrites(List<Route.Part> parts, TableDefinition routedWith) {
    TableUses uses = new TableUses();
    for (Route.Part part : parts) {
      TableDefinition definition = context.findTable(part.shard(), query.getTableName());
      SqlException conflict =
          definition == null
              ? null
              : uses.recordUse(part.shard(), query, definition, router.getTableStates());
      if (conflict != null) {
        failAfterRefresh(conflict);
        return;
      }
    }
    WriteGatherer.Scope scope =
        options.transaction() == null
            ? WriteGatherer.Scope.AUTOCOMMIT
            : WriteGatherer.Scope.TRANSACTION;
    WriteGatherer gatherer = new WriteGatherer(parts.size(), scope, this);
    for (int index = 0; index < parts.size(); index++) {
      Route.Part routed = parts.get(index);
      QueryPart part =
          createPart(routed.query(), routedWith, /* partial= */ false, chooseTableUses(uses));
      createCall(routed.shard(), part, gatherer.createPartListener(index)).start();
    }
  }

  private void startReads(List<Route.Part> parts, TableDefinition routedWith) {
    ReadGatherer gatherer =
        new ReadGatherer(router, query, parts, options.transaction() != null, this);
    for (Route.Part routed : parts) {
      QueryPart part =
          createPart(routed.query(), routedWith, /* partial= */ true, chooseTableUses(null));
      gatherer.startPart(partListener -> createCall(routed.shard(), part, partListener));
    }
  }

  void recordPart(int shard, CallOutcome outcome) {
    if (outcome instanceof Outcome result && !finished) {
      int errorNumber =
          result instanceof Outcome.Failed(SqlException error) ? error.error().number() : 0;
      options.observer().onPartFinished(shard, errorNumber);
    }
  }

  /** Returns those of a transaction that may span shards, and otherwise {@code statementUses}. */
  private @Nullable TableUses chooseTableUses(@Nullable TableUses statementUses) {
    Transaction transaction = options.transaction();
    return transaction != null && context.settings().allowsMultiShardWrites()
        ? transaction.getTableUses()
        : statementUses;
  }

  private QueryPart createPart(
      Query partQuery,
      @Nullable TableDefinition routedWith,
      boolean partial,
      @Nullable TableUses uses) {
    return new QueryPart(
        partQuery,
        routedWith,
        partial,
        options.countFoundRows(),
        options.shortCommandBytes(),
        reservation,
        uses,
        router.getTableStates());
  }

  private ShardCall createCall(
      int shardNumber, QueryPart part, Consumer<CallOutcome> callListener) {
    Transaction transaction = options.transaction();
    ShardClient shard = router.getShardForCall(shardNumber);
    long deadlineNanos = getDeadlineNanos();
    if (transaction != null) {
      calls.add(new TransactionStatement(shard, part, transaction, deadlineNanos, callListener));
    } else if (query.getKind().isWrite()) {
      calls.add(new AutocommitWrite(shard, part, deadlineNanos, callListener));
    } else {
      calls.add(new ReadCall(shard, part, options.target().replica(), deadlineNanos, callListener));
    }
    return calls.getLast();
  }

  private void explainFailure(CallOutcome.Unplannable failure) {
    PendingChanges changes = new PendingChanges(router, failure);
    if (viewsRefreshed || context.settings().shardCount() == 1 || changes.hasFirstArrival()) {
      SqlException error =
          viewsRefreshed && failure.isNameNew()
              ? router.qualifyAbsenceError(failure.error())
              : failure.error();
      changes.findRetryableError(
          retryable -> finish(new Outcome.Failed(retryable != null ? retryable : error)));
    } else {
      refreshViews(() -> explainFailure(failure));
    }
  }

  /** Starts over with refreshed views; if they already are, {@code error} is the outcome. */
  private void failAfterRefresh(SqlException error) {
    if (viewsRefreshed) {
      finish(new Outcome.Failed(error));
    } else {
      refreshViews(this::start);
    }
  }

  private void refreshViews(Runnable continuation) {
    viewsRefreshed = true;
    refreshViews(Target.DEFAULT, continuation);
  }

  private void refreshViews(Target target, Runnable continuation) {
    router.refreshViews(
        target,
        error -> {
          if (error == null) {
            runGuarded(continuation);
          } else {
            finish(new Outcome.Failed(error));
          }
        });
  }

  private void finish(Outcome outcome) {
    reservation.release();
    if (finished) {
      // A step has thrown after it started some of the parts.
      return;
    }
    finished = true;
    if (hasArbitraryBranch
        && !(query.getKind() == PlanKind.INSERT && outcome instanceof Outcome.Written)) {
      requireNonNull(options.transaction()).discardBranches();
    }
    if (outcome instanceof Outcome.Failed(SqlException failure)) {
      reportFailure(
          query.getKind(), failure.error(), options.transaction(), () -> listener.accept(outcome));
    } else {
      recordSuccess(query.getKind());
      listener.accept(outcome);
    }
  }
}
