package io.schemalog.router.routing;

import io.schemalog.catalog.SqlException;
import io.schemalog.plan.ResultRows;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.ResultMerger;
import io.schemalog.sql.query.ShardResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Collects the rows of a multi-shard read and merges them. The first failure ends the read. */
final class ReadGatherer {
  private final Query query;
  private final ShardResult[] results;
  private final List<ShardCall> calls = new ArrayList<>();
  private final Consumer<CallOutcome> listener;
  private final boolean inTransaction;
  private @Nullable CallOutcome failure;
  private int remainingCount;
  private long resultBytes;
  private boolean finished;

  ReadGatherer(Query query, int partCount, boolean inTransaction, Consumer<CallOutcome> listener) {
    this.inTransaction = inTransaction;
    this.query = query;
    this.results = new ShardResult[partCount];
    this.listener = listener;
    this.remainingCount = partCount;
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
    if (outcome instanceof Outcome.Rows rows) {
      addRows(partIndex, rows);
    } else if (failure == null
        || (outcome instanceof Outcome.Failed failed && failed.error().error().isRetryable())) {
      failure = outcome;
    }
    // A branch runs one statement at a time, so a transaction waits for all its parts.
    if (remainingCount == 0 || (failure != null && !inTransaction)) {
      finish(failure == null ? mergeResults() : failure);
    }
  }

  private void addRows(int partIndex, Outcome.Rows rows) {
    resultBytes += rows.rows().length;
    try {
      ResultRows.checkSize(resultBytes);
      results[partIndex] = new ShardResult(rows.plan(), rows.rowCount(), rows.rows());
    } catch (SqlException e) {
      failure = failure == null ? new Outcome.Failed(e) : failure;
    }
  }

  private Outcome mergeResults() {
    try {
      return new Outcome.MergedRows(ResultMerger.merge(query, List.of(results)));
    } catch (SqlException e) {
      return new Outcome.Failed(e);
    }
  }

  private void finish(CallOutcome outcome) {
    finished = true;
    calls.forEach(ShardCall::cancel);
    listener.accept(outcome);
  }
}
