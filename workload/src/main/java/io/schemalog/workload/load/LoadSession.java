package io.schemalog.workload.load;

import static java.util.Objects.requireNonNull;

import io.schemalog.client.MysqlConnection;
import io.schemalog.client.ResponseHandler;
import io.schemalog.client.ResultRow;
import io.schemalog.client.ServerError;
import io.schemalog.client.SqlTemplate;
import io.schemalog.workload.dataset.DatasetColumn;
import java.nio.channels.ClosedChannelException;
import org.jspecify.annotations.Nullable;

/** Runs one attempt of an operation at a time on one connection. Owned by one generator thread. */
final class LoadSession implements ResponseHandler {
  private enum Step {
    STATEMENT,
    BEGIN,
    LOCK_ROW,
    OVERWRITE,
    COMMIT
  }

  final MysqlConnection connection;
  final int routerIndex;
  private final ConnectionPool pool;
  private final RequestTracker tracker;
  private final AnswerChecker checker;
  private final long[] parameters = new long[3];
  private @Nullable Operation operation;
  private Step step = Step.STATEMENT;

  LoadSession(
      MysqlConnection connection, int routerIndex, ConnectionPool pool, RequestTracker tracker) {
    this.connection = connection;
    this.routerIndex = routerIndex;
    this.pool = pool;
    this.tracker = tracker;
    this.checker = tracker.getChecker();
  }

  @Nullable Operation getOperation() {
    return operation;
  }

  void start(Operation next) {
    operation = next;
    next.routerIndex = routerIndex;
    next.attemptCount++;
    checker.beginAttempt(next);
    next.sentNanos = System.nanoTime();
    TableStatements statements = tracker.getStatements(next.table);
    step = next.kind == OperationKind.TRANSACTION ? Step.BEGIN : Step.STATEMENT;
    switch (next.kind) {
      case READ_ALL_COLUMNS -> send(next, statements.readAllColumns(), next.ids);
      case READ_NAMED_COLUMNS -> send(next, statements.readNamedColumns(), next.ids);
      case MULTI_SHARD_READ_ALL_COLUMNS ->
          send(next, statements.multiShardReadAllColumns(), next.ids);
      case MULTI_SHARD_READ_NAMED_COLUMNS ->
          send(next, statements.multiShardReadNamedColumns(), next.ids);
      case SCAN -> send(next, statements.scan(), next.ids);
      case UPDATE -> {
        parameters[0] = DatasetColumn.SELLER_ID.computeValue(next.table.index(), next.ids[0], 0);
        parameters[1] = next.ids[0];
        send(next, statements.update(), parameters);
      }
      case TRANSACTION -> connection.sendText("BEGIN", this);
      case INSERT -> connection.sendText(statements.buildInsert(next.table, next.ids), this);
      case DELETE -> send(next, statements.delete(), next.ids);
    }
  }

  @Override
  public void onRow(ResultRow row) {
    checker.checkRow(requireNonNull(operation), row);
  }

  @Override
  public void onSuccess(long affectedRowCount) {
    Operation current = requireNonNull(operation);
    switch (step) {
      case STATEMENT -> {
        if (current.kind.isWrite()) {
          checker.checkAffectedRowCount(current, affectedRowCount);
        } else {
          checker.checkRowCount(current);
        }
        tracker.complete(releaseConnection(), RequestOutcome.SUCCEEDED);
      }
      case BEGIN -> {
        step = Step.LOCK_ROW;
        send(current, tracker.getStatements(current.table).lockRow(), current.ids);
      }
      case LOCK_ROW -> {
        checker.checkRowCount(current);
        step = Step.OVERWRITE;
        parameters[0] = current.observedRevision + 1;
        parameters[1] =
            DatasetColumn.BALANCE.computeValue(
                current.table.index(), current.ids[0], parameters[0]);
        parameters[2] = current.ids[0];
        tracker.runAfterLockHoldTime(() -> {
          if (connection.isOpen()) {
            send(current, tracker.getStatements(current.table).overwrite(), parameters);
          } else {
            onDisconnect(new ClosedChannelException());
          }
        });
      }
      case OVERWRITE -> {
        checker.checkAffectedRowCount(current, affectedRowCount);
        step = Step.COMMIT;
        connection.sendText("COMMIT", this);
      }
      case COMMIT -> tracker.complete(releaseConnection(), RequestOutcome.SUCCEEDED);
    }
  }

  @Override
  public void onError(ServerError error) {
    boolean committing = isCommitting();
    if (error.isShutdown() || (!error.isRetryable() && step != Step.STATEMENT)) {
      // Only a retryable error promises a usable connection whose transaction was rolled back.
      connection.close();
    }
    tracker.onError(releaseConnection(), error, committing);
  }

  @Override
  public void onDisconnect(Throwable cause) {
    boolean committing = isCommitting();
    tracker.onDisconnect(releaseConnection(), cause, committing);
  }

  /** Returns whether the statement in progress can make a write take effect. */
  private boolean isCommitting() {
    return step == Step.COMMIT
        || (step == Step.STATEMENT && requireNonNull(operation).kind.isWrite());
  }

  private Operation releaseConnection() {
    Operation finished = requireNonNull(operation);
    operation = null;
    tracker.onAttemptEnded(finished);
    pool.release(this);
    return finished;
  }

  private void send(Operation current, SqlTemplate template, long[] values) {
    if (tracker.preparesStatements(current)) {
      connection.sendPrepared(template, values, this);
    } else {
      connection.sendText(template, values, this);
    }
  }
}
