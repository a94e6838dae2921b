package io.schemalog.binlog.source;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Ends a session whose owner is paused or cut off. MySQL's timeouts cannot, since the session may
 * wait for a slow consumer for much longer. The lease is a user-level lock of a second session,
 * which has a short timeout.
 */
public final class SessionLease {
  private static final int UNKNOWN_THREAD_ERROR = 1094;
  private static final int REPLY_TIMEOUT_SECONDS = 15;

  private SessionLease() {}

  /**
   * Makes {@code leased} expire when {@code holder} ends, as it does once it is idle for 10 s. A
   * watchdog session waits for that inside MySQL, so it needs no further packet.
   *
   * @return a blocking task that closes the watchdog, once {@code holder} is closed
   */
  public static Runnable acquireLease(
      MysqlSession leased, MysqlSession holder, MysqlConnector connector) throws SQLException {
    String id = leased.queryValue("SELECT CONNECTION_ID()");
    holder.execute("SET wait_timeout = 10");
    holder.execute("DO GET_LOCK('schemalog.lease." + id + "', 0)");
    leased.execute("DO GET_LOCK('schemalog.leased." + id + "', 0)");
    MysqlSession watchdog = new MysqlSession(connector);
    watchdog.getConnection().setNetworkTimeout(Runnable::run, 0);
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    Thread.ofVirtual()
        .name("mysql-lease-watchdog")
        .start(() -> {
          try {
            watchdog.execute(
                "KILL IF(GET_LOCK('schemalog.lease.%1$s', -1), %1$s, 0)".formatted(id));
          } catch (SQLException _) {
            // The leased session has ended, or else killExpiredSessions ends it.
          }
          ended.complete(true);
        });
    // To abort a running statement, the driver kills its session. MySQL can then send the reply to
    // the next client that gets the same file descriptor.
    return () -> {
      var _ = ended.completeOnTimeout(false, REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
      watchdog.abort();
    };
  }

  /** Ends the sessions on the server of {@code session} whose leases have expired. */
  public static void killExpiredSessions(MysqlSession session) throws SQLException {
    for (List<String> row :
        session.queryRows(
            "SELECT id FROM information_schema.processlist WHERE IS_USED_LOCK(CONCAT('schemalog.leased.', id)) = id AND IS_FREE_LOCK(CONCAT('schemalog.lease.', id))")) {
      try {
        session.execute("KILL " + row.getFirst());
      } catch (SQLException failure) {
        if (failure.getErrorCode() != UNKNOWN_THREAD_ERROR) {
          throw failure;
        }
      }
    }
  }
}
