package io.schemalog.binlog.snapshot;

import static java.util.stream.Collectors.joining;

import io.schemalog.binlog.source.MysqlSession;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * Locks tables on a replica without stopping its replication. {@code LOCK TABLES} holds one table
 * while it waits for the next, so it can deadlock with the applier. MySQL then rolls back the
 * applier's transaction, and stops replication after {@code replica_transaction_retries}. So all
 * members take turns, and each first lets the replica execute what it has received: a transaction
 * meets one attempt at most.
 */
final class ReadLocks {
  private static final int LOCK_TIMEOUT_SECONDS = 2;

  /** MySQL's default. That many retries take longer than one attempt can. */
  private static final int MIN_RETRY_COUNT = 10;

  private ReadLocks() {}

  /** The end of {@code session} releases the locks, and lets the next member try. */
  static void lockTables(MysqlSession session, List<String> qualifiedTables) throws SQLException {
    session.execute(
        "SET lock_wait_timeout = "
            + LOCK_TIMEOUT_SECONDS
            + ", wait_timeout = 5, net_write_timeout = 5");
    if (session
        .queryValue("SELECT @@replica_transaction_retries < " + MIN_RETRY_COUNT)
        .equals("1")) {
      throw new SQLException("set replica_transaction_retries to at least " + MIN_RETRY_COUNT);
    }
    if (!session
        .queryValue("SELECT GET_LOCK('schemalog.snapshot', " + LOCK_TIMEOUT_SECONDS + ")")
        .equals("1")) {
      throw new SQLException("other snapshots are starting on it");
    }
    for (String received : queryReceivedSets(session)) {
      waitUntilExecuted(session, received);
    }
    session.execute(qualifiedTables.stream().collect(joining(" READ,", "LOCK TABLES ", " READ")));
  }

  /** Throws unless the server of {@code session} executes {@code gtidSet} within a second. */
  static void waitUntilExecuted(MysqlSession session, String gtidSet) throws SQLException {
    if (!session.queryValue("SELECT WAIT_FOR_EXECUTED_GTID_SET(?, 1)", gtidSet).equals("0")) {
      throw new SQLException("it lags behind");
    }
  }

  private static List<String> queryReceivedSets(MysqlSession session) throws SQLException {
    List<String> sets = new ArrayList<>();
    try (Statement statement = session.getConnection().createStatement()) {
      for (ResultSet channel = statement.executeQuery("SHOW REPLICA STATUS"); channel.next(); ) {
        sets.add(channel.getString("Retrieved_Gtid_Set"));
      }
    }
    return sets;
  }
}
