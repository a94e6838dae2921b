package io.schemalog.mysqlquery.pool;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.schemalog.mysql.wire.ClientLogin;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The user variables that triggers and functions name. A write that reads a missing one creates it,
 * which MySQL reports like an assignment, so each new connection gets them. MySQL reports no
 * assignment by {@code INTO} or {@code :=}, so if a program has one, they are reset after each
 * statement that may have run it. Owned by the event loop.
 */
final class ProgramVariables {
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_COUNT = 256;
  private static final Pattern VARIABLE = Pattern.compile("(?<!@)@[`'\"]?([\\w.$]{1,64})");

  private static final Pattern UNREPORTED_CHANGE =
      Pattern.compile("(?is)@[^\\s,;]+\\s*:=|\\bINTO\\b[^;(]*@|\\bGET_LOCK\\b");

  private static final String QUERY =
      """
      SELECT CAST(ACTION_STATEMENT AS BINARY) AS body FROM information_schema.TRIGGERS
        WHERE TRIGGER_SCHEMA = DATABASE() AND ACTION_STATEMENT REGEXP '(?i)@|GET_LOCK'
      UNION SELECT CAST(ROUTINE_DEFINITION AS BINARY) FROM information_schema.ROUTINES
        WHERE ROUTINE_SCHEMA = DATABASE() AND ROUTINE_DEFINITION REGEXP '(?i)@|GET_LOCK'
          AND (ROUTINE_TYPE = 'FUNCTION' OR EXISTS (SELECT 1 FROM information_schema.TRIGGERS
            WHERE TRIGGER_SCHEMA = DATABASE() AND ACTION_STATEMENT REGEXP '(?i)CALL'))\
      """;

  private final Address address;
  private final String database;
  private final EventLoop loop;
  private final MysqlDialer dialer;
  private final Set<String> bodies = new LinkedHashSet<>();
  private int additionCount;
  private String assignments = "";
  private boolean hasUnreportedChanges;
  private long nextRefreshNanos;
  private final Runnable onChange;

  /** {@code onChange} is called when other variables need resetting. */
  ProgramVariables(
      Address address, String database, EventLoop loop, MysqlDialer dialer, Runnable onChange) {
    this.onChange = onChange;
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

  boolean hasUnreportedChanges() {
    return hasUnreportedChanges;
  }

  /** Removes what a program may have left without a report, if there is such a program. */
  void sendReset(MysqlChannel channel) {
    if (hasUnreportedChanges) {
      sendCreation(channel);
      channel.sendRequiredQuery("DO RELEASE_ALL_LOCKS()");
    }
  }

  /**
   * Reads the names with the cluster's own account, unless they are recent. After a failure, the
   * former ones stay.
   */
  void refresh() {
    if (loop.nanoTime() - nextRefreshNanos < 0) {
      return;
    }
    nextRefreshNanos = loop.nanoTime() + MIN_REFRESH_INTERVAL.toNanos();
    int formerAdditionCount = additionCount;
    dialer.connect(
        address,
        null,
        access -> new ClientLogin.Options(access.user(), access.password(), database, 0, Map.of()),
        channel -> {
          channel.sendQuery(
              QUERY,
              reply -> {
                channel.quit();
                if (reply.findFailure() == null) {
                  // The result may be older than a trigger that was added meanwhile.
                  if (additionCount == formerAdditionCount) {
                    bodies.clear();
                  }
                  readBodies(reply);
                }
              });
          channel.flush();
        },
        _ -> {});
  }

  /** Returns a query for the triggers of {@code table}, whose reply is for {@link #addTriggers}. */
  String formatTriggerQuery(String table) {
    return """
    SELECT CAST(ACTION_STATEMENT AS BINARY) AS body FROM information_schema.TRIGGERS
      WHERE EVENT_OBJECT_SCHEMA = _utf8mb3 X'%s' AND EVENT_OBJECT_TABLE = _utf8mb3 X'%s'
        AND ACTION_STATEMENT REGEXP '(?i)@|GET_LOCK'\
    """
        .formatted(
            HexFormat.of().formatHex(database.getBytes(UTF_8)),
            HexFormat.of().formatHex(table.getBytes(UTF_8)));
  }

  void addTriggers(Reply reply) {
    if (reply.findFailure() == null && !reply.decodeRows().isEmpty()) {
      additionCount++;
      readBodies(reply);
    }
  }

  private void readBodies(Reply reply) {
    reply.decodeRows().forEach(row -> bodies.add(row.getOrDefault("body", "")));
    String formerAssignments = hasUnreportedChanges ? assignments : null;
    assignments = formatAssignments(bodies);
    hasUnreportedChanges = bodies.stream().anyMatch(UNREPORTED_CHANGE.asPredicate());
    if (hasUnreportedChanges && !assignments.equals(formerAssignments)) {
      onChange.run();
    }
  }

  private static String formatAssignments(Set<String> bodies) {
    return bodies.stream()
        .flatMap(body -> VARIABLE.matcher(body).results())
        .map(match -> "@`" + match.group(1) + "` = NULL")
        .distinct()
        .limit(MAX_COUNT)
        .collect(joining(", "));
  }
}
