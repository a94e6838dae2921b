package io.schemalog.binlog.schema;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.sql.ddl.LoggedSession.RowScan;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Looks for the effect of a copy in the first {@code maxRowCount} rows of a table. */
record CopyScan(String quotedTable, long maxRowCount, int timeoutMillis) {
  private static final int NETWORK_MARGIN_MILLIS = 15_000;
  private static final int LOCK_WAIT_TIMEOUT_ERROR = 1205;
  private static final int QUERY_INTERRUPTED_ERROR = 1317;

  /**
   * While the table is locked on {@code primary}, one of {@code replicas} can show that no row
   * matches. No wait is long, since any server may be the first to answer.
   */
  RowScan scanRows(
      MysqlSession primary,
      String condition,
      List<MysqlConnector> replicas,
      String replicaCondition)
      throws SQLException {
    Deadline deadline = Deadline.after(Duration.ofMillis(timeoutMillis));
    // After these transactions, a replica's names mean what those of the primary do.
    GtidSet executed = primary.queryExecutedSet();
    Deque<MysqlConnector> candidates = new ArrayDeque<>(replicas);
    do {
      RowScan scan =
          scanPrimary(primary, condition, candidates.isEmpty() ? timeoutMillis / 1000 : 1);
      if (scan != null) {
        return scan;
      } else if (candidates.isEmpty()) {
        break;
      }
      MysqlConnector replica = candidates.removeFirst();
      scan = scanReplica(replica, replicaCondition, executed);
      if (scan == null) {
        candidates.addLast(replica);
      } else if (scan != RowScan.MAY_MATCH) {
        return scan;
      }
    } while (!deadline.hasPassed() || candidates.isEmpty());
    return RowScan.MAY_MATCH;
  }

  /** Returns null if the table stays locked. */
  private @Nullable RowScan scanPrimary(
      MysqlSession primary, String condition, int lockTimeoutSeconds) throws SQLException {
    try {
      return queryRows(primary, condition, lockTimeoutSeconds);
    } catch (SQLException failure) {
      if (failure.getErrorCode() == QUERY_INTERRUPTED_ERROR
          || !primary.getConnection().isValid(NETWORK_MARGIN_MILLIS / 1000)) {
        throw failure;
      }
      // Any other error, such as a timeout or one of the condition, would recur.
      return failure.getErrorCode() == LOCK_WAIT_TIMEOUT_ERROR ? null : RowScan.MAY_MATCH;
    }
  }

  /** Returns null if the table stays locked, or {@code replica} lacks some of {@code executed}. */
  private @Nullable RowScan scanReplica(
      MysqlConnector replica, String condition, GtidSet executed) {
    try (MysqlSession session = new MysqlSession(replica)) {
      return session.queryExecutedSet().containsAll(executed)
          ? queryRows(session, condition, 1)
          : null;
    } catch (SQLException failure) {
      return failure.getErrorCode() == LOCK_WAIT_TIMEOUT_ERROR ? null : RowScan.MAY_MATCH;
    }
  }

  private RowScan queryRows(MysqlSession session, String condition, int lockTimeoutSeconds)
      throws SQLException {
    session.getConnection().setNetworkTimeout(Runnable::run, timeoutMillis + NETWORK_MARGIN_MILLIS);
    session.execute("SET lock_wait_timeout = " + lockTimeoutSeconds);
    List<String> row =
        session
            .queryRows(
                "SELECT /*+ MAX_EXECUTION_TIME(%d) */ MAX(is_match), COUNT(*) < %d FROM (SELECT %s AS is_match FROM %s LIMIT %2$d) AS scanned"
                    .formatted(timeoutMillis, maxRowCount, condition, quotedTable))
            .getFirst();
    if (row.getLast().equals("0")) {
      return RowScan.NOT_COPIED;
    }
    return row.getFirst().equals("1") ? RowScan.MAY_MATCH : RowScan.NO_MATCH;
  }
}
