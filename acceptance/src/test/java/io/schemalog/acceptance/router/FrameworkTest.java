package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.router.RouterFixtures.assertFails;
import static io.schemalog.acceptance.router.RouterFixtures.connectWithMariaDb;
import static io.schemalog.acceptance.router.RouterFixtures.execute;
import static io.schemalog.acceptance.router.RouterFixtures.findKey;
import static io.schemalog.acceptance.router.RouterFixtures.findScript;
import static io.schemalog.acceptance.router.RouterFixtures.formatRows;
import static io.schemalog.acceptance.router.RouterFixtures.getOptionFile;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.cluster.ClusterDirectory;
import java.io.IOException;
import java.net.URISyntaxException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pools and ORMs with their default settings, and the session settings that they rely on. */
class FrameworkTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = TestCluster.start(2, 1);
    cluster.execute("orders", "CREATE TABLE note (id INT AUTO_INCREMENT PRIMARY KEY, body TEXT)");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "DJANGO, python3, django_models.py, django",
    "RAILS, ruby, rails_models.rb, rails",
    "DBD_MARIADB, perl, dbd_mariadb.pl, perl"
  })
  void connectsWritesAndReads(ExternalTool tool, String interpreter, String script, String expected)
      throws URISyntaxException {
    tool.require();
    assertThat(runScript(interpreter, script)).containsExactly(expected);
  }

  @Test
  @RequiresTool(ExternalTool.SEQUELIZE)
  void sequelizeChangesNoRowThroughAComputedKey() throws URISyntaxException {
    assertThat(runScript("node", "bulk_create.js"))
        .containsExactly("error 1235", "old1 old2", "a b c old1 old2 renamed");
  }

  @Test
  @RequiresTool(ExternalTool.ALEMBIC)
  void alembicMigratesAsTheManualDescribes() throws URISyntaxException {
    assertThat(runScript("python3", "migrate_alembic.py")).containsExactly("r8 9", "None 1");
  }

  @Test
  void jdbcDriversReportNoWrongGeneratedKey() throws SQLException {
    cluster.execute("orders", "CREATE TABLE ticket (id INT AUTO_INCREMENT PRIMARY KEY, n INT)");
    String bulkInsert = "INSERT INTO ticket (n) VALUES (1), (2), (3), (4)";
    try (Connection mysql = cluster.connect("orders");
        Connection mariaDb = connectWithMariaDb(cluster, "returnMultiValuesGeneratedIds=true")) {
      for (Connection connection : List.of(mysql, mariaDb)) {
        try (Statement insert = connection.createStatement()) {
          assertFails(SqlError.NOT_SUPPORTED, () -> insert.executeUpdate(bulkInsert));
          insert.executeUpdate(
              "INSERT INTO ticket (n) VALUES (5)", Statement.RETURN_GENERATED_KEYS);
          ResultSet keys = insert.getGeneratedKeys();
          assertThat(keys.next()).isTrue();
          assertThat(
                  cluster.queryRows("orders", "SELECT n FROM ticket WHERE id = " + keys.getLong(1)))
              .containsExactly("5");

          insert.execute("SET needs_generated_keys = OFF");
          insert.executeUpdate(bulkInsert, Statement.RETURN_GENERATED_KEYS);
          assertThat(formatRows(insert.getGeneratedKeys())).isEmpty();
          String firstKey = queryRows(connection, "SELECT LAST_INSERT_ID()").getFirst();
          assertThat(cluster.queryRows("orders", "SELECT n FROM ticket WHERE id = " + firstKey))
              .containsExactly("1");

          long explicitKey = findKey(cluster, 0, connection.equals(mysql) ? 500 : 1000);
          insert.execute("INSERT INTO ticket VALUES (" + explicitKey + ", 6)");
          assertThat(queryRows(connection, "SELECT LAST_INSERT_ID()")).containsExactly(firstKey);
        }
      }
    }
    assertThat(cluster.queryRows("orders", "SELECT COUNT(*) FROM ticket")).containsExactly("12");
  }

  @Test
  void hikariKeepsTheTransactionAfterACrossShardStatement() throws SQLException {
    cluster.execute("orders", "CREATE TABLE pooled (id INT PRIMARY KEY)");
    try (HikariDataSource pool = new HikariDataSource()) {
      pool.setJdbcUrl(cluster.getJdbcUrl(0, "orders"));
      pool.setUsername(ClusterDirectory.APPLICATION_USER);
      pool.setPassword(cluster.getPassword());
      pool.setAutoCommit(false);
      try (Connection connection = pool.getConnection()) {
        execute(connection, "INSERT INTO pooled VALUES (" + findKey(cluster, 0, 0) + ")");
        assertFails(
            SqlError.CROSS_SHARD_WRITE,
            () ->
                execute(connection, "INSERT INTO pooled VALUES (" + findKey(cluster, 1, 0) + ")"));
        connection.commit();
      }
    }
    assertThat(cluster.queryRows("orders", "SELECT COUNT(*) FROM pooled")).containsExactly("1");
  }

  @Test
  void sqlxSessionNeverReadsPipesAsOr() throws SQLException {
    String select = "SELECT '||' FROM note WHERE id = -1";
    try (Connection connection = cluster.connect("orders")) {
      assertThat(queryRows(connection, select + " || id = -2")).isEmpty();
      execute(
          connection,
          "SET sql_mode=(SELECT CONCAT(@@sql_mode, ',PIPES_AS_CONCAT,NO_ENGINE_SUBSTITUTION')),"
              + "time_zone='+00:00',NAMES utf8mb4 COLLATE utf8mb4_unicode_ci;");
      assertThat(queryRows(connection, select)).isEmpty();
      assertFails(SqlError.NOT_SUPPORTED, () -> queryRows(connection, select + " || id = -2"));
    }
  }

  @Test
  void noAutoValueOnZeroStoresZero() throws SQLException {
    cluster.execute("orders", "CREATE TABLE zero (id INT AUTO_INCREMENT PRIMARY KEY, n INT)");
    try (Connection connection = cluster.connect("orders")) {
      execute(
          connection,
          "INSERT INTO zero VALUES (0, 1)",
          "SET sql_mode = CONCAT(@@sql_mode, ',NO_AUTO_VALUE_ON_ZERO')",
          "INSERT INTO zero VALUES (0, 2)",
          "INSERT INTO zero VALUES (NULL, 3)",
          "INSERT INTO zero (n) VALUES (4)");
      // Twice, since a statement that needs no particular shard alternates between them.
      for (String key : List.of("0", "0", "DEFAULT", "DEFAULT")) {
        assertFails(
            SqlError.DUPLICATE_ENTRY,
            () -> execute(connection, "INSERT INTO zero VALUES (" + key + ", 5)"));
      }
      assertThat(queryRows(connection, "SELECT n FROM zero WHERE id = 0")).containsExactly("2");
      assertThat(queryRows(connection, "SELECT n FROM zero WHERE id > 0 ORDER BY n"))
          .containsExactly("1", "3", "4");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          '2001-01-01 01:00:00', '+00:00', '+02:30'     | 2001-01-01 03:30:00
          '2021-07-01 12:00:00', 'UTC', 'europe/paris'  | 2021-07-01 14:00:00
          '2021-03-28 02:30:00', 'Europe/Paris', 'UTC'  | 2021-03-28 01:00:00
          '1960-01-01 00:00:00', '+00:00', '+01:00'     | 1960-01-01 00:00:00
          '2001-01-01', '+00:00', '+14:01'              |
          '2001-01-01', 'UTC', 'Nowhere'                |
          'x', '+00:00', '+01:00'                       |
          """)
  void convertsTimeZones(String arguments, String expected) throws SQLException {
    try (Connection connection = cluster.connect("orders");
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT CONVERT_TZ(" + arguments + ")")) {
      assertThat(result.next()).isTrue();
      assertThat(result.getString(1)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT /*+ SET_VAR(sql_select_limit = 1) */ id FROM note",
        "select/*+ MAX_EXECUTION_TIME(1) */ 1",
        "INSERT /*+ SET_VAR(time_zone = '+02:00') */ INTO note (body) VALUES ('hinted')",
        "UPDATE /*+ SET_VAR(sql_safe_updates = 1) */ note SET body = '' WHERE id = -1",
        "/* first */ DELETE\n/*+ NO_INDEX(note) */ FROM note WHERE id = -1"
      })
  void optimizerHintIsRefusedUnlessMySqlTakesItForAComment(String sql) throws SQLException {
    assertFails(SqlError.NOT_SUPPORTED, () -> cluster.execute("orders", sql));
    cluster.execute("orders", "/*+ comment */ " + sql.replace("/*+", "/*") + " /*+ comment */");
  }

  private static List<String> runScript(String interpreter, String script)
      throws URISyntaxException {
    return CommandResult.run(List.of(interpreter, findScript(script), getOptionFile(cluster)))
        .requireSuccess()
        .lines()
        .toList();
  }
}
