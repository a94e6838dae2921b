package io.schemalog.binlog.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.catalog.value.CharacterSets;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.sql.ddl.LoggedSession;
import io.schemalog.sql.ddl.LoggedSession.DateScan;
import io.schemalog.sql.ddl.render.SqlText;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Answers the resolver's questions about one statement by querying MySQL.
 *
 * @param gtid the statement's GTID, or empty for a result of {@code SHOW CREATE TABLE}
 * @param timeZone null if the statement did not use its session's
 * @param durationSeconds how long the statement ran, in whole seconds
 */
record SessionServer(
    ServerFacts server,
    String database,
    String gtid,
    @Nullable String timeZone,
    long durationSeconds)
    implements LoggedSession.Server {
  private static final String UTC = "+00:00";

  /** Several times the rate at which MySQL's single thread copies the narrowest table. */
  private static final long MAX_COPIED_ROWS_PER_SECOND = 2_000_000;

  /** Below the timeout of the connection. */
  private static final int SCAN_TIMEOUT_MILLIS = 45_000;

  /** A later statement has removed the column, table or database; or the scan has timed out. */
  private static final Set<Integer> INCONCLUSIVE_ERRORS = Set.of(1054, 1146, 1049, 3024);

  @Override
  public LocalDateTime toUtc(LocalDateTime sessionTime) {
    return timeZone == null || timeZone.equals(UTC)
        ? sessionTime
        : convert(sessionTime, timeZone, UTC);
  }

  @Override
  public LocalDateTime toSessionTime(LocalDateTime utcTime) {
    return timeZone == null || timeZone.equals(UTC) ? utcTime : convert(utcTime, UTC, timeZone);
  }

  @Override
  public boolean isUtc() {
    String zone =
        "SYSTEM".equals(timeZone)
            ? server.query(session -> session.queryValue("SELECT @@system_time_zone"))
            : timeZone;
    return zone == null || zone.equals(UTC) || zone.equals("UTC");
  }

  @Override
  public boolean usesTimeZone() {
    return timeZone != null;
  }

  @Override
  public String storeText(String text, String charset) {
    return server.query(
        session -> session.queryValue("SELECT CONVERT(? USING " + charset + ")", text));
  }

  @Override
  public String decodeText(byte[] bytes, String charset) {
    String sql =
        "SELECT CONVERT(X'%s' USING %s)".formatted(HexFormat.of().formatHex(bytes), charset);
    return server.query(session -> session.queryValue(sql));
  }

  @Override
  public byte[] encodeText(String text, String charset) {
    if (CharacterSets.isUtf8Subset(charset)) {
      return text.getBytes(UTF_8);
    }
    String digits =
        server.query(
            session -> session.queryValue("SELECT HEX(CONVERT(? USING " + charset + "))", text));
    return HexFormat.of().parseHex(digits);
  }

  @Override
  public String normalizeDateTime(String text) {
    String normalized =
        server.query(session -> {
          session.execute("SET sql_mode = 'ALLOW_INVALID_DATES'");
          return session.queryValue("SELECT CAST(CAST(? AS DATETIME(6)) AS CHAR)", text);
        });
    return normalized.isEmpty() ? text : normalized;
  }

  @Override
  public DateScan scanDates(String table, List<String> columns, long insertedRowCount) {
    long maxRowCount = (durationSeconds + 1) * MAX_COPIED_ROWS_PER_SECOND + insertedRowCount;
    String sql =
        "SELECT /*+ MAX_EXECUTION_TIME(%d) */ MAX(is_zero), COUNT(*) < %d FROM (SELECT %s AS is_zero FROM %s LIMIT %2$d) AS scanned"
            .formatted(
                SCAN_TIMEOUT_MILLIS,
                maxRowCount,
                columns.stream()
                    .map(name -> SqlText.quoteIdentifier(name) + " = 0")
                    .collect(joining(" OR ")),
                quoteTable(database, table));
    List<List<String>> rows = queryAfterStatement(sql);
    if (!rows.isEmpty() && rows.getFirst().getLast().equals("0")) {
      return DateScan.NOT_COPIED;
    }
    return rows.isEmpty() || rows.getFirst().getFirst().equals("1")
        ? DateScan.MAY_HAVE_ZERO_DATE
        : DateScan.NO_ZERO_DATE;
  }

  @Override
  public boolean hasEngine(String name) {
    return gtid.isEmpty()
        || !server
            .queryRows(
                "SELECT 1 FROM information_schema.engines WHERE engine = ? AND support <> 'NO' AND NOT FIND_IN_SET(engine, REPLACE(@@disabled_storage_engines, ' ', ''))",
                name)
            .isEmpty();
  }

  @Override
  public String getDefaultEngine() {
    return server.query(session -> session.queryValue("SELECT @@GLOBAL.default_storage_engine"));
  }

  @Override
  public boolean isView(String name) {
    return !queryAfterStatement(
            "SELECT 1 FROM information_schema.tables WHERE table_schema = ? AND table_name = ? AND table_type = 'VIEW'",
            database,
            name)
        .isEmpty();
  }

  static String quoteTable(String database, String table) {
    return SqlText.quoteIdentifier(database) + "." + SqlText.quoteIdentifier(table);
  }

  /** Returns no rows after one of the {@link #INCONCLUSIVE_ERRORS}. */
  static List<List<String>> queryIfPresent(MysqlSession session, String sql, String... parameters)
      throws SQLException {
    try {
      return session.queryRows(sql, parameters);
    } catch (SQLException failure) {
      if (INCONCLUSIVE_ERRORS.contains(failure.getErrorCode())) {
        return List.of();
      }
      throw failure;
    }
  }

  private List<List<String>> queryAfterStatement(String sql, String... parameters) {
    return server.query(session -> {
      waitForStatement(session);
      return queryIfPresent(session, sql, parameters);
    });
  }

  private void waitForStatement(MysqlSession session) throws SQLException {
    if (!session.queryValue("SELECT WAIT_FOR_EXECUTED_GTID_SET(?, 2)", gtid).equals("0")) {
      throw new SQLException("the server has not executed transaction " + gtid);
    }
  }

  private LocalDateTime convert(LocalDateTime time, String from, String to) {
    String text =
        server.query(session ->
            session.queryValue(
                "SELECT CAST(CONVERT_TZ(?, ?, ?) AS CHAR)",
                time.toString().replace('T', ' '),
                from,
                to));
    if (text.isEmpty()) {
      throw new MalformedDataException("the server does not know time zone " + timeZone);
    }
    return LocalDateTime.parse(text.replace(' ', 'T'));
  }
}
