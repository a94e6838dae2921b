package io.schemalog.mysqlquery;

import io.schemalog.mysql.query.SessionReport;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.Reply;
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
    return reply.getWarningCount() > 0 || mayHaveInsertId(reply, isWrite);
  }

  /**
   * Sets the report of {@code reply}. {@code onFinished} gets the connection's failure, or null.
   */
  static void run(
      MysqlChannel channel,
      Reply reply,
      boolean isWrite,
      Consumer<@Nullable IOException> onFinished) {
    boolean readsInsertId = mayHaveInsertId(reply, isWrite);
    Reply warnings =
        reply.getWarningCount() > 0 || reply.findFailure() != null
            ? channel.sendQuery(
                WARNINGS_QUERY,
                last -> {
                  if (!readsInsertId) {
                    finish(channel, last, onFinished, () -> setReport(reply, last, null));
                  }
                })
            : null;
    if (readsInsertId) {
      channel.sendQuery(
          INSERT_ID_QUERY,
          last ->
              finish(
                  channel, last, onFinished, () -> setReport(reply, warnings, readInsertId(last))));
    }
    channel.flush();
  }

  private static void finish(
      MysqlChannel channel,
      Reply last,
      Consumer<@Nullable IOException> onFinished,
      Runnable onSuccess) {
    IOException failure = last.findFailure();
    if (failure == null) {
      onSuccess.run();
      onFinished.accept(null);
    } else {
      IOException cause = new IOException(failure.getMessage(), failure);
      channel.close(cause);
      onFinished.accept(cause);
    }
  }

  private static long readInsertId(Reply reply) {
    return Long.parseUnsignedLong(reply.decodeRows().getFirst().getOrDefault("id", "0"));
  }

  static void setReport(Reply reply, @Nullable Reply warnings, @Nullable Long lastInsertId) {
    byte[] text =
        warnings == null || warnings.findFailure() != null ? null : warnings.takeContent();
    reply.setReport(new SessionReport(text, lastInsertId, List.of(), false).encode());
  }

  /** A failed insert keeps the id of its first row. */
  private static boolean mayHaveInsertId(Reply reply, boolean isWrite) {
    return isWrite && (reply.getInsertId() != 0 || reply.findFailure() != null);
  }
}
