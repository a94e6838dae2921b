package io.schemalog.binlog.snapshot;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.protocol.rpc.Deadline;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Opens InnoDB read views. */
final class ReadViews {
  private static final Duration RETRY_DURATION = Duration.ofSeconds(1);

  private ReadViews() {}

  static void openView(MysqlSession session) throws SQLException {
    session.execute("START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY");
  }

  /**
   * Opens a view without a lock, and returns its GTID set, or null if the server was never idle. A
   * transaction that the view includes, and the earlier set lacks, is later owned or executed.
   */
  static @Nullable GtidSet openBetweenTransactions(MysqlSession session) throws SQLException {
    Deadline deadline = Deadline.after(RETRY_DURATION);
    do {
      GtidSet executed = session.queryExecutedSet();
      openView(session);
      if (session.queryExecutedAndOwnedSet().equals(executed)) {
        return executed;
      }
    } while (!deadline.hasPassed());
    return null;
  }
}
