package io.schemalog.binlog.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.UnknownDefinitions;
import io.schemalog.catalog.value.CharacterSets;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.sql.ddl.LoggedSession;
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

  private static final int MIN_SCAN_TIMEOUT_MILLIS = 45_000;
  private static final int NETWORK_MARGIN_MILLIS = 15_000;
  private static final int QUERY_INTERRUPTED_ERROR = 1317;

  /** A later statement has removed the column, table or database. */
  private static final Set<Integer> INCONCLUSIVE_ERRORS = Set.of(1054, 1146, 1049);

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
  public boolean mayHaveRow(String table, String condition) {
    // Saving waits about as long for a replica to execute the statement.
    int timeoutMillis =
        Math.clamp(durationSeconds * 1000, MIN_SCAN_TIMEOUT_MILLIS, Integer.MAX_VALUE / 2);
    return server.query(session -> {
      waitForStatement(session, gtid);
      session
          .getConnection()
          .setNetworkTimeout(Runnable::run, timeoutMillis + NETWORK_MARGIN_MILLIS);
      try {
        return !session
            .queryRows(
                "SELECT /*+ MAX_EXECUTION_TIME(%d) */ 1 FROM %s WHERE %s LIMIT 1"
                    .formatted(timeoutMillis, quoteTable(database, table), condition))
            .isEmpty();
      } catch (SQLException failure) {
        if (failure.getErrorCode() == QUERY_INTERRUPTED_ERROR
            || !session.getConnection().isValid(NETWORK_MARGIN_MILLIS / 1000)) {
          throw failure;
        }
        // Any other error, such as the timeout, would recur.
        return true;
      }
    });
  }

  @Override
  public boolean isSameExpression(String first, String second, List<Column> columns) {
    // Unlike the real table, this one still has the columns that the statement met.
    String table =
        columns.stream()
            .map(column ->
                SqlText.quoteIdentifier(column.name())
                    + " "
                    + formatType(column.type())
                    + " PATH '$', ")
            .collect(
                joining(
                    "",
                    "JSON_TABLE('[]', '$[*]' COLUMNS (",
                    "`schemalog row` FOR ORDINALITY)) AS t"));
    return server.query(session -> {
      String resolved = TableInspector.explainExpression(session, first, table);
      // MySQL shows "?" for a character that utf8mb3 lacks.
      return !resolved.contains("?")
          && resolved.equals(TableInspector.explainExpression(session, second, table));
    });
  }

  private static String formatType(ColumnType type) {
    Collation collation = type.collation();
    return collation == null
        ? type.toSql()
        : "%s CHARACTER SET %s COLLATE %s"
            .formatted(type.toSql(), collation.charset(), collation.name());
  }

  @Override
  public boolean hasEngine(String name) {
    return gtid.isEmpty()
        || name.equals(UnknownDefinitions.ENGINE)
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

  static void waitForStatement(MysqlSession session, String gtid) throws SQLException {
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
