package io.schemalog.mysqlquery.pool;

import static java.util.stream.Collectors.toSet;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.query.ConnectionSettings;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.protocol.query.QueryRequest.CommitLease;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Gives a connection a client's settings, and checks what the guard and the router rely on. */
final class SessionSetup {
  private static final String OWN_SETTINGS =
      """
      SET autocommit = 1, completion_type = 0, sql_quote_show_create = 1,
        session_track_gtids = OWN_GTID, session_track_schema = 0, session_track_state_change = 1,
        session_track_system_variables = '', session_track_transaction_info = OFF,
        wait_timeout = %d\
      """
          .formatted(CommitLease.MYSQL_IDLE_TIMEOUT.toSeconds());

  /** As binary strings, which {@code character_set_results} leaves alone. */
  private static final String FACTS_QUERY =
      """
      SELECT CAST(@@server_uuid AS BINARY) AS uuid, CAST(@@sql_mode AS BINARY) AS mode,
        CAST(@@character_set_client AS BINARY) AS client_set,
        CAST(@@character_set_results AS BINARY) AS result_set,
        CAST(@@collation_connection AS BINARY) AS collation_name,
        CAST(@@max_prepared_stmt_count AS BINARY) AS max_statements,
        CAST(@@max_connections AS BINARY) AS max_connections LIMIT 1\
      """;

  /**
   * What a connection has reported about itself.
   *
   * @param parsesSentinels whether the session's own {@code sql_mode} may accept a sentinel
   * @param pinSql makes the settings with which a table is pinned
   * @param restoreSql undoes them
   */
  record Facts(
      String serverUuid,
      boolean parsesSentinels,
      int maxStatementCount,
      int maxConnectionCount,
      String sqlMode,
      String pinSql,
      String restoreSql) {}

  private SessionSetup() {}

  /** Sends the settings of a new connection. The result is error 1064 if its sentinels can fail. */
  static Reply sendInitialSettings(MysqlChannel channel) {
    channel.sendRequiredQuery(OWN_SETTINGS);
    channel.sendRequiredQuery("SET @schemalog = @@sql_mode, sql_mode = " + Pin.SQL_MODE);
    channel.sendRequiredQuery("PREPARE schemalog_test FROM 'SELECT ? FROM DUAL WHERE 1 = NOT 1'");
    channel.sendRequiredQuery("SET sql_mode = '', @schemalog_argument = 1");
    // An argument of an unexpected type makes MySQL prepare the statement again, as DDL does.
    Reply selfTest = channel.sendQuery("EXECUTE schemalog_test USING @schemalog_argument", _ -> {});
    channel.sendRequiredQuery("DEALLOCATE PREPARE schemalog_test");
    channel.sendRequiredQuery(
        "SET sql_mode = @schemalog, @schemalog = NULL, @schemalog_argument = NULL");
    return selfTest;
  }

  /** Sends {@code assignments}, and calls {@code onFacts} unless {@code onFailure} was called. */
  static void applySettings(
      MysqlChannel channel,
      List<String> assignments,
      Set<String> syntaxModes,
      Consumer<Facts> onFacts,
      Consumer<Exception> onFailure) {
    Reply assignmentReply =
        channel.sendQuery(
            assignments.isEmpty() ? "DO 0" : "SET " + String.join(", ", assignments), _ -> {});
    channel.sendQuery(
        FACTS_QUERY,
        reply -> {
          Exception failure =
              assignmentReply.findFailure() != null
                  ? assignmentReply.findFailure()
                  : reply.findFailure();
          if (failure != null) {
            onFailure.accept(failure);
            return;
          }
          Map<String, String> row = reply.decodeRows().getFirst();
          Set<String> actualModes =
              Arrays.stream(row.getOrDefault("mode", "").split(",", -1))
                  .filter(ConnectionSettings.SYNTAX_MODES::contains)
                  .collect(toSet());
          if (actualModes.equals(syntaxModes)) {
            onFacts.accept(readFacts(row));
          } else {
            onFailure.accept(
                new SqlException(
                    SqlError.NOT_SUPPORTED,
                    "MySQL's sql_mode has %s, but the router has read the statement with %s; set sql_mode in the session"
                        .formatted(actualModes, syntaxModes)));
          }
        });
    channel.flush();
  }

  private static Facts readFacts(Map<String, String> row) {
    boolean isUtf8 =
        "utf8mb4".equals(row.get("client_set")) && "utf8mb4".equals(row.get("result_set"));
    String modeSql = "SET sql_mode = '" + row.get("mode") + "'";
    return new Facts(
        row.getOrDefault("uuid", ""),
        row.getOrDefault("mode", "").contains("HIGH_NOT_PRECEDENCE"),
        Integer.parseInt(row.getOrDefault("max_statements", "0")),
        Integer.parseInt(row.getOrDefault("max_connections", "0")),
        row.getOrDefault("mode", ""),
        "SET sql_mode = " + Pin.SQL_MODE + (isUtf8 ? "" : ", NAMES utf8mb4"),
        isUtf8
            ? modeSql
            : "%s, character_set_client = '%s', character_set_results = %s, collation_connection = '%s'"
                .formatted(
                    modeSql,
                    row.get("client_set"),
                    row.containsKey("result_set") ? "'" + row.get("result_set") + "'" : "NULL",
                    row.get("collation_name")));
  }
}
