package io.schemalog.binlog.schema;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.sql.ddl.LoggedSession;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Answers the resolver's questions about one statement by querying MySQL.
 *
 * @param gtid the statement's GTID, or empty for a result of {@code SHOW CREATE TABLE}
 * @param timeZone null if the statement did not use its session's
 */
record SessionServer(ServerFacts server, String database, String gtid, @Nullable String timeZone)
    implements LoggedSession.Server {
  private static final String UTC = "+00:00";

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
  public String storeText(String text, String charset) {
    return server.query(
        session -> session.queryValue("SELECT CONVERT(? USING " + charset + ")", text));
  }

  @Override
  public Map<String, List<String>> listIndexes(String table) {
    return server.query(session -> {
      if (!session.queryValue("SELECT WAIT_FOR_EXECUTED_GTID_SET(?, 2)", gtid).equals("0")) {
        throw new SQLException("the server has not executed transaction " + gtid);
      }
      return session
          .queryRows(
              "SELECT index_name, column_name FROM information_schema.statistics WHERE table_schema = ? AND table_name = ? ORDER BY seq_in_index",
              database,
              table)
          .stream()
          .collect(groupingBy(List::getFirst, mapping(List::getLast, toList())));
    });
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
