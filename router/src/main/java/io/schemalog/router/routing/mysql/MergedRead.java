package io.schemalog.router.routing.mysql;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.plan.Refusals;
import io.schemalog.protocol.statistics.Execution;
import io.schemalog.router.forwarding.ForwardedSql;
import io.schemalog.router.forwarding.PlacementRouter;
import io.schemalog.router.merge.ResultMerge;
import io.schemalog.router.routing.QueryOptions;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.SessionLink;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.sql.merge.MergePlanner;
import io.schemalog.sql.routing.SpreadQuery;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A query on several MySQL shards. The client gets the end of its reply only when every call has
 * ended, since a transaction's or a session's connection runs one statement at a time.
 */
final class MergedRead implements ResultMerge.Host {
  private static final String CLOCK_QUERY = "SELECT CAST(@@timestamp * 1e6 AS SIGNED) LIMIT 1";

  private final QueryRouter router;
  private final PlacementRouter placement;
  private final ForwardedQuery query;
  private final QueryOptions options;
  private final PlacementRouter.Route route;
  private final List<Integer> shards;
  private final ForwardedQuery.Receiver receiver;
  private final ShardFanOut clockCalls;
  private final ShardFanOut calls;
  private final MergePlanner planner;
  private final Map<String, TableDefinition> plannedVersions = new HashMap<>();
  private final ResultMerge merge;

  /** The call of the latest batch of groups. */
  private @Nullable ShardFanOut evaluation;

  /** The statement's time on all shards; null if it uses none. */
  private @Nullable Instant timestamp;

  /** Includes {@link #start} itself, so that the reply cannot end inside it. */
  private int unfinishedCount = 1;

  private byte @Nullable [] lastChunk;
  private @Nullable SqlException failure;

  /** Throws the refusal of a query that cannot be merged, before anything runs. */
  MergedRead(
      QueryRouter router,
      PlacementRouter placement,
      ForwardedQuery query,
      QueryOptions options,
      PlacementRouter.Route route,
      List<Integer> shards,
      long deadlineNanos,
      ForwardedQuery.Receiver receiver) {
    this.router = router;
    this.placement = placement;
    this.query = query;
    this.options = options;
    this.route = route;
    this.shards = shards;
    this.receiver = receiver;
    this.clockCalls = new ShardFanOut(router, placement, options, deadlineNanos);
    this.calls = new ShardFanOut(router, placement, options, deadlineNanos);
    this.planner = placement.getMergePlanner(query.sql(), query.payload().sql());
    List<String> tables = query.sql().getTables();
    for (int index = 0; index < tables.size(); index++) {
      plannedVersions.put(tables.get(index), route.definitions().get(index).getFirst());
    }
    this.merge =
        new ResultMerge(
            planner.getPlan(plannedVersions),
            query.payload(),
            query.arguments(),
            query.settings(),
            router.getContext().resultBudget(),
            this);
  }

  void start() {
    if (planner.usesStatementTime()) {
      var _ =
          readClocks()
              .thenRun(this::startCalls)
              .exceptionally(error -> {
                fail(RoutingErrors.toSqlException(error));
                return null;
              })
              .thenRun(this::onPartFinished);
    } else {
      startCalls();
      onPartFinished();
    }
  }

  /**
   * Sets {@link #timestamp} to the latest time of the shards and the router. An earlier one would
   * hide from {@code created <= NOW()} a row that was written under another of these clocks.
   */
  private CompletableFuture<?> readClocks() {
    timestamp = Instant.now();
    ForwardedQuery clockQuery = ForwardedQuery.ofInternalRead(CLOCK_QUERY, query.settings());
    return CompletableFuture.allOf(
        shards.stream()
            .map(shard -> {
              CompletableFuture<ShortReply> reply = new CompletableFuture<>();
              try {
                clockCalls.startCall(shard, clockQuery, null, ShortReply.createReceiver(reply));
              } catch (SqlException refusal) {
                reply.complete(ShortReply.of(refusal));
              }
              return reply.thenAccept(this::onClockRead);
            })
            .toArray(CompletableFuture<?>[]::new));
  }

  private void onClockRead(ShortReply reply) {
    SqlException error = reply.failure();
    if (error != null) {
      onCallFailed(error);
    } else if (!reply.isSuccess()) {
      sendLastChunk(reply.content(), reply.getErrorNumber());
    } else {
      String microseconds = requireNonNull(ResultPackets.readFirstRow(reply.content()).getFirst());
      Instant time = Instant.EPOCH.plus(Long.parseLong(microseconds), ChronoUnit.MICROS);
      if (time.isAfter(requireNonNull(timestamp))) {
        timestamp = time;
      }
    }
  }

  private void startCalls() {
    if (isEnding()) {
      return;
    }
    if (timestamp != null && options.session() != null) {
      options.session().fixTimestamp(timestamp);
    }
    ForwardedQuery shardQuery =
        new ForwardedQuery(
            query.sql(), query.arguments(), query.settings(), merge.createShardStatement());
    List<ResultMerge.Input> inputs = shards.stream().map(_ -> merge.addShard()).toList();
    for (int index = 0; index < shards.size() && !isEnding(); index++) {
      calls.startCall(
          shards.get(index), shardQuery, route, new Part(inputs.get(index), shards.get(index)));
    }
  }

  void interrupt() {
    fail(Refusals.createInterrupted());
  }

  @Override
  public void checkVersions() {
    planner.checkVersions(plannedVersions, calls.listVersions(query.sql().getTables()));
  }

  @Override
  public void runEvaluation(StatementPayload statement, ResultMerge.Input input) {
    RoutingContext context = router.getContext();
    // The client's own link would add its variables, and its transaction's connection.
    SessionLink link = null;
    if (timestamp != null) {
      link = new SessionLink(router);
      link.fixTimestamp(timestamp);
    }
    evaluation =
        new ShardFanOut(
            router,
            placement,
            new QueryOptions(options.target(), null, options.countFoundRows(), 0, link),
            context.loop().nanoTime() + context.settings().queryTimeout().toNanos());
    evaluation.startCall(
        shards.get(router.chooseAnyShard() % shards.size()),
        new ForwardedQuery(
            ForwardedSql.ofInternalRead(), new Object[0], query.settings(), statement),
        null,
        new Part(input, Execution.NO_SHARD));
  }

  @Override
  public void sendChunk(byte[] content, Runnable onConsumed) {
    receiver.onChunk(content, onConsumed);
  }

  @Override
  public void sendLastChunk(byte[] content, int errorNumber) {
    if (errorNumber == SqlError.UNKNOWN_COLUMN.number()
        && route.definitions().stream().anyMatch(planner::namesChangingColumn)) {
      fail(MergePlanner.createMismatch("only some have a column that the statement names"));
    } else if (errorNumber == SqlError.DUPLICATE_COLUMN_NAME.number() && planner.wrapsUnion()) {
      // Only MySQL knows the names that a * or an expression gives.
      fail(SpreadQuery.createRefusal("a UNION with two columns named alike"));
    } else if (!isEnding()) {
      lastChunk = content;
      stopCalls();
    }
  }

  @Override
  public void fail(RuntimeException error) {
    if (!isEnding()) {
      failure = RoutingErrors.toSqlException(error);
      stopCalls();
    }
  }

  private void onCallFailed(SqlException error) {
    fail(error);
    // Only a retryable error tells the client that its transaction is lost.
    if (options.transaction() != null && error.error().isRetryable()) {
      failure = error;
    }
  }

  private boolean isEnding() {
    return lastChunk != null || failure != null;
  }

  private void stopCalls() {
    unfinishedCount++;
    merge.close();
    clockCalls.interrupt();
    calls.interrupt();
    if (evaluation != null) {
      evaluation.interrupt();
    }
    onPartFinished();
  }

  private void onPartFinished() {
    if (--unfinishedCount > 0) {
      return;
    } else if (failure != null) {
      receiver.onFailure(failure);
    } else if (lastChunk != null) {
      receiver.onLastChunk(lastChunk);
    }
  }

  /** Receives the reply of one call. */
  private final class Part implements ForwardedQuery.Receiver {
    private final ResultMerge.Input input;
    private final int shard;
    private boolean hasChunks;

    /** {@code shard} is {@link Execution#NO_SHARD} for an evaluation. */
    Part(ResultMerge.Input input, int shard) {
      this.shard = shard;
      this.input = input;
      unfinishedCount++;
    }

    @Override
    public void onChunk(byte[] content, Runnable onConsumed) {
      if (!hasChunks) {
        // The later chunks wait for the merge, and so for the other shards.
        recordOutcome(0);
        hasChunks = true;
      }
      input.addChunk(content, onConsumed);
    }

    @Override
    public void onLastChunk(byte[] content) {
      if (!hasChunks) {
        recordOutcome(ResultPackets.readErrorNumber(content));
      }
      input.addChunk(content, () -> {});
      onPartFinished();
    }

    @Override
    public void onFailure(SqlException error) {
      if (!hasChunks) {
        recordOutcome(error.error().number());
      }
      onCallFailed(error);
      onPartFinished();
    }

    private void recordOutcome(int errorNumber) {
      if (shard != Execution.NO_SHARD && !isEnding()) {
        options.observer().onPartFinished(shard, errorNumber);
      }
    }
  }
}
