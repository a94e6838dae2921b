package io.schemalog.binlog.snapshot;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;

import io.schemalog.binlog.follow.MemoryTruncations;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import java.sql.SQLException;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Detects the MEMORY tables that a replica's restart has emptied, without causing one of the {@link
 * MemoryTruncations}.
 *
 * @param source connects to the server that {@code replica} replicates from
 */
record MemoryTableCheck(MysqlConnector replica, MysqlConnector source, String database) {
  /** Throws if one of {@code tables} may lack rows that the source has. */
  void checkTables(Set<String> tables) throws SQLException {
    try (MysqlSession session = new MysqlSession(replica)) {
      Set<String> older = selectOlderThanStart(session, tables);
      if (older.isEmpty()) {
        return;
      }
      checkUsed(session, older);
      session.execute("SET information_schema_stats_expiry = 0");
      try (MysqlSession sourceSession = new MysqlSession(source)) {
        sourceSession.execute("SET lock_wait_timeout = 2");
        for (String table : older) {
          compareRowCounts(session, sourceSession, table);
        }
      }
    }
  }

  /** Returns the MEMORY tables among {@code tables} that were created before the server's start. */
  private Set<String> selectOlderThanStart(MysqlSession session, Set<String> tables)
      throws SQLException {
    Set<String> selected = new TreeSet<>();
    session
        .queryRows(
            "SELECT table_name FROM information_schema.tables WHERE table_schema = ? AND engine = 'MEMORY' AND UNIX_TIMESTAMP(create_time) <= "
                + session.queryStartSecond(),
            database)
        .forEach(row -> selected.add(row.getFirst()));
    selected.retainAll(tables);
    return selected;
  }

  /**
   * Throws if the replica has yet to log a truncation, since reading statistics would prevent it.
   */
  private void checkUsed(MysqlSession session, Set<String> tables) throws SQLException {
    NavigableSet<String> unused = new TreeSet<>(tables);
    session
        .queryRows("SHOW OPEN TABLES FROM " + quoteIdentifier(database))
        .forEach(row -> unused.remove(row.get(1)));
    if (!unused.isEmpty()) {
      MemoryTruncations.retainUntruncatedTables(replica, database, unused);
    }
    if (!unused.isEmpty()) {
      throw createEmptiedError(unused.first());
    }
  }

  /** The statistics of a MEMORY table are exact, and reading them logs nothing. */
  private void compareRowCounts(MysqlSession session, MysqlSession sourceSession, String table)
      throws SQLException {
    String countSql =
        "SELECT COUNT(*) FROM " + quoteIdentifier(database) + "." + quoteIdentifier(table);
    long earlierCount = Long.parseLong(sourceSession.queryValue(countSql));
    ReadLocks.waitUntilExecuted(session, sourceSession.queryExecutedSet().toString());
    long rowCount =
        Long.parseLong(
            session.queryValue(
                "SELECT IFNULL(MAX(table_rows), 0) FROM information_schema.tables WHERE table_schema = ? AND table_name = ?",
                database,
                table));
    if (rowCount < Math.min(earlierCount, Long.parseLong(sourceSession.queryValue(countSql)))) {
      throw createEmptiedError(table);
    }
  }

  private static SQLException createEmptiedError(String table) {
    return new SQLException("its restart may have emptied the MEMORY table `" + table + "`");
  }
}
