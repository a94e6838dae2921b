package io.schemalog.router.routing.standin;

import io.schemalog.catalog.identity.TableIdentity;
import io.schemalog.router.routing.LegacyRenames;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.TableUses;
import io.schemalog.router.routing.shard.CallOutcome;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.router.routing.shard.ShardCall;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.QueryPlan;
import io.schemalog.sql.query.Route;
import io.schemalog.sql.query.merge.MergedResult;
import io.schemalog.sql.query.merge.ResultMerger;
import io.schemalog.sql.query.merge.ShardResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Collects the rows of a multi-shard read and merges them. The first failure ends the read. */
final class ReadGatherer {
  private final RoutingContext context;
  private final LegacyRenames legacyRenames;
  private final Query query;
  private final List<Route.Part> parts;
  private final ShardResult[] results;
  private final List<ShardCall> calls = new ArrayList<>();
  private final Set<TableIdentity> tables = new HashSet<>();
  private final RoutedStatement statement;
  private final boolean inTransaction;
  private @Nullable CallOutcome failure;
  private int remainingCount;
  private boolean finished;

  ReadGatherer(
      QueryRouter router,
      Query query,
      List<Route.Part> parts,
      boolean inTransaction,
      RoutedStatement statement) {
    this.context = router.getContext();
    this.legacyRenames = router.getLegacyRenames();
    this.inTransaction = inTransaction;
    this.query = query;
    this.parts = parts;
    this.results = new ShardResult[parts.size()];
    this.statement = statement;
    this.remainingCount = parts.size();
  }

  /** Starts the next part, with the call that {@code factory} creates for a listener. */
  void startPart(Function<Consumer<CallOutcome>, ShardCall> factory) {
    if (!finished) {
      int partIndex = calls.size();
      calls.add(factory.apply(outcome -> onPartFinished(partIndex, outcome)));
      calls.getLast().start();
    }
  }

  private void onPartFinished(int partIndex, CallOutcome outcome) {
    remainingCount--;
    statement.recordPart(parts.get(partIndex).shard(), outcome);
    if (outcome instanceof Outcome.Rows rows) {
      results[partIndex] = new ShardResult(rows.plan(), rows.rowCount(), rows.rows());
      if (rows.table() != null) {
        tables.add(rows.table());
      }
    } else if (failure == null
        || (outcome instanceof Outcome.Failed failed && failed.error().error().isRetryable())) {
      failure = outcome;
    }
    // A branch runs one statement at a time, so a transaction waits for all its parts.
    if (failure != null && (remainingCount == 0 || !inTransaction)) {
      finish(failure);
    } else if (remainingCount == 0) {
      statement.paceReply(this::mergeResults);
    }
  }

  private void mergeResults() {
    CompletableFuture<MergedResult> merge;
    try {
      TableUses.requireNoSwap(query.getTableName(), tables);
      ResultMerger merger = new ResultMerger(query, List.of(results));
      merge =
          checkOmittedColumns()
              .thenApplyAsync(
                  _ -> merger.mergeShards(),
                  merger.isShort() ? Runnable::run : context.mergeExecutor());
    } catch (RuntimeException e) {
      // Every part has finished, so no deadline would end a statement that got no outcome here.
      merge = CompletableFuture.failedFuture(e);
    }
    merge.whenCompleteAsync(
        (merged, error) -> {
          if (error == null) {
            finish(new Outcome.MergedRows(merged));
          } else if (hasOutdatedWidening()) {
            finish(new CallOutcome.Misrouted(RoutingErrors.toSqlException(error)));
          } else {
            finish(new Outcome.Failed(RoutingErrors.toSqlException(error)));
          }
        },
        context.loop());
  }

  /** Returns whether a part was planned before the view had a wider type of one of its operands. */
  private boolean hasOutdatedWidening() {
    return Arrays.stream(results)
        .map(ShardResult::partialPlan)
        .distinct()
        .anyMatch(
            plan -> !plan.getWidening().equals(context.findWidening(query, plan.definition())));
  }

  private CompletableFuture<Void> checkOmittedColumns() {
    Map<QueryPlan, Integer> shardsByPlan = new HashMap<>(4);
    for (int index = 0; index < results.length; index++) {
      shardsByPlan.putIfAbsent(results[index].partialPlan(), parts.get(index).shard());
    }
    return shardsByPlan.size() == 1
        ? CompletableFuture.completedFuture(null)
        : legacyRenames.checkOmittedColumns(context, query.getTableName(), shardsByPlan);
  }

  private void finish(CallOutcome outcome) {
    finished = true;
    calls.forEach(ShardCall::cancel);
    statement.accept(outcome);
  }
}
