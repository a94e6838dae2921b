package io.schemalog.mysqlquery;

import static java.util.Objects.requireNonNull;

import io.schemalog.mysql.query.ProgramState;
import io.schemalog.mysql.query.SessionReport;
import io.schemalog.mysql.query.VariableSql;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.mysqlquery.pool.PooledConnection;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a statement has left on its connection and its reply does not show: the text of its
 * warnings, the variables of its stored programs, and {@code LAST_INSERT_ID()}, which is not always
 * the id in the reply. See journal/session-state.md.
 */
final class FollowUp {
  /** Must be the next command after the statement, since any other clears the warnings. */
  static final String WARNINGS_QUERY = "SHOW WARNINGS LIMIT 1024";

  /** The second call restores 0 for the next client. */
  private static final String INSERT_ID_QUERY =
      "SELECT CAST(LAST_INSERT_ID() AS BINARY) AS id, LAST_INSERT_ID(0) LIMIT 1";

  private final PooledConnection connection;
  private final Reply reply;
  private final List<String> variables;
  private final boolean expectsAssignments;
  private final Consumer<@Nullable IOException> onFinished;
  private @Nullable Reply warnings;
  private @Nullable Reply values;
  private @Nullable Reply insertId;
  private int pendingCount;

  /**
   * Creates a follow-up that sets the report of {@code reply}.
   *
   * @param programs null if the statement has run none
   * @param onFinished gets the connection's failure, or null
   */
  FollowUp(
      PooledConnection connection,
      Reply reply,
      @Nullable ProgramRun programs,
      Consumer<@Nullable IOException> onFinished) {
    this.connection = connection;
    this.reply = reply;
    this.variables = programs == null ? List.of() : programs.variables();
    this.expectsAssignments = programs != null && programs.namesVariables();
    this.onFinished = onFinished;
  }

  /** Returns false, and calls nothing, if there is nothing to read. */
  boolean tryStart(boolean isWrite) {
    boolean hasFailed = reply.findFailure() != null;
    if (hasFailed || reply.getWarningCount() > 0 || reply.hasChangedState()) {
      warnings = sendQuery(WARNINGS_QUERY).translateRows();
    }
    if (!variables.isEmpty()) {
      values = sendQuery(VariableSql.formatQuery(variables));
    }
    // A failed insert keeps the id of its first row.
    if (isWrite && (reply.getInsertId() != 0 || hasFailed)) {
      insertId = sendQuery(INSERT_ID_QUERY);
    }
    if (pendingCount == 0) {
      return false;
    }
    connection.getChannel().flush();
    return true;
  }

  /** Sets the report of a read that has left nothing but {@code warnings}. */
  static void setWarnings(Reply reply, Reply warnings) {
    reply.setReport(
        new SessionReport(takeContent(warnings), null, false, null, List.of(), false).encode());
  }

  private Reply sendQuery(String sql) {
    pendingCount++;
    return connection
        .getChannel()
        .sendQuery(
            sql,
            latest -> {
              if (--pendingCount == 0) {
                finish(latest);
              }
            });
  }

  private void finish(Reply last) {
    IOException failure = last.findFailure();
    if (failure != null) {
      IOException cause = new IOException(failure.getMessage(), failure);
      connection.getChannel().close(cause);
      onFinished.accept(cause);
      return;
    }
    // An error reports no change, so the next success does.
    Reply reporter = reply.findFailure() == null ? reply : requireNonNull(warnings);
    ProgramState programState =
        values == null && reporter.getSettings().isEmpty()
            ? null
            : new ProgramState(
                variables,
                values == null ? ResultPackets.NO_BYTES : values.takeContent(),
                reporter.getSettings());
    if (!reporter.getSettings().isEmpty()) {
      connection.retire();
    }
    boolean hasUnknownState =
        reporter.hasChangedState() && !expectsAssignments && programState == null;
    if (hasUnknownState) {
      connection.setUnknownState(true);
    }
    reply.setReport(
        new SessionReport(
                takeContent(warnings),
                insertId == null ? null : readInsertId(insertId),
                hasUnknownState,
                programState,
                List.of(),
                false)
            .encode());
    onFinished.accept(null);
  }

  private static long readInsertId(Reply reply) {
    return Long.parseUnsignedLong(reply.decodeRows().getFirst().getOrDefault("id", "0"));
  }

  private static byte @Nullable [] takeContent(@Nullable Reply warnings) {
    return warnings == null || warnings.findFailure() != null ? null : warnings.takeContent();
  }
}
