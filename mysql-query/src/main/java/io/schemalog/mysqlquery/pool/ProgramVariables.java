package io.schemalog.mysqlquery.pool;

import static java.util.stream.Collectors.joining;

import io.schemalog.mysql.wire.ClientLogin;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Creates the user variables that triggers and functions name on each new connection. A write that
 * reads a missing one creates it, which MySQL reports like an assignment, so each such write would
 * otherwise cost its connection. Owned by the event loop.
 */
final class ProgramVariables {
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_COUNT = 256;
  private static final Pattern VARIABLE = Pattern.compile("(?<!@)@[`'\"]?([\\w.$]{1,64})");

  private static final String QUERY =
      """
      SELECT CAST(ACTION_STATEMENT AS BINARY) AS body FROM information_schema.TRIGGERS
        WHERE TRIGGER_SCHEMA = DATABASE() AND ACTION_STATEMENT LIKE '%@%'
      UNION SELECT CAST(ROUTINE_DEFINITION AS BINARY) FROM information_schema.ROUTINES
        WHERE ROUTINE_SCHEMA = DATABASE() AND ROUTINE_DEFINITION LIKE '%@%'\
      """;

  private final Address address;
  private final String database;
  private final EventLoop loop;
  private final MysqlDialer dialer;
  private String assignments = "";
  private long nextRefreshNanos;

  ProgramVariables(Address address, String database, EventLoop loop, MysqlDialer dialer) {
    this.address = address;
    this.database = database;
    this.loop = loop;
    this.dialer = dialer;
    this.nextRefreshNanos = loop.nanoTime();
  }

  void sendCreation(MysqlChannel channel) {
    if (!assignments.isEmpty()) {
      channel.sendRequiredQuery("SET " + assignments);
    }
  }

  /** Reads the names with the cluster's own account. After a failure, the former ones stay. */
  void refresh() {
    if (loop.nanoTime() - nextRefreshNanos < 0) {
      return;
    }
    nextRefreshNanos = loop.nanoTime() + MIN_REFRESH_INTERVAL.toNanos();
    dialer.connect(
        address,
        null,
        access -> new ClientLogin.Options(access.user(), access.password(), database, 0, Map.of()),
        channel -> {
          channel.sendQuery(
              QUERY,
              reply -> {
                channel.quit();
                assignments = reply.findFailure() == null ? formatAssignments(reply) : assignments;
              });
          channel.flush();
        },
        _ -> {});
  }

  private static String formatAssignments(Reply bodies) {
    return bodies.decodeRows().stream()
        .flatMap(row -> VARIABLE.matcher(row.getOrDefault("body", "")).results())
        .map(match -> "@`" + match.group(1) + "` = NULL")
        .distinct()
        .limit(MAX_COUNT)
        .collect(joining(", "));
  }
}
