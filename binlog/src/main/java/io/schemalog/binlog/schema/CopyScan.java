package io.schemalog.binlog.schema;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.sql.ddl.LoggedSession.RowScan;
import java.sql.SQLException;
import java.util.List;

/** Looks for the effect of a copy in the first {@code maxRowCount} rows of a table. */
record CopyScan(String quotedTable, long maxRowCount, int timeoutMillis) {
  private static final int NETWORK_MARGIN_MILLIS = 15_000;
  private static final int LOCK_WAIT_TIMEOUT_ERROR = 1205;
  private static final int QUERY_INTERRUPTED_ERROR = 1317;

  /**
   * While the table is locked on {@code primary}, the first of {@code replicas} can show that no
   * row matches.
   */
  RowScan scanRows(
      MysqlSession primary,
      String condition,
      List<MysqlConnector> replicas,
      String replicaCondition)
      throws SQLException {
    try {
      primary.execute("SET lock_wait_timeout = " + (replicas.isEmpty() ? timeoutMillis / 1000 : 1));
      return queryRows(primary, condition);
    } catch (SQLException failure) {
      if (failure.getErrorCode() == LOCK_WAIT_TIMEOUT_ERROR && !replicas.isEmpty()) {
        RowScan scan =
            scanReplica(replicas.getFirst(), replicaCondition, primary.queryExecutedSet());
        return scan == RowScan.MAY_MATCH ? scanRows(primary, condition, List.of(), "") : scan;
      } else if (failure.getErrorCode() == QUERY_INTERRUPTED_ERROR
          || !primary.getConnection().isValid(NETWORK_MARGIN_MILLIS / 1000)) {
        throw failure;
      }
      // Any other error, such as a timeout or one of the condition, would recur.
      return RowScan.MAY_MATCH;
    }
  }

  /** After {@code executed}, the replica's names mean what those of the primary do. */
  private RowScan scanReplica(MysqlConnector replica, String condition, GtidSet executed) {
    try (MysqlSession session = new MysqlSession(replica)) {
      extendTimeout(session);
      return session
              .queryValue(
                  "SELECT WAIT_FOR_EXECUTED_GTID_SET(?, " + timeoutMillis / 1000 + ")",
                  executed.toString())
              .equals("0")
          ? queryRows(session, condition)
          : RowScan.MAY_MATCH;
    } catch (SQLException _) {
      return RowScan.MAY_MATCH;
    }
  }

  private RowScan queryRows(MysqlSession session, String condition) throws SQLException {
    extendTimeout(session);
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

  private void extendTimeout(MysqlSession session) throws SQLException {
    session.getConnection().setNetworkTimeout(Runnable::run, timeoutMillis + NETWORK_MARGIN_MILLIS);
  }
}
