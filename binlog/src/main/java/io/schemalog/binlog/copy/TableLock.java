package io.schemalog.binlog.copy;

import static java.util.stream.Collectors.joining;

import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.protocol.rpc.Deadline;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * {@code LOCK TABLES ... WRITE} with a timeout below MySQL's shortest, which is 1 s. A table's
 * queries wait both while its lock is requested and while it is held. Confined to one thread.
 */
public final class TableLock implements AutoCloseable {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(100);

  /** For a table whose transactions always overlap. */
  private static final Duration LONG_TIMEOUT = Duration.ofMillis(600);

  private static final int LONG_TIMEOUT_PERIOD = 4;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int LOCK_WAIT_TIMEOUT_ERROR = 1205;
  private static final int INTERRUPTED_ERROR = 1317;

  /** What runs under the lock. */
  public interface Action {
    void run() throws SQLException;
  }

  private final MysqlSession session;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread watchdog;
  private volatile boolean hasKilled;

  private TableLock(MysqlSession session, MysqlConnector connector, Duration timeout)
      throws SQLException {
    this.session = session;
    String id = session.queryValue("SELECT CONNECTION_ID()");
    MysqlSession observer = new MysqlSession(connector);
    watchdog = Thread.startVirtualThread(() -> killLongWaits(observer, id, timeout));
  }

  /**
   * Runs {@code action} while {@code session} has locked {@code tables}.
   *
   * @param failureCount the earlier attempts that have timed out
   * @throws SQLException with MySQL's error 1205 after a timeout
   */
  public static void runLocked(
      MysqlSession session,
      MysqlConnector connector,
      List<String> tables,
      int failureCount,
      Action action)
      throws SQLException {
    TableLock lock =
        new TableLock(
            session,
            connector,
            (failureCount + 1) % LONG_TIMEOUT_PERIOD == 0 ? LONG_TIMEOUT : SHORT_TIMEOUT);
    try (lock) {
      session.execute(tables.stream().collect(joining(" WRITE, ", "LOCK TABLES ", " WRITE")));
      action.run();
    } catch (SQLException failure) {
      throw lock.hasKilled && failure.getErrorCode() == INTERRUPTED_ERROR
          ? new SQLException("a metadata lock is held", "HY000", LOCK_WAIT_TIMEOUT_ERROR, failure)
          : failure;
    }
  }

  @Override
  public void close() throws SQLException {
    closed.countDown();
    try {
      session.execute("UNLOCK TABLES");
    } finally {
      try {
        // A late KILL must not hit a later statement.
        watchdog.join();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** The DDL under the lock can wait too, as for a backup. */
  private void killLongWaits(MysqlSession observer, String id, Duration timeout) {
    try (observer) {
      Deadline deadline = Deadline.after(timeout);
      while (!closed.await(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
        String state =
            observer.queryValue(
                "SELECT MAX(state) FROM information_schema.processlist WHERE id = ?", id);
        if (!state.matches("Waiting for .* lock")) {
          deadline = Deadline.after(timeout);
        } else if (deadline.hasPassed()) {
          hasKilled = true;
          observer.execute("KILL QUERY " + id);
        }
      }
    } catch (SQLException | InterruptedException _) {
      // The session's lock_wait_timeout still applies.
    }
  }
}
