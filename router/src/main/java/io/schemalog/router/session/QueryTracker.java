package io.schemalog.router.session;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.router.routing.Outcome;
import io.schemalog.sql.query.Query;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Follows the outcomes of one session's queries. Owned by the connection's event loop. */
final class QueryTracker {
  /** A driver sends its queued statements within this time of the error that preceded them. */
  private static final Duration QUEUE_DRAIN_TIMEOUT = Duration.ofSeconds(1);

  private final EventLoop loop;
  private @Nullable Runnable interruption;
  private CompletableFuture<Boolean> hadEffect = CompletableFuture.completedFuture(true);
  private boolean mayContinueBatch;
  private @Nullable Long queueDeadlineNanos;

  QueryTracker(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Connector/J ends a batch only for error 1213. After another error that rolls back, it would run
   * the remaining writes outside their transaction, so the next one gets 1213.
   */
  void onQueryStarting(Query query) {
    boolean continuesBatch = (mayContinueBatch || mayBeQueued()) && query.getKind().isWrite();
    mayContinueBatch = false;
    if (continuesBatch) {
      throw new SqlException(
          SqlError.CONFLICT,
          "The previous statement has rolled back the transaction; send ROLLBACK, and restart it");
    }
    interruption = null;
    hadEffect = new CompletableFuture<>();
  }

  void setInterruption(Runnable action) {
    interruption = hadEffect.isDone() ? null : action;
  }

  void onQueryFinished(Outcome outcome, boolean mayBeInBatch) {
    SqlError error = outcome instanceof Outcome.Failed failed ? failed.error().error() : null;
    mayContinueBatch =
        mayBeInBatch && error != null && error.isRetryable() && error != SqlError.CONFLICT;
    interruption = null;
    hadEffect.complete(
        outcome instanceof Outcome.Written
            || (error != null && error.isRetryable())
            || error == SqlError.OUTCOME_UNKNOWN
            || error == SqlError.PARTIAL_FAILURE);
  }

  /**
   * mysql2 sends the statements in its queue whatever the previous reply was. They would run
   * outside their rolled-back transaction, so writes get 1213 until the client ends or restarts it.
   */
  void expectQueuedStatements() {
    queueDeadlineNanos = loop.nanoTime() + QUEUE_DRAIN_TIMEOUT.toNanos();
  }

  void onTransactionBoundary() {
    queueDeadlineNanos = null;
  }

  private boolean mayBeQueued() {
    return queueDeadlineNanos != null && loop.nanoTime() - queueDeadlineNanos < 0;
  }

  void onOtherStatement() {
    mayContinueBatch = false;
  }

  /**
   * Completes with whether the latest statement may have had an effect, as a rollback is.
   * Thread-safe.
   */
  CompletableFuture<Boolean> interruptQuery() {
    return CompletableFuture.supplyAsync(
            () -> {
              if (interruption == null) {
                // The statement may have ended, or may still be in transit.
                return CompletableFuture.completedFuture(true);
              }
              CompletableFuture<Boolean> result = hadEffect;
              interruption.run();
              return result;
            },
            loop)
        .thenCompose(Function.identity());
  }
}
