package io.schemalog.mysqlquery;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlException;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.mysqlquery.topology.ShardMonitor;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits one transaction, releases its connection, and waits until a failover would keep it.
 *
 * @param isAwaited false once the router has cancelled the request
 * @param onFinished gets null after a success, a retryable error if the transaction was rolled
 *     back, and otherwise error 9005
 */
record CommitRun(
    ShardMonitor monitor,
    Transaction transaction,
    CommitPermit permit,
    BooleanSupplier isAwaited,
    Consumer<@Nullable SqlException> onFinished) {
  /** Commits only on a server that is still the primary, where the outcome can become known. */
  void confirmAndCommit() {
    if (!transaction.needsConfirmation) {
      commit();
      return;
    }
    monitor.confirmPrimary(
        transaction.connection.getServerUuid(),
        isConfirmed -> {
          if (isConfirmed) {
            commit();
          } else {
            transaction.rollBackAndRelease();
            reportRollback("no replica confirms that its MySQL server is the primary");
          }
        });
  }

  void commit() {
    permit.announceConnection(transaction.connection, this::commitIfAllowed);
  }

  private void commitIfAllowed(boolean isAnnounced) {
    MysqlChannel channel = transaction.connection.getChannel();
    if (!channel.isOpen()) {
      reportRollback("its connection to MySQL has ended");
      return;
    }
    if (!isAnnounced || !permit.hasLease() || !isAwaited.getAsBoolean()) {
      transaction.rollBackAndRelease();
      reportRollback("its router no longer waits for the commit");
      return;
    }
    channel.sendQuery("COMMIT", this::onReply);
    channel.flush();
  }

  private void onReply(Reply reply) {
    IOException failure = reply.findFailure();
    if (failure != null) {
      transaction.rollBackAndRelease();
      if (reply.hasError(MysqlException.READ_ONLY_SERVER)
          || reply.hasError(MysqlException.DEADLOCK)) {
        reportRollback(String.valueOf(failure.getMessage()));
      } else {
        reportUnknownOutcome(String.valueOf(failure.getMessage()));
      }
      return;
    }
    transaction.connection.release();
    String gtid = reply.findGtid();
    if (gtid == null) {
      onFinished.accept(null);
      return;
    }
    monitor.confirmSaved(
        gtid,
        isConfirmed -> {
          if (isConfirmed) {
            onFinished.accept(null);
          } else {
            reportUnknownOutcome(
                "the primary has committed " + gtid + ", but too few replicas have it in time");
          }
        });
  }

  private void reportRollback(String reason) {
    onFinished.accept(
        new SqlException(
            SqlError.NO_PRIMARY, "The transaction was rolled back: " + reason + "; retry it"));
  }

  private void reportUnknownOutcome(String reason) {
    onFinished.accept(
        new SqlException(
            SqlError.OUTCOME_UNKNOWN, "The outcome of the write is unknown: " + reason));
  }
}
