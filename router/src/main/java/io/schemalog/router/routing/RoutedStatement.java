package io.schemalog.router.routing;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.Route;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One query from routing to its outcome. Whatever the router concludes from views alone, it
 * concludes again after refreshing them before it tells the client.
 */
final class RoutedStatement implements Consumer<CallOutcome> {
  /** Error 9004 is sent no sooner after the statement arrived, so that retries cannot spin. */
  static final Duration MIN_REFUSAL_DELAY = Duration.ofMillis(50);

  private final QueryRouter router;
  private final RoutingContext context;
  private final Query query;
  private final QueryOptions options;
  private final Consumer<Outcome> listener;
  private final long startNanos;
  private final ResultReservation reservation;
  private boolean viewsRefreshed;
  private boolean paced;

  RoutedStatement(
      QueryRouter router, Query query, QueryOptions options, Consumer<Outcome> listener) {
    this.router = router;
    this.context = router.getContext();
    this.query = query;
    this.options = options;
    this.listener = listener;
    this.reservation = new ResultReservation(context.resultBudget());
    this.startNanos = context.loop().nanoTime();
  }

  long getStartNanos() {
    return startNanos;
  }

  void start() {
    Target target = options.target();
    if (target.isOneShard() || context.settings().shardCount() == 1) {
      runOnShard(Math.max(target.shard(), 0), null);
      return;
    }
    TableDefinition definition = router.findDefinition(query.getTableName());
    if (definition == null) {
      failAfterRefresh(
          RoutingErrors.createNoSuchTable(context.settings().database(), query.getTableName()));
      return;
    }
    Route route;
    try {
      definition = chooseRoutingDefinition(definition);
      route = query.route(definition, context.settings().shardCount());
    } catch (SqlException e) {
      failAfterRefresh(e);
      return;
    }
    switch (route) {
      case Route.OneShard one -> runOnShard(one.shard(), definition);
      case Route.AnyShard _ -> runOnShard(chooseAnyShard(), definition);
      case Route.ManyShards many -> runOnShards(many.parts(), definition);
    }
  }

  /** Receives the outcome of the only part, or the combined outcome of all. */
  @Override
  public void accept(CallOutcome outcome) {
    switch (outcome) {
      case Outcome result when needsPacing() -> paceReply(() -> finish(result));
      case Outcome result -> finish(result);
      case CallOutcome.Unplannable failure -> explainFailure(failure);
      case CallOutcome.Misrouted(SqlException error) -> failAfterRefresh(error);
    }
  }

  /** Runs {@code sender}, which leads to the outcome, now or when the {@link ReplyPacer} allows. */
  void paceReply(Runnable sender) {
    if (needsPacing()) {
      paced = true;
      router.getReplyPacer().submitReply(context.loop().nanoTime() - startNanos, sender);
    } else {
      sender.run();
    }
  }

  /** A transaction would hold its locks during the delay. */
  private boolean needsPacing() {
    return !paced
        && options.transaction() == null
        && context.loop().nanoTime() - startNanos >= ReplyPacer.MIN_LATENCY.toNanos();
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

  private int chooseAnyShard() {
    Transaction transaction = options.transaction();
    return transaction == null || transaction.getShards().isEmpty()
        ? router.chooseAnyShard()
        : transaction.getShards().iterator().next();
  }

  private void runOnShard(int shard, @Nullable TableDefinition routedWith) {
    Transaction transaction = options.transaction();
    if (transaction != null
        && !context.settings().allowsMultiShardWrites()
        && !transaction.getShards().isEmpty()
        && !transaction.getShards().contains(shard)) {
      finish(new Outcome.Failed(RoutingErrors.createCrossShard("The transaction")));
      return;
    }

    createCall(shard, query, routedWith, /* partial= */ false, this).start();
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

    } else if (query.getKind().isWrite()) {
      String partialEffect =
          transaction == null ? "was applied on the others" : "the transaction was rolled back";
      WriteGatherer gatherer = new WriteGatherer(parts.size(), partialEffect, this);
      for (int index = 0; index < parts.size(); index++) {
        Route.Part part = parts.get(index);
        createCall(
                part.shard(),
                part.query(),
                routedWith,
                /* partial= */ false,
                gatherer.createPartListener(index))
            .start();
      }
    } else {
      ReadGatherer gatherer = new ReadGatherer(router, query, parts, transaction != null, this);
      for (Route.Part routed : parts) {
        gatherer.startPart(partListener ->
            createCall(
                routed.shard(), routed.query(), routedWith, /* partial= */ true, partListener));
      }
    }
  }

  private ShardCall createCall(
      int shardNumber,
      Query partQuery,
      @Nullable TableDefinition routedWith,
      boolean partial,
      Consumer<CallOutcome> callListener) {
    QueryPart part =
        new QueryPart(partQuery, routedWith, partial, options.countFoundRows(), reservation);
    Transaction transaction = options.transaction();
    ShardClient shard = router.getShardForCall(shardNumber);
    long deadlineNanos = startNanos + context.settings().queryTimeout().toNanos();
    if (transaction != null) {
      return new TransactionStatement(shard, part, transaction, deadlineNanos, callListener);
    }
    if (query.getKind().isWrite()) {
      return new AutocommitWrite(shard, part, deadlineNanos, callListener);
    }
    return new ReadCall(shard, part, options.target().replica(), deadlineNanos, callListener);
  }

  private void explainFailure(CallOutcome.Unplannable failure) {
    new PendingChanges(context, failure)
        .findRetryableError(retryable -> {
          if (retryable != null || viewsRefreshed || context.settings().shardCount() == 1) {
            finish(new Outcome.Failed(retryable != null ? retryable : failure.error()));
          } else {
            refreshViews(() -> explainFailure(failure));
          }
        });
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
    router.refreshViews(
        Target.DEFAULT,
        error -> {
          if (error == null) {
            continuation.run();
          } else {
            finish(new Outcome.Failed(error));
          }
        });
  }

  private void finish(Outcome outcome) {
    reservation.release();
    long elapsedNanos = context.loop().nanoTime() - startNanos;
    context.metrics().countQuery(query.getKind(), elapsedNanos);
    if (outcome instanceof Outcome.Failed(SqlException failure)) {
      SqlError error = failure.error();
      context.metrics().countError(error);
      Transaction transaction = options.transaction();
      if (transaction != null && (error.isRetryable() || error == SqlError.PARTIAL_FAILURE)) {
        transaction.rollBack();
      }
      if (error == SqlError.OVERLOADED && elapsedNanos < MIN_REFUSAL_DELAY.toNanos()) {
        context
            .loop()
            .schedule(MIN_REFUSAL_DELAY.minusNanos(elapsedNanos), () -> listener.accept(outcome));
        return;
      }
    }
    listener.accept(outcome);
  }
}
