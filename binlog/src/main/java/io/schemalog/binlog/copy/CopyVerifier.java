package io.schemalog.binlog.copy;

import static java.util.stream.Collectors.joining;

import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.Column;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/**
 * Compares every row of a table with its {@link ShadowTable}, without a lock. A write changes both
 * in one transaction, so each query sees them at the same moment.
 */
public record CopyVerifier(ShadowTable shadow, MysqlConnector connector, CopyControl control) {
  private static final Duration CHUNK_DURATION = Duration.ofMillis(200);
  private static final int FIRST_CHUNK_ROW_COUNT = 256;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Returns the table's row count, or 1 if it is empty. MySQL's statistics can be far too low. */
  public long countRows() throws SQLException, InterruptedException {
    return Math.max(1, queryCount("SELECT COUNT(*) FROM " + shadow.formatSource()));
  }

  /**
   * Throws an {@link io.schemalog.catalog.SqlException} if the tables differ. {@code
   * estimatedCount} is for the progress.
   */
  public void verifyRows(long estimatedCount) throws SQLException, InterruptedException {
    MysqlSession session = shadow.session();
    List<String> key = shadow.plan().listSourceKey();
    String columns = String.join(", ", key);
    String table = shadow.formatSource() + " AS original FORCE INDEX (PRIMARY)";
    String lowerBound = "TRUE";
    long verifiedCount = 0;
    long chunkRowCount = FIRST_CHUNK_ROW_COUNT;
    for (int index = 0; ; index++) {
      control.waitToContinue(
          "verifying, %d%%".formatted(Math.min(99, 100 * verifiedCount / estimatedCount)));
      long startNanos = System.nanoTime();
      // The bounds stay in variables, so no value is converted to text.
      String prefix = "@bound" + index % 2 + "_";
      session.execute("SET " + prefix + "0 = NULL");
      session.execute(
          "SELECT %s FROM %s WHERE %s ORDER BY %1$s LIMIT %d, 1 INTO %s"
              .formatted(
                  columns,
                  table,
                  lowerBound,
                  chunkRowCount - 1,
                  IntStream.range(0, key.size())
                      .mapToObj(part -> prefix + part)
                      .collect(joining(", "))));
      boolean isLast = session.queryValue("SELECT " + prefix + "0 IS NULL").equals("1");
      requireEqualRows(
          table, lowerBound + (isLast ? "" : " AND " + formatBound(key, prefix, "<", "<=", 0)));
      if (isLast) {
        break;
      }
      lowerBound = formatBound(key, prefix, ">", ">", 0);
      verifiedCount += chunkRowCount;
      chunkRowCount =
          Math.clamp(
              chunkRowCount * CHUNK_DURATION.toNanos() / (System.nanoTime() - startNanos),
              1,
              2 * chunkRowCount);
    }
    requireEqualCounts();
  }

  private void requireEqualRows(String table, String range) throws SQLException {
    String sql =
        "SELECT IFNULL((SELECT %s FROM %s AS copied WHERE %s LIMIT 1), -1) FROM %s WHERE %s AND %s LIMIT 1"
            .formatted(
                shadow.plan().formatChangedOrdinal(),
                shadow.formatName(),
                shadow.plan().formatKeyMatch("original", "copied"),
                table,
                range,
                shadow.plan().formatMismatch(shadow.formatName(), ""));
    for (List<String> row : shadow.session().queryRows(sql)) {
      throw shadow.createFailure(
          !row.getFirst().equals("-1")
              ? describeChange(Integer.parseInt(row.getFirst()))
              : "a row would be lost, as by a duplicate in a unique key, a check or a missing partition");
    }
  }

  private String describeChange(int ordinal) {
    if (ordinal == 0) {
      return "a value would be rounded, cut off or otherwise changed";
    }
    Column column = shadow.plan().listComparedColumns().get(ordinal - 1).source();
    return column.generation() == null
        ? "a value would be rounded, cut off or otherwise changed in column " + column.name()
        : "the stored column %s would get other values than the sessions that wrote its rows computed; put their settings, such as time_zone, before the statement"
            .formatted(column.name());
  }

  /** Finds extra rows, and two rows whose keys have become equal. */
  private void requireEqualCounts() throws SQLException, InterruptedException {
    control.waitToContinue("verifying, 99%");
    if (queryCount(
            "SELECT (SELECT COUNT(*) FROM %s) - (SELECT COUNT(*) FROM %s)"
                .formatted(shadow.formatSource(), shadow.formatName()))
        != 0) {
      throw shadow.createFailure("the row counts differ, as by a duplicate in the new primary key");
    }
  }

  /** Runs {@code sql}, which can take minutes, for as long as the copy may continue. */
  private long queryCount(String sql) throws SQLException, InterruptedException {
    try (MysqlSession counter = new MysqlSession(connector)) {
      String id = counter.queryValue("SELECT CONNECTION_ID()");
      counter.getConnection().setNetworkTimeout(Runnable::run, 0);
      FutureTask<String> count = new FutureTask<>(() -> counter.queryValue(sql));
      Thread.startVirtualThread(count);
      try {
        return Long.parseLong(waitForResult(count));
      } finally {
        if (!count.isDone()) {
          try {
            shadow.session().execute("KILL CONNECTION " + id);
          } catch (SQLException _) {
            // The query has just ended, or its server is lost.
          }
          counter.abort();
        }
      }
    }
  }

  private String waitForResult(FutureTask<String> query) throws SQLException, InterruptedException {
    while (true) {
      try {
        return query.get(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        control.checkRunning();
      } catch (ExecutionException failure) {
        throw failure.getCause() instanceof SQLException cause ? cause : new SQLException(failure);
      }
    }
  }

  /** MySQL uses no index range for a comparison of two rows. */
  private static String formatBound(
      List<String> key, String prefix, String operator, String lastOperator, int part) {
    return part == key.size() - 1
        ? "%s %s %s%d".formatted(key.get(part), lastOperator, prefix, part)
        : "(%s %s %s%d OR (%1$s = %3$s%4$d AND %5$s))"
            .formatted(
                key.get(part),
                operator,
                prefix,
                part,
                formatBound(key, prefix, operator, lastOperator, part + 1));
  }
}
