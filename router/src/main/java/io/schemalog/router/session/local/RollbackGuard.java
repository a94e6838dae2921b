package io.schemalog.router.session.local;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.mysql.server.Driver;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Refuses, with error 1213, the statements that a driver sends for a transaction after SQLSTATE
 * 40001 has rolled it back. Owned by the connection's event loop.
 */
public final class RollbackGuard {
  /** A driver sends its queued statements within this time, not counting their execution. */
  private static final Duration QUEUE_DRAIN_TIMEOUT = Duration.ofSeconds(4);

  /** What the application may not know about the last rollback. Each refuses more than the last. */
  private enum Failure {
    NONE,
    /** MySQL Connector/J ends a batch only for error 1213, so one refusal suffices. */
    BATCH_MAY_CONTINUE,
    /** A JDBC driver reports only one error of a batch, which may be another. */
    ROLLBACK_HIDDEN,
    /** The application has seen no error, so its BEGIN is an implicit commit, not a retry. */
    ERROR_DISCARDED
  }

  private final EventLoop loop;
  private final ClientConnection connection;

  private Failure failure = Failure.NONE;

  /** Whether a statement has failed since the last one that cannot be part of a batch. */
  private boolean hasBatchFailed;

  private @Nullable Long queueDeadlineNanos;
  private long queryStartNanos;

  public RollbackGuard(EventLoop loop, ClientConnection connection) {
    this.loop = loop;
    this.connection = connection;
  }

  public void checkQuery(boolean isWrite) {
    if (queueDeadlineNanos != null) {
      queryStartNanos = loop.nanoTime();
    }
    boolean isRefused =
        isRollbackHidden() || (isWrite && (failure == Failure.BATCH_MAY_CONTINUE || mayBeQueued()));
    failure = isWrite && isRollbackHidden() ? Failure.ROLLBACK_HIDDEN : Failure.NONE;
    hasBatchFailed &= isWrite;
    if (isRefused) {
      throw createRefusal();
    }
  }

  /**
   * Closes the connection if a write arrives after {@link #QUEUE_DRAIN_TIMEOUT}, and returns
   * whether it did. The write may be a delayed part of the queue, or its client may never send
   * ROLLBACK.
   */
  public boolean tryCloseForLateWrite() {
    if (queueDeadlineNanos == null || loop.nanoTime() - queueDeadlineNanos < 0) {
      return false;
    }
    reset();
    connection.closeWithError(
        new SqlException(
            SqlError.CONFLICT,
            "An earlier statement has rolled back the transaction, and no ROLLBACK followed; connect again"));
    return true;
  }

  /** Answers a commit of the rolled-back transaction with 1213, and returns whether it did. */
  public boolean tryRefuseStatement(SessionStatement statement) {
    boolean commits =
        statement instanceof SessionStatement.Commit
            || (failure == Failure.ERROR_DISCARDED && statement instanceof SessionStatement.Begin);
    boolean setsAutocommit =
        statement instanceof SessionStatement.SetVariables set
            && set.assignments().stream()
                .anyMatch(assignment -> assignment.name().equals(SessionVariables.AUTOCOMMIT));
    boolean isRefused = isRollbackHidden() ? commits || setsAutocommit : commits && mayBeQueued();
    if (commits
        || setsAutocommit
        || statement instanceof SessionStatement.Begin
        || statement instanceof SessionStatement.Rollback) {
      reset();
    }
    if (isRefused) {
      connection.sendCommitError(createRefusal());
    }
    return isRefused;
  }

  public void onQueryFinished() {
    if (queueDeadlineNanos != null) {
      queueDeadlineNanos += loop.nanoTime() - queryStartNanos;
    }
  }

  /** MariaDB's drivers send COMMIT and ROLLBACK only if replies report an open transaction. */
  public boolean awaitsTransactionEnd() {
    return isRollbackHidden() || mayBeQueued();
  }

  /** Called for a query of a transaction. */
  public void onQueryFailed(boolean isWrite, SqlError error, boolean isAutocommit) {
    if (error.isRetryable()) {
      onRolledBack(isWrite, error, isAutocommit);
    }
  }

  /** Called for any other error. MySQL Connector/J reports only the last one of a batch. */
  public void onStatementFailed() {
    hasBatchFailed = true;
    if (failure == Failure.BATCH_MAY_CONTINUE) {
      failure = Failure.ROLLBACK_HIDDEN;
    }
  }

  /** Without {@code isAutocommit}, queued writes begin a transaction, which ROLLBACK undoes. */
  public void onRolledBack(boolean mayBeWrite, SqlError cause, boolean isAutocommit) {
    Driver driver = connection.getDriver();
    if (connection.mayDiscardError()) {
      failure = Failure.ERROR_DISCARDED;
    } else if (hasBatchFailed && driver == Driver.MARIADB_CONNECTOR_J) {
      failure = Failure.ROLLBACK_HIDDEN;
    } else if (mayBeWrite && driver == Driver.CONNECTOR_J && cause != SqlError.CONFLICT) {
      failure = Failure.BATCH_MAY_CONTINUE;
    } else {
      failure = Failure.NONE;
    }
    if (isAutocommit && driver.queuesStatements()) {
      queueDeadlineNanos = loop.nanoTime() + QUEUE_DRAIN_TIMEOUT.toNanos();
    }
  }

  /** Called for a statement that returns rows, which no batch contains. */
  public void onBatchEnded() {
    failure = isRollbackHidden() ? failure : Failure.NONE;
    hasBatchFailed = false;
  }

  public void reset() {
    failure = Failure.NONE;
    hasBatchFailed = false;
    queueDeadlineNanos = null;
  }

  private boolean isRollbackHidden() {
    return failure == Failure.ROLLBACK_HIDDEN || failure == Failure.ERROR_DISCARDED;
  }

  private boolean mayBeQueued() {
    return queueDeadlineNanos != null;
  }

  private static SqlException createRefusal() {
    return new SqlException(
        SqlError.CONFLICT,
        "An earlier statement has rolled back the transaction; send ROLLBACK, and restart it");
  }
}
