package io.schemalog.acceptance.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/**
 * A session through a router and its twin on MySQL itself, in the unsharded database {@code twin}.
 * Each statement must have the same outcome in both.
 */
final class SessionPair implements AutoCloseable {
  private static final String[] OPTIONS = {
    "allowMultiQueries=true",
    "useServerPrepStmts=true",
    "emulateUnsupportedPstmts=false",
    "jdbcCompliantTruncation=false",
    "useLocalSessionState=true"
  };

  final Connection routed;
  final Connection direct;
  private final List<String> history = new ArrayList<>();

  SessionPair(RoutedFleet fleet, String target) throws SQLException {
    routed = fleet.connect(target, OPTIONS);
    // Not shard 0, where the two would compete for named locks.
    direct = connectDirectly(fleet, 1, "twin", OPTIONS);
  }

  /** Connects to the primary of {@code shard} as the account {@code shop}. */
  static Connection connectDirectly(
      RoutedFleet fleet, int shard, String database, String... options) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:mysql://127.0.0.1:%d/%s?allowPublicKeyRetrieval=true&%s"
            .formatted(
                fleet.shards.get(shard).getPrimary().getPort(),
                database,
                String.join("&", options)),
        "shop",
        RoutedFleet.PASSWORD);
  }

  /** Starts {@code fleet} with the objects of {@code statements}, and creates them in the twin. */
  static void startFleet(RoutedFleet fleet, String... statements) throws Exception {
    List<String> all = new ArrayList<>(List.of(statements));
    all.addAll(
        List.of(
            "GRANT ALL ON orders.* TO shop",
            "CREATE DATABASE twin",
            "GRANT ALL ON twin.* TO shop",
            "USE twin"));
    all.addAll(List.of(statements));
    fleet.start(all.toArray(String[]::new));
  }

  /** Runs each line of {@code script}, of which those that begin with {@code !} must fail. */
  void compareScript(String script) {
    for (String line : script.strip().split("\n", -1)) {
      boolean mustFail = line.startsWith("!");
      assertThat(compare(line.substring(mustFail ? 1 : 0)).contains("error "))
          .as(line + " fails")
          .isEqualTo(mustFail);
    }
  }

  /** Returns the outcome of the text statement {@code sql}. */
  String compare(String sql) {
    return compare(sql, executeText(routed, sql), executeText(direct, sql));
  }

  /** As {@link #compare}, but after a {@code refusal}, {@code remedy} must make both agree. */
  String compareAfterRefusal(String sql, String refusal, String remedy) {
    String actual = executeText(routed, sql);
    if (!actual.startsWith("error 1235") || !actual.contains(refusal)) {
      return compare(sql, actual, executeText(direct, sql));
    }
    compareScript(remedy);
    return compare(sql);
  }

  String comparePrepared(String sql, Object... arguments) {
    return compare(
        "prepared " + sql + " " + Arrays.toString(arguments),
        executePrepared(routed, sql, arguments),
        executePrepared(direct, sql, arguments));
  }

  private String compare(String sql, String actual, String expected) {
    history.add(sql);
    assertThat(actual)
        .as(() ->
            String.join("\n", history.subList(Math.max(0, history.size() - 30), history.size())))
        .isEqualTo(expected.replace("twin", "orders"));
    return actual;
  }

  static String executeText(Connection connection, String sql) {
    StringBuilder outcome = new StringBuilder();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      describeResults(statement, statement.execute(sql), outcome);
    } catch (SQLException e) {
      outcome.append("error ").append(e.getErrorCode()).append(describeOwnError(e));
    }
    return outcome.toString();
  }

  private static String executePrepared(Connection connection, String sql, Object... arguments) {
    StringBuilder outcome = new StringBuilder();
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < arguments.length; index++) {
        statement.setObject(index + 1, arguments[index]);
      }
      describeResults(statement, statement.execute(), outcome);
    } catch (SQLException e) {
      outcome.append("error ").append(e.getErrorCode()).append(describeOwnError(e));
    }
    return outcome.toString();
  }

  private static String describeOwnError(SQLException error) {
    int number = error.getErrorCode();
    return number == 0 || number == 1152 || number == 1235 || number > 9000
        ? " " + error.getMessage()
        : "";
  }

  private static void describeResults(
      Statement statement, boolean isFirstRows, StringBuilder outcome) throws SQLException {
    for (boolean isRows = isFirstRows;
        isRows || statement.getUpdateCount() >= 0;
        isRows = statement.getMoreResults()) {
      outcome.append(outcome.isEmpty() ? "" : "; ");
      if (isRows) {
        describeRows(statement.getResultSet(), outcome);
      } else {
        outcome.append("count ").append(statement.getUpdateCount());
      }
    }
  }

  private static void describeRows(ResultSet rows, StringBuilder outcome) throws SQLException {
    ResultSetMetaData metadata = rows.getMetaData();
    List<String> labels = new ArrayList<>();
    for (int column = 1; column <= metadata.getColumnCount(); column++) {
      labels.add(metadata.getColumnLabel(column));
    }
    outcome.append(labels);
    while (rows.next()) {
      List<String> values = new ArrayList<>();
      for (int column = 1; column <= labels.size(); column++) {
        values.add(
            rows.getObject(column) instanceof byte[] bytes
                ? HexFormat.of().formatHex(bytes)
                : String.valueOf(rows.getString(column)));
      }
      outcome.append(values);
    }
  }

  @Override
  public void close() throws SQLException {
    routed.close();
    direct.close();
  }
}
