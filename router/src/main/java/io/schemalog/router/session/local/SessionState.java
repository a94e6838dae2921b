package io.schemalog.router.session.local;

import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.mysql.wire.StatusFlag;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.Target;
import io.schemalog.router.routing.Transaction;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.standin.CommitCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a session remembers between statements. Owned by the connection's event loop. */
public final class SessionState {
  private final QueryRouter router;
  private final ClientConnection connection;
  private Target target = Target.DEFAULT;
  private SessionVariables variables;
  private @Nullable Transaction transaction;

  private final AccessMode accessMode = new AccessMode();

  /** The isolation level of the next transaction; null to follow the variable. */
  private @Nullable Boolean nextReadCommitted;

  private long lastInsertId;

  public SessionState(QueryRouter router, ClientConnection connection) {
    this.router = router;
    this.connection = connection;
    this.variables =
        SessionVariables.create(
            connection.getStatementCharacterSet(), connection.getHandshakeCollation());
  }

  public ClientConnection getConnection() {
    return connection;
  }

  public Target getTarget() {
    return target;
  }

  /**
   * Returns the target of a table that is qualified with {@code database}, or not at all, in a
   * statement whose default database is {@code defaultTarget}.
   */
  public Target resolveTarget(Target defaultTarget, @Nullable String database) {
    return defaultTarget.resolve(database, router.getContext().settings());
  }

  public String formatTarget(Target selected) {
    return selected.formatName(router.getContext().settings().database());
  }

  public void setTarget(Target newTarget) {
    target = newTarget;
  }

  public SessionVariables getVariables() {
    return variables;
  }

  public void setVariables(SessionVariables newVariables) {
    variables = newVariables;
    connection.setStatementCharacterSet(variables.getStatementCharacterSet());
    connection.setResultCharacterSet(variables.getResultCharacterSet());
  }

  long getLastInsertId() {
    return lastInsertId;
  }

  public void setLastInsertId(long generatedId) {
    lastInsertId = generatedId;
  }

  public boolean isInTransaction() {
    return transaction != null;
  }

  public boolean isReadOnly() {
    return accessMode.isReadOnly();
  }

  /**
   * Applies the transaction characteristics that {@code assignments} name, with their values in
   * {@code source}, to the next transaction. Null makes them follow the session's variables again.
   */
  public void setNextTransaction(
      List<SessionStatement.Assignment> assignments, @Nullable SessionVariables source) {
    for (SessionStatement.Assignment assignment : assignments) {
      if (assignment.name().equals(SessionVariables.ISOLATION)) {
        nextReadCommitted = source == null ? null : source.isReadCommitted();
      } else if (assignment.name().equals(SessionVariables.READ_ONLY)) {
        accessMode.request((source == null ? variables : source).isReadOnly());
      }
    }
  }

  /** Runs BEGIN. {@code readOnly} is null if the statement gives no access mode. */
  public void beginTransaction(@Nullable Boolean readOnly) {
    accessMode.onBegin(readOnly == null ? isReadOnly() : readOnly);
    openTransaction();
  }

  private void openTransaction() {
    transaction =
        router.beginTransaction(
            nextReadCommitted == null ? variables.isReadCommitted() : nextReadCommitted);
    nextReadCommitted = null;
  }

  /** Returns the transaction of the next query, which starts one if autocommit is off. */
  public @Nullable Transaction joinTransaction() {
    if (transaction == null && !variables.isAutocommit()) {
      openTransaction();
    }
    return transaction;
  }

  /** Forgets the transaction if the query was autocommit or has rolled it back. */
  public void onQueryFinished(boolean hasFailed) {
    if (transaction == null || transaction.isEnded()) {
      transaction = null;
      nextReadCommitted = null;
    }
    if (hasFailed) {
      onTablePossiblyUsed();
    } else {
      accessMode.onTableUsed(variables.isReadOnly(), isInTransaction());
    }
  }

  public void onTablePossiblyUsed() {
    accessMode.onTablePossiblyUsed(
        variables.isReadOnly(), variables.isAutocommit(), isInTransaction());
  }

  /** Makes the next transaction follow the session's variables, as after COMMIT or ROLLBACK. */
  public void resetNextTransaction() {
    nextReadCommitted = null;
    accessMode.onEnd(variables.isReadOnly());
  }

  /** Commits the open transaction, if any, and then continues; a failure is the reply instead. */
  public void commit(Runnable continuation) {
    Transaction open = transaction;
    accessMode.onImplicitCommit();
    if (open == null) {
      continuation.run();
      return;
    }
    transaction = null;
    CommitCall.commit(
        router,
        open,
        outcome -> {
          if (outcome instanceof Outcome.Failed failed) {
            onTablePossiblyUsed();
            connection.sendCommitError(failed.error());
          } else {
            connection.runGuarded(continuation);
          }
        });
  }

  public void rollBack() {
    if (transaction != null) {
      transaction.rollBack();
    }
    onQueryFinished(/* hasFailed= */ true);
  }

  public int getStatusFlags() {
    return (variables.isAutocommit() ? StatusFlag.AUTOCOMMIT : 0)
        | (transaction == null ? 0 : StatusFlag.IN_TRANSACTION)
        | (transaction != null && isReadOnly() ? StatusFlag.IN_READ_ONLY_TRANSACTION : 0);
  }
}
