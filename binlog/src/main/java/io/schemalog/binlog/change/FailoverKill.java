package io.schemalog.binlog.change;

import io.schemalog.agent.log.LogRecord.StatementAttempt;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Kills an attempt once its server is replaced, through an idle connection that precedes the
 * statement. A paused server accepts no login, but its kernel buffers this KILL, which therefore
 * runs as soon as the server continues.
 */
final class FailoverKill implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration TIMEOUT = Duration.ofHours(8);

  private final CountDownLatch closed = new CountDownLatch(1);

  FailoverKill(MysqlConnector connector, StatementAttempt attempt, BooleanSupplier isServerReplaced)
      throws SQLException {
    MysqlSession session = new MysqlSession(connector);
    try {
      // Within this session, the server cannot restart and reuse the id.
      if (session
          .queryValue("SELECT IS_USED_LOCK('" + AttemptWatchdog.getLockName(attempt) + "')")
          .isEmpty()) {
        throw new SQLException("connection " + attempt.connectionId() + " has ended", "08003");
      }
      session.execute("SET wait_timeout = " + TIMEOUT.toSeconds());
      session.getConnection().setNetworkTimeout(Runnable::run, (int) TIMEOUT.toMillis());
    } catch (SQLException failure) {
      session.abort();
      throw failure;
    }
    Thread.startVirtualThread(() -> killWhenReplaced(session, attempt, isServerReplaced));
  }

  /** A KILL that was sent keeps its connection until the server answers. */
  @Override
  public void close() {
    closed.countDown();
  }

  private void killWhenReplaced(
      MysqlSession session, StatementAttempt attempt, BooleanSupplier isServerReplaced) {
    try (session) {
      while (!isServerReplaced.getAsBoolean()) {
        if (closed.await(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
          return;
        }
      }
      session.execute("KILL CONNECTION " + attempt.connectionId());
    } catch (SQLException | InterruptedException _) {
      // FormerPrimaryGuard ends an attempt that remains.
    }
  }
}
