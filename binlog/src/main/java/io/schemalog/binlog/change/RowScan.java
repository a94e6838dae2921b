package io.schemalog.binlog.change;

import static java.util.stream.Collectors.joining;

import io.schemalog.binlog.source.MysqlSession;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Looks for a row that satisfies one of several conditions, in one scan. */
final class RowScan {
  private static final int MAX_EXECUTION_TIME_ERROR = 3024;

  private RowScan() {}

  /**
   * Returns the index of a condition that a row satisfies, or -1.
   *
   * @param table the SQL of a table reference
   */
  static int findMatch(
      MysqlSession session, String table, List<String> conditions, Duration timeout)
      throws SQLException {
    if (conditions.isEmpty()) {
      return -1;
    }
    String match =
        IntStream.range(0, conditions.size())
            .mapToObj(index -> " WHEN %s THEN %d".formatted(conditions.get(index), index))
            .collect(joining("", "CASE", " END"));
    List<List<String>> rows =
        session.queryRows(
            "SELECT /*+ MAX_EXECUTION_TIME(%d) */ IFNULL(%s, 0) FROM %s WHERE (%s) LIMIT 1"
                .formatted(timeout.toMillis(), match, table, String.join(") OR (", conditions)));
    return rows.isEmpty() ? -1 : Integer.parseInt(rows.getFirst().getFirst());
  }

  static boolean isTimeout(SQLException failure) {
    return failure.getErrorCode() == MAX_EXECUTION_TIME_ERROR;
  }
}
