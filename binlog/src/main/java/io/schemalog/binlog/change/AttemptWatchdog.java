package io.schemalog.binlog.change;

import io.schemalog.agent.log.LogRecord.StatementAttempt;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Observes a running attempt through a second connection. A statement may take hours, so its own
 * connection has no timeout, and MySQL's shortest timeout for a metadata lock is a whole second.
 */
final class AttemptWatchdog implements AutoCloseable {
  /** Killing a statement that is younger than this wastes little work. */
  private static final Duration STARTUP_DURATION = Duration.ofSeconds(1);

  private static final Duration STARTUP_POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Why the watchdog has killed the attempt's connection. */
  enum KillReason {
    METADATA_LOCK,
    TIMEOUT
  }

  /**
   * When to kill an attempt.
   *
   * @param shortensLockWait whether to kill it if it starts by waiting 50 to 100 ms for a lock
   */
  record Limits(boolean shortensLockWait, @Nullable Duration timeout) {}

  private final MysqlConnector connector;
  private final StatementAttempt attempt;
  private final Limits limits;
  private final BooleanSupplier isServerReplaced;
  private final long startNanos = System.nanoTime();
  private final Thread thread;
  private volatile @Nullable KillReason killReason;

  /** {@code session} is aborted once its server no longer has the connection, or is replaced. */
  AttemptWatchdog(
      MysqlConnector connector,
      MysqlSession session,
      StatementAttempt attempt,
      Limits limits,
      BooleanSupplier isServerReplaced)
      throws SQLException {
    this.connector = connector;
    this.attempt = attempt;
    this.limits = limits;
    this.isServerReplaced = isServerReplaced;
    // The queries that wait for a locked table can take all remaining connections.
    MysqlSession observer = limits.timeout() == null ? null : new MysqlSession(connector);
    thread = Thread.startVirtualThread(() -> abortWhenEnded(session, observer));
  }

  @Nullable KillReason getKillReason() {
    return killReason;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  /** MySQL reuses connection ids after a restart, and releases this lock with its connection. */
  static String getLockName(StatementAttempt attempt) {
    return "schemalog." + attempt.connectionId() + "." + attempt.epochSecond();
  }

  /** Returns the state of the attempt's connection, or null if the server no longer has it. */
  static @Nullable String findState(MysqlSession observer, StatementAttempt attempt)
      throws SQLException {
    List<String> row =
        observer
            .queryRows(
                "SELECT IS_USED_LOCK(?), (SELECT state FROM information_schema.processlist WHERE id = ?)",
                getLockName(attempt),
                Long.toString(attempt.connectionId()))
            .getFirst();
    return row.getFirst().isEmpty() ? null : row.getLast();
  }

  private void abortWhenEnded(MysqlSession session, @Nullable MysqlSession firstObserver) {
    try {
      if (firstObserver == null || !observeUntilEnded(firstObserver)) {
        do {
          Thread.sleep(STARTUP_POLL_INTERVAL);
        } while (!observeUntilEnded(null) && !isServerReplaced.getAsBoolean());
      }
      // The response, which names the error, may still be on its way.
      Thread.sleep(POLL_INTERVAL);
      session.abort();
    } catch (InterruptedException _) {
      // The statement has returned.
    }
  }

  /** Returns false if the server does not answer or is replaced. */
  private boolean observeUntilEnded(@Nullable MysqlSession openSession)
      throws InterruptedException {
    try (MysqlSession observer = openSession != null ? openSession : new MysqlSession(connector)) {
      boolean wasWaiting = false;
      for (String state; (state = findState(observer, attempt)) != null; ) {
        if (isServerReplaced.getAsBoolean()) {
          return false;
        }
        Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
        boolean isStarting = limits.shortensLockWait() && elapsed.compareTo(STARTUP_DURATION) < 0;
        boolean isWaiting = isStarting && state.endsWith("metadata lock");
        boolean hasTimedOut = limits.timeout() != null && elapsed.compareTo(limits.timeout()) > 0;
        if (killReason == null && (hasTimedOut || (isWaiting && wasWaiting))) {
          killReason = hasTimedOut ? KillReason.TIMEOUT : KillReason.METADATA_LOCK;
        }
        if (killReason != null) {
          observer.execute("KILL CONNECTION " + attempt.connectionId());
        }
        wasWaiting = isWaiting;
        Thread.sleep(isStarting ? STARTUP_POLL_INTERVAL : POLL_INTERVAL);
      }
      return true;
    } catch (SQLException _) {
      return false;
    }
  }
}
