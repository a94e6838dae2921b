package io.schemalog.mysqlquery;

import static java.util.Objects.requireNonNull;

import io.schemalog.mysql.query.SessionReport;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.mysqlquery.pool.PooledConnection;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a statement has left on its connection and its reply does not show: the text of its
 * warnings, and {@code LAST_INSERT_ID()}, which is not always the id in the reply. See
 * journal/session-state.md.
 */
final class FollowUp {
  /** Must be the next command after the statement, since any other clears the warnings. */
  static final String WARNINGS_QUERY = "SHOW WARNINGS LIMIT 1024";

  /** The second call restores 0 for the next client. */
  private static final String INSERT_ID_QUERY =
      "SELECT CAST(LAST_INSERT_ID() AS BINARY) AS id, LAST_INSERT_ID(0) LIMIT 1";

  private FollowUp() {}

  /** Returns whether {@link #run} has anything to read. */
  static boolean isNeeded(Reply reply, boolean isWrite) {
    return reply.getWarningCount() > 0
        || reply.findFailure() != null
        || reply.hasChangedState()
        || mayHaveInsertId(reply, isWrite);
  }

  /**
   * Sets the report of {@code reply}. {@code onFinished} gets the connection's failure, or null.
   */
  static void run(
      PooledConnection connection,
      Reply reply,
      boolean isWrite,
      Consumer<@Nullable IOException> onFinished) {
    MysqlChannel channel = connection.getChannel();
    if (mayHaveInsertId(reply, isWrite)) {
      Reply warnings =
          reply.getWarningCount() > 0 || reply.findFailure() != null
              ? channel.sendQuery(WARNINGS_QUERY, _ -> {})
              : null;
      channel.sendQuery(INSERT_ID_QUERY, id -> finish(connection, reply, warnings, id, onFinished));
    } else {
      channel.sendQuery(
          WARNINGS_QUERY, warnings -> finish(connection, reply, warnings, null, onFinished));
    }
    channel.flush();
  }

  private static void finish(
      PooledConnection connection,
      Reply reply,
      @Nullable Reply warnings,
      @Nullable Reply id,
      Consumer<@Nullable IOException> onFinished) {
    IOException failure = requireNonNull(id == null ? warnings : id).findFailure();
    if (failure != null) {
      IOException cause = new IOException(failure.getMessage(), failure);
      connection.getChannel().close(cause);
      onFinished.accept(cause);
      return;
    }
    // An error reports no change, so the next success does.
    boolean hasChangedState =
        reply.hasChangedState() || (warnings != null && warnings.hasChangedState());
    if (hasChangedState) {
      connection.setUnknownState(true);
    }
    setReport(
        reply,
        warnings,
        id == null ? null : readInsertId(id),
        hasChangedState || SessionReport.decode(reply.getReport()).hasChangedState());
    onFinished.accept(null);
  }

  private static long readInsertId(Reply reply) {
    return Long.parseUnsignedLong(reply.decodeRows().getFirst().getOrDefault("id", "0"));
  }

  static void setReport(
      Reply reply, @Nullable Reply warnings, @Nullable Long lastInsertId, boolean hasChangedState) {
    byte[] text =
        warnings == null || warnings.findFailure() != null ? null : warnings.takeContent();
    reply.setReport(
        new SessionReport(text, lastInsertId, hasChangedState, List.of(), false).encode());
  }

  /** A failed insert keeps the id of its first row. */
  private static boolean mayHaveInsertId(Reply reply, boolean isWrite) {
    return isWrite && (reply.getInsertId() != 0 || reply.findFailure() != null);
  }
}
