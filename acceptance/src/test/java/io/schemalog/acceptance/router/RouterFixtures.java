package io.schemalog.acceptance.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.ShardKeys;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.cluster.ClusterDirectory;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Calls that the router's acceptance tests share. */
final class RouterFixtures {
  private RouterFixtures() {}

  /** Returns the {@code ordinal}th positive integer key, from 0, that lives on {@code shard}. */
  static long findKey(TestCluster cluster, int shard, int ordinal) {
    int shardCount = cluster.getDirectory().config().shardCount();
    return ShardKeys.findKeys(shardCount, shard, ordinal + 1)[ordinal];
  }

  static void execute(Connection connection, String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  static void assertFails(SqlError expected, ThrowingCallable action) {
    SQLException error = catchThrowableOfType(SQLException.class, action);
    assertThat((Throwable) error).as("expected " + expected).isNotNull();
    assertThat(error.getErrorCode()).as(error.getMessage()).isEqualTo(expected.number());
    assertThat(error.getSQLState()).isEqualTo(expected.sqlState());
  }

  /** Returns each row as name=value pairs, and closes {@code results}. */
  static List<String> formatRows(ResultSet results) throws SQLException {
    try (results) {
      List<String> rows = new ArrayList<>();
      while (results.next()) {
        List<String> pairs = new ArrayList<>();
        for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
          pairs.add(results.getMetaData().getColumnLabel(column) + "=" + results.getObject(column));
        }
        rows.add(String.join(" ", pairs));
      }
      return rows;
    }
  }

  static String findScript(String name) throws URISyntaxException {
    return Path.of(RouterFixtures.class.getResource(name).toURI()).toString();
  }

  static String getOptionFile(TestCluster cluster) {
    return cluster.getDirectory().path().resolve("client.cnf").toString();
  }

  static CommandResult runMysqlClient(TestCluster cluster, String... arguments) {
    ExternalTool.MYSQL_CLIENT.require();
    List<String> command =
        new ArrayList<>(
            List.of(
                "mysql",
                "--defaults-file=" + getOptionFile(cluster),
                "--batch",
                "--skip-column-names"));
    command.addAll(List.of(arguments));
    return CommandResult.run(command);
  }

  static Connection connectWithMariaDb(TestCluster cluster, String... options) throws SQLException {
    String url = cluster.getJdbcUrl(0, "orders", options).replace("jdbc:mysql:", "jdbc:mariadb:");
    return DriverManager.getConnection(
        url, ClusterDirectory.APPLICATION_USER, cluster.getPassword());
  }
}
