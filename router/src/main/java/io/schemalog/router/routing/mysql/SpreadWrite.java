package io.schemalog.router.routing.mysql;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.plan.Refusals;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.router.forwarding.PlacementRouter;
import io.schemalog.router.merge.StatementEncoder;
import io.schemalog.router.routing.QueryOptions;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.Savepoints;
import io.schemalog.router.routing.Transaction;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.sql.merge.MergePlanner;
import io.schemalog.sql.merge.Sql;
import io.schemalog.sql.merge.WritePlanner;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A write on several MySQL shards, in a transaction. It takes effect on all of them or on none, and
 * only the later commit can be partial. Owned by the event loop.
 *
 * <p>The shards run their parts one after another, in ascending order. Two writes therefore cannot
 * wait for each other's locks on different servers, where MySQL would not notice the deadlock.
 */
final class SpreadWrite {
  /** A longer statement is planned off the loop. */
  private static final int MAX_INLINE_LENGTH = 8 << 10;

  private static final Duration KEEP_ALIVE_INTERVAL =
      QueryRequest.TRANSACTION_IDLE_TIMEOUT.dividedBy(3);

  /** The errors with which MySQL itself can report that it has ended a transaction. */
  private static final Set<Integer> ROLLBACK_ERRORS = Set.of(1205, 1213);

  /** {@code parts} has the query of each shard that does not run the client's. */
  private record Planned(
      WritePlanner planner, WritePlanner.Plan plan, Map<Integer, ForwardedQuery> parts) {}

  private final QueryRouter router;
  private final PlacementRouter placement;
  private final ForwardedQuery query;
  private final QueryOptions options;
  private final Transaction transaction;
  private final boolean isWholeTransaction;
  private final PlacementRouter.Route route;
  private final Map<String, TableDefinition> plannedVersions = new HashMap<>();
  private final ShardFanOut writes;
  private final List<ShortReply> errors = new ArrayList<>();
  private final List<WriteSummary> summaries = new ArrayList<>();

  /** A branch runs one call at a time. */
  private final Map<Integer, CompletableFuture<?>> latestCalls = new HashMap<>();

  private EventLoop.@Nullable Timer keepAliveTimer;
  private boolean isInterrupted;
  private boolean lacksGapLocks;

  /**
   * If {@code isWholeTransaction}, the caller rolls back after an error, and no savepoint is
   * needed.
   */
  SpreadWrite(
      QueryRouter router,
      PlacementRouter placement,
      ForwardedQuery query,
      QueryOptions options,
      boolean isWholeTransaction,
      PlacementRouter.Route route) {
    this.router = router;
    this.placement = placement;
    this.query = query;
    this.options = options;
    this.transaction = requireNonNull(options.transaction());
    this.isWholeTransaction = isWholeTransaction;
    this.route = route;
    this.writes = createFanOut();
    List<String> tables = query.sql().getTables();
    for (int index = 0; index < tables.size(); index++) {
      plannedVersions.put(tables.get(index), route.definitions().get(index).getFirst());
    }
  }

  void start(ForwardedQuery.Receiver receiver) {
    RoutingContext context = router.getContext();
    CompletableFuture<Planned> planning =
        query.payload().sql().length <= MAX_INLINE_LENGTH
            ? completedFuture(createPlan())
            : CompletableFuture.supplyAsync(this::createPlan, context.mergeExecutor())
                .handleAsync(
                    (planned, failure) -> {
                      if (failure != null) {
                        throw RoutingErrors.toSqlException(failure);
                      }
                      return planned;
                    },
                    context.loop());
    var _ =
        planning
            .thenCompose(this::execute)
            .exceptionally(failure -> ShortReply.of(RoutingErrors.toSqlException(failure)))
            .thenAccept(reply -> reply.sendTo(receiver));
  }

  void interrupt() {
    isInterrupted = true;
    writes.interrupt();
  }

  private Planned createPlan() {
    WritePlanner planner =
        placement.createWritePlanner(query.sql(), query.payload().sql(), query.arguments(), route);
    WritePlanner.Plan plan = planner.createPlan(plannedVersions);
    Map<Integer, ForwardedQuery> parts = new HashMap<>();
    if (!plan.rowShards().isEmpty()) {
      Function<Sql, ForwardedQuery> encoder = createEncoder();
      planner.splitRows(plan).forEach((shard, sql) -> parts.put(shard, encoder.apply(sql)));
    }
    return new Planned(planner, plan, parts);
  }

  private CompletableFuture<ShortReply> execute(Planned planned) {
    List<Integer> shards = planned.plan.shards();
    keepBranchesAlive();
    return createSavepoints(shards)
        .thenCompose(_ -> checkIsolation(planned))
        .thenCompose(_ -> writeInOrder(planned))
        .thenRun(() -> checkVersions(planned))
        .exceptionally(failure -> {
          errors.add(ShortReply.of(RoutingErrors.toSqlException(failure)));
          return null;
        })
        .thenCompose(_ -> finishCalls())
        .thenCompose(_ -> undoIfFailed())
        .thenApply(_ -> errors.isEmpty() ? summarize(planned.plan) : chooseError(planned));
  }

  private CompletableFuture<?> createSavepoints(List<Integer> shards) {
    if (isWholeTransaction) {
      return completedFuture(null);
    }
    Savepoints savepoints = transaction.getSavepoints();
    savepoints.add(Savepoints.STATEMENT);
    return CompletableFuture.allOf(
        shards.stream()
            .map(shard ->
                runStep(shard, requireNonNull(savepoints.findCreation(shard)))
                    .thenAccept(reply -> {
                      if (reply.isSuccess()) {
                        savepoints.onCreated(shard);
                      }
                    }))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Only gap locks keep other writes from changing what the later copies will match. */
  private CompletableFuture<?> checkIsolation(Planned planned) {
    if (!planned.plan.isCopied() || !errors.isEmpty()) {
      return completedFuture(null);
    }
    return runStep(planned.plan.shards().getFirst(), "SELECT @@transaction_isolation LIMIT 1")
        .thenAccept(reply -> {
          if (reply.isSuccess()
              && requireNonNull(ResultPackets.readFirstRow(reply.content()).getFirst())
                  .startsWith("READ-")) {
            lacksGapLocks = true;
            if (!planned.planner.onlyInsertsValues()) {
              planned.planner.checkWithoutGapLocks(plannedVersions);
            }
          }
        });
  }

  private CompletableFuture<?> writeInOrder(Planned planned) {
    if (options.session() != null) {
      options.session().fixTimestamp(Instant.now());
    }
    List<Integer> shards = planned.plan.shards();
    CompletableFuture<?> previous =
        write(planned, shards.getFirst()).thenCompose(_ -> copyGeneratedValues(planned));
    for (int shard : shards.subList(1, shards.size())) {
      previous = previous.thenCompose(_ -> write(planned, shard));
    }
    return previous;
  }

  private CompletableFuture<?> write(Planned planned, int shard) {
    if (isInterrupted && errors.isEmpty()) {
      errors.add(ShortReply.of(Refusals.createInterrupted()));
    }
    if (!errors.isEmpty()) {
      return completedFuture(null);
    }
    // The earlier parts may have waited for locks, which query_timeout does not limit.
    writes.setDeadlineNanos(getNewDeadlineNanos());
    ForwardedQuery part = planned.parts.getOrDefault(shard, query);
    if (lacksGapLocks) {
      part =
          new ForwardedQuery(
              part.sql(), part.arguments(), part.settings(), part.payload().withoutGapLocks());
    }
    return run(writes, shard, part, route)
        .thenCompose(reply -> {
          if (reply.isSuccess()) {
            addSummary(planned.plan, shard, WriteSummary.decode(reply.content()));
          } else if (reply.getErrorNumber() == SqlError.NULL_NOT_ALLOWED.number()
              && Collections.frequency(planned.plan.rowShards(), shard) == 1) {
            return requireStrictMode(shard);
          }
          return completedFuture(null);
        });
  }

  /**
   * Without a strict mode, MySQL stores the implicit default for a NULL of an insert of several
   * rows, but rejects it in one of a single row, such as the part of {@code shard}.
   */
  private CompletableFuture<Void> requireStrictMode(int shard) {
    return runStep(shard, "SELECT @@sql_mode LIMIT 1")
        .thenAccept(reply -> {
          if (reply.isSuccess()
              && !requireNonNull(ResultPackets.readFirstRow(reply.content()).getFirst())
                  .contains("STRICT_")) {
            throw WritePlanner.createRefusal(
                "the only row for shard %d has NULL for a NOT NULL column, which MySQL replaces only among several rows; give a value"
                    .formatted(shard));
          }
        });
  }

  private void addSummary(WritePlanner.Plan plan, int shard, WriteSummary summary) {
    summaries.add(summary);
    if (lacksGapLocks && summary.affectedRows() != summaries.getFirst().affectedRows()) {
      throw new SqlException(
          SqlError.SCHEMA_MISMATCH,
          "The write has matched other rows in the copy of a reference table on shard %d, as after a concurrent write; retry it, or use REPEATABLE READ"
              .formatted(shard));
    }
    if (summary.insertId() != 0
        && plan.rowShards().indexOf(shard) == 0
        && options.session() != null) {
      options.session().preferLatestReport();
    }
    if (plan.assignedShard() >= 0 && plan.assignedShard() != shard && summary.affectedRows() > 0) {
      throw WritePlanner.createRefusal(
          "it would move rows from shard %d to shard %d; delete and insert them"
              .formatted(shard, plan.assignedShard()));
    }
  }

  private CompletableFuture<?> copyGeneratedValues(Planned planned) {
    WritePlanner.GeneratedColumn column = planned.plan.generatedColumn();
    if (column == null || !errors.isEmpty() || summaries.getFirst().insertId() == 0) {
      return completedFuture(null);
    }
    CompletableFuture<Long> increment =
        column.rowCount() == 1
            ? completedFuture(1L)
            : runStep(planned.plan.shards().getFirst(), "SELECT @@auto_increment_increment LIMIT 1")
                .thenApply(reply ->
                    reply.isSuccess()
                        ? Long.parseLong(
                            requireNonNull(ResultPackets.readFirstRow(reply.content()).getFirst()))
                        : 1L);
    return increment.thenAccept(step -> {
      ForwardedQuery explicit =
          createEncoder()
              .apply(
                  planned.planner.addGeneratedValues(
                      column, summaries.getFirst().insertId(), step));
      planned.plan.shards().forEach(shard -> planned.parts.put(shard, explicit));
    });
  }

  private void checkVersions(Planned planned) {
    if (errors.isEmpty()) {
      planned.planner.checkVersions(
          planned.plan, plannedVersions, writes.listVersions(query.sql().getTables()));
    }
  }

  private CompletableFuture<?> undoIfFailed() {
    if (isWholeTransaction || transaction.isEnded()) {
      return completedFuture(null);
    }
    Savepoints savepoints = transaction.getSavepoints();
    List<Savepoints.Undo> undos = savepoints.rollBackTo(Savepoints.STATEMENT);
    savepoints.release(Savepoints.STATEMENT);
    int errorCount = errors.size();
    return CompletableFuture.allOf(
            undos.stream()
                .filter(_ -> errorCount > 0)
                .map(undo -> runStep(undo.shard(), undo.sql()))
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> {
          if (errors.size() > errorCount) {
            transaction.rollBack();
          }
        });
  }

  private ShortReply summarize(WritePlanner.Plan plan) {
    if (plan.isCopied() && options.session() != null) {
      options.session().discardRepeatedWarnings();
    }
    WriteSummary summary =
        plan.isCopied()
            ? summaries.getFirst()
            : summaries.stream().reduce(WriteSummary::add).orElseThrow();
    return new ShortReply(summary.encode(), null);
  }

  /** Only an error that says so may follow the end of the transaction. */
  private ShortReply chooseError(Planned planned) {
    ShortReply chosen = errors.stream().min(Comparator.comparingInt(this::rankError)).orElseThrow();
    if (chosen.getErrorNumber() == SqlError.UNKNOWN_COLUMN.number()
        && (!summaries.isEmpty()
            || route.definitions().stream().anyMatch(planned.planner::namesChangingColumn))) {
      return ShortReply.of(
          MergePlanner.createMismatch("only some have a column that the statement names"));
    }
    return transaction.isEnded() && !isWholeTransaction && rankError(chosen) > 1
        ? ShortReply.of(
            new SqlException(
                SqlError.NO_PRIMARY,
                "The transaction was rolled back, since a shard could not undo its part of a failed statement"))
        : chosen;
  }

  private int rankError(ShortReply reply) {
    SqlException failure = reply.failure();
    if (failure == null) {
      return transaction.isEnded() && ROLLBACK_ERRORS.contains(reply.getErrorNumber()) ? 0 : 3;
    }
    return failure.error().isRetryable() || failure.error() == SqlError.CONNECTION_ABORTED ? 1 : 2;
  }

  private CompletableFuture<ShortReply> runStep(int shard, String sql) {
    return run(createFanOut(), shard, ForwardedQuery.ofInternalRead(sql, query.settings()), null);
  }

  private CompletableFuture<ShortReply> run(
      ShardFanOut calls,
      int shard,
      ForwardedQuery part,
      PlacementRouter.@Nullable Route partRoute) {
    CompletableFuture<ShortReply> result = new CompletableFuture<>();
    var _ =
        latestCalls
            .getOrDefault(shard, completedFuture(null))
            .thenRun(
                () -> calls.startCall(shard, part, partRoute, ShortReply.createReceiver(result)))
            .exceptionally(refusal -> {
              result.complete(ShortReply.of(RoutingErrors.toSqlException(refusal)));
              return null;
            });
    CompletableFuture<ShortReply> recorded =
        result.thenApply(reply -> {
          if (!reply.isSuccess()) {
            errors.add(reply);
          }
          return reply;
        });
    latestCalls.put(shard, recorded);
    return recorded;
  }

  /** While one shard runs a long part, the others would roll back theirs as idle. */
  private void keepBranchesAlive() {
    keepAliveTimer =
        router
            .getContext()
            .loop()
            .schedule(
                KEEP_ALIVE_INTERVAL,
                () -> {
                  keepBranchesAlive();
                  for (int shard : List.copyOf(transaction.getShards())) {
                    if (latestCalls.getOrDefault(shard, completedFuture(null)).isDone()) {
                      var _ = runStep(shard, "DO 0");
                    }
                  }
                });
  }

  private CompletableFuture<?> finishCalls() {
    requireNonNull(keepAliveTimer).cancel();
    return CompletableFuture.allOf(latestCalls.values().toArray(CompletableFuture<?>[]::new));
  }

  private Function<Sql, ForwardedQuery> createEncoder() {
    StatementEncoder encoder =
        new StatementEncoder(query.payload(), query.sql().getParameterCount());
    return sql ->
        new ForwardedQuery(query.sql(), query.arguments(), query.settings(), encoder.encode(sql));
  }

  private ShardFanOut createFanOut() {
    return new ShardFanOut(router, placement, options, getNewDeadlineNanos());
  }

  private long getNewDeadlineNanos() {
    RoutingContext context = router.getContext();
    return context.loop().nanoTime() + context.settings().queryTimeout().toNanos();
  }
}
