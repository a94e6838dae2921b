package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.router.RouterFixtures.assertFails;
import static io.schemalog.acceptance.router.RouterFixtures.connectWithMariaDb;
import static io.schemalog.acceptance.router.RouterFixtures.execute;
import static io.schemalog.acceptance.router.RouterFixtures.findKey;
import static io.schemalog.acceptance.router.RouterFixtures.findScript;
import static io.schemalog.acceptance.router.RouterFixtures.formatRows;
import static io.schemalog.acceptance.router.RouterFixtures.getOptionFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.ReferenceMySql;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SqlError;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Cached prepared statements stay right across every kind of change, while shards differ. */
class PreparedStatementTest {
  /**
   * Statements for a database, and the rows they must return. $T stands for the table, and {@code
   * key} is the argument of a statement that has a placeholder.
   */
  private record Step(String database, String sql, long key, List<String> expectedRows) {
    Step(String database, String sql, List<String> expectedRows) {
      this(database, sql, 0, expectedRows);
    }
  }

  private static final BigInteger LARGE_INTEGER = new BigInteger("18446744073709551610");

  private static TestCluster cluster;
  private static List<Step> steps;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(2, 2);
    long changed = findKey(cluster, 0, 0);
    long unchanged = findKey(cluster, 1, 0);
    steps = new ArrayList<>();
    steps.add(
        new Step(
            "orders", "CREATE TABLE $T (id INT PRIMARY KEY, a INT, b INT UNSIGNED)", List.of()));
    for (long key : List.of(changed, unchanged)) {
      steps.add(
          new Step("orders", "INSERT INTO $T VALUES (" + key + ", 5, 4000000000)", List.of()));
    }
    String[][] changes = {
      {"ALTER TABLE $T ADD INDEX by_a (a)", "a=5 b=4000000000", "5"},
      {"ALTER TABLE $T ADD c INT DEFAULT 7 AFTER id", "c=7 a=5 b=4000000000", "5"},
      {"ALTER TABLE $T MODIFY b INT UNSIGNED AFTER id", "b=4000000000 c=7 a=5", "5"},
      {"ALTER TABLE $T DROP c", "b=4000000000 a=5", "5"},
      {"ALTER TABLE $T MODIFY a INT UNSIGNED", "b=4000000000 a=5", "5"},
      {"UPDATE $T SET a = 4000000001", "b=4000000000 a=4000000001", "4000000001"},
      {
        "ALTER TABLE $T RENAME COLUMN a TO b, RENAME COLUMN b TO a",
        "a=4000000000 b=4000000001",
        "4000000000"
      },
      {"ALTER TABLE $T MODIFY a DECIMAL(12,1)", "a=4000000000.0 b=4000000001", "4000000000.0"},
      {
        "ALTER TABLE $T MODIFY a VARCHAR(20), MODIFY b BIGINT",
        "a=4000000000.0 b=4000000001",
        "4000000000.0"
      },
      {
        "CREATE TABLE $T_new (id INT PRIMARY KEY, z CHAR(1) DEFAULT 'z', a TINYINT DEFAULT -1)",
        "a=4000000000.0 b=4000000001",
        "4000000000.0"
      },
      {
        "INSERT INTO $T_new (id) VALUES (" + changed + ")",
        "a=4000000000.0 b=4000000001",
        "4000000000.0"
      },
      {"RENAME TABLE $T TO $T_old, $T_new TO $T", "z=z a=-1", "-1"},
    };
    for (String[] change : changes) {
      steps.add(new Step("orders:0", change[0], List.of()));
      // The same text on both shards, so that one prepared statement meets both structures.
      steps.add(
          new Step(
              "orders",
              "SELECT * FROM $T WHERE id = ?",
              changed,
              List.of("id=" + changed + " " + change[1])));
      steps.add(
          new Step(
              "orders",
              "SELECT * FROM $T WHERE id = ?",
              unchanged,
              List.of("id=" + unchanged + " a=5 b=4000000000")));
      steps.add(
          new Step("orders", "SELECT a FROM $T WHERE id = " + changed, List.of("a=" + change[2])));
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void connectorJ() throws SQLException {
    try (Connection connection =
        cluster.connect("orders", "useServerPrepStmts=true", "cachePrepStmts=true")) {
      assertThat(runSteps(connection, "connector")).containsExactlyElementsOf(listExpectedRows());
    }
  }

  @Test
  void mariaDbConnectorJ() throws SQLException {
    try (Connection connection =
        connectWithMariaDb(cluster, "useServerPrepStmts=true", "cachePrepStmts=true")) {
      assertThat(runSteps(connection, "maria")).containsExactlyElementsOf(listExpectedRows());
    }
  }

  @Test
  @RequiresTool(ExternalTool.NODE_MYSQL2)
  void nodeMysql2() throws URISyntaxException {
    assertThat(runScript("node", "run_statements.js", "node"))
        .containsExactlyElementsOf(listExpectedRows());
  }

  @Test
  @RequiresTool(ExternalTool.PYMYSQL)
  void pyMySql() throws URISyntaxException {
    assertThat(runScript("python3", "run_statements.py", "python"))
        .containsExactlyElementsOf(listExpectedRows());
  }

  /** The library keeps a statement's first column names, so a reordered result must be refused. */
  @Test
  @RequiresTool(ExternalTool.MARIADB_CONNECTOR_C)
  void mariaDbConnectorC() throws URISyntaxException {
    assertThat(
            CommandResult.run(
                    List.of(
                        "python3",
                        findScript("reorder_columns.py"),
                        getOptionFile(cluster),
                        findKey(cluster, 0, 0) == 1 ? "0" : "1"))
                .requireSuccess()
                .lines())
        .containsExactly(
            "declared 3", "id a b", "error 40001", "declared 0", "id b a", "declared 3", "id b a");
  }

  /** The change races its notification; {@code ReplanningTest} withholds the notification. */
  @Test
  void aChangeThroughAnotherRouterIsVisibleAtOnce() throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE growing (id INT PRIMARY KEY, last INT)",
        "INSERT INTO growing VALUES (1, 0)");
    try (Connection changer = cluster.connect(1, "orders");
        Connection reader = cluster.connect(0, "orders", "useServerPrepStmts=true");
        PreparedStatement select = reader.prepareStatement("SELECT * FROM growing WHERE id = ?")) {
      select.setInt(1, 1);
      String tail = "last=0";
      for (int count = 1; count <= 20; count++) {
        execute(
            changer, "ALTER TABLE growing ADD c%d INT DEFAULT %d AFTER id".formatted(count, count));
        tail = "c%d=%d %s".formatted(count, count, tail);
        assertThat(formatRows(select.executeQuery())).containsExactly("id=1 " + tail);
      }
    }
  }

  @Test
  void connectorJBindsUnsignedIntegersAsOnMySql(@TempDir Path directory) throws Exception {
    try (ReferenceMySql reference = ReferenceMySql.start(directory)) {
      reference.connectToEmptyDatabase().close();
      try (Connection expected = reference.connect("orders", "useServerPrepStmts=true");
          Connection actual = cluster.connect("orders", "useServerPrepStmts=true")) {
        assertThat(runUnsignedStatements(actual, LARGE_INTEGER))
            .isEqualTo(runUnsignedStatements(expected, LARGE_INTEGER))
            .contains("u=" + LARGE_INTEGER + " s=-1");
      }
    }
  }

  /** In a server-side statement the driver sends the same bytes for -6 as for 2^64 - 6. */
  @Test
  void connectorJNeverWrapsANegativeLong() throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE balance (id INT PRIMARY KEY, u BIGINT UNSIGNED)",
        "INSERT INTO balance VALUES (1, " + LARGE_INTEGER + ")");
    String update = "UPDATE balance SET u = ? WHERE id = ?";
    try (Connection connection = cluster.connect("orders", "useServerPrepStmts=true");
        PreparedStatement write = connection.prepareStatement(update);
        PreparedStatement read =
            connection.prepareStatement("SELECT id FROM balance WHERE u = ? AND id = ?");
        Connection strict =
            cluster.connect(
                "orders", "useServerPrepStmts=true", "emulateUnsupportedPstmts=false")) {
      assertThat(executeWith(read, -6L, 1)).isEmpty();
      assertThat(executeWith(read, LARGE_INTEGER, 1)).containsExactly("id=1");
      assertThatThrownBy(() -> executeWith(write, -1L, 1)).hasMessageContaining("Out of range");
      assertFails(SqlError.UNSUPPORTED_PREPARED_STATEMENT, () -> strict.prepareStatement(update));
    }
  }

  @Test
  void connectorJArgumentWithAnAmbiguousSignIsRefused() throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE resigned (id INT PRIMARY KEY, u BIGINT, s BIGINT)",
        "INSERT INTO resigned VALUES (1, 0, 0)");
    try (Connection connection = cluster.connect("orders", "useServerPrepStmts=true");
        PreparedStatement select =
            connection.prepareStatement("SELECT id FROM resigned WHERE u >= ? AND s <= ?")) {
      execute(connection, "ALTER TABLE resigned MODIFY s BIGINT UNSIGNED");
      assertFails(SqlError.WRONG_ARGUMENTS, () -> executeWith(select, 0, LARGE_INTEGER));
      assertThat(executeWith(select, -1L, 1L)).containsExactly("id=1");
      select.setBigDecimal(1, BigDecimal.valueOf(-1));
      select.setBigDecimal(2, new BigDecimal(LARGE_INTEGER));
      assertThat(formatRows(select.executeQuery())).containsExactly("id=1");
    }
  }

  @Test
  void aStatementKeepsTheDatabaseOfItsPrepare() throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE counted (id INT PRIMARY KEY)",
        "INSERT INTO counted VALUES (" + findKey(cluster, 0, 0) + ")",
        "INSERT INTO counted VALUES (" + findKey(cluster, 1, 0) + ")");
    try (Connection connection = cluster.connect("orders", "useServerPrepStmts=true");
        PreparedStatement count = connection.prepareStatement("SELECT COUNT(*) AS n FROM counted");
        PreparedStatement database = connection.prepareStatement("SELECT DATABASE() AS d");
        PreparedStatement alter = connection.prepareStatement("ALTER TABLE counted ADD a INT")) {
      execute(connection, "USE orders:0");
      assertThat(formatRows(count.executeQuery())).containsExactly("n=2");
      assertThat(formatRows(database.executeQuery())).containsExactly("d=orders");
      assertThat(TestCluster.queryRows(connection, "SELECT COUNT(*) FROM counted"))
          .containsExactly("1");
      alter.execute();
    }
    assertThat(cluster.queryRows("orders:1", "SELECT COUNT(a) FROM counted")).containsExactly("0");
  }

  @Test
  @RequiresTool(ExternalTool.PHP)
  void phpNeverMislabelsAColumn() throws URISyntaxException {
    assertThat(
            CommandResult.run(
                    List.of("php", findScript("reorder_columns.php"), getOptionFile(cluster)))
                .requireSuccess()
                .lines())
        .containsExactly(
            "{\"id\":1,\"sender\":\"from\",\"receiver\":\"to\"}",
            "error 9001",
            "{\"id\":1,\"receiver\":\"to\",\"sender\":\"from\"}",
            "bound to from",
            "bound 3");
  }

  @Test
  void aColumnThatIsYetToBeRenamedBackIsRetryable() throws SQLException {
    String rename = "ALTER TABLE restored RENAME COLUMN a TO b";
    cluster.execute("orders", "CREATE TABLE restored (id INT PRIMARY KEY, a INT)");
    cluster.execute("orders:1", rename);
    assertFails(
        SqlError.UNKNOWN_COLUMN, () -> cluster.queryRows("orders:1", "SELECT a FROM restored"));
    cluster.execute("orders:0", rename, "ALTER TABLE restored RENAME COLUMN b TO a");
    assertFails(
        SqlError.SCHEMA_MISMATCH, () -> cluster.queryRows("orders:1", "SELECT a FROM restored"));
    assertFails(
        SqlError.UNKNOWN_COLUMN, () -> cluster.queryRows("orders:0", "SELECT b FROM restored"));
  }

  private static List<String> runUnsignedStatements(Connection connection, Number argument)
      throws SQLException {
    execute(
        connection,
        "DROP TABLE IF EXISTS wide",
        "CREATE TABLE wide (id INT, u BIGINT UNSIGNED, s BIGINT, PRIMARY KEY (id, s))");
    List<String> results = new ArrayList<>();
    for (String sql :
        List.of(
            "INSERT INTO wide VALUES (1, ?, -1), (1, 7, -2), (1, ?, -3)",
            "INSERT INTO wide (s, id, u) VALUES (-2, 1, ?) ON DUPLICATE KEY UPDATE u = ?",
            "SELECT u, s FROM wide WHERE id = 1 AND u = ? AND ? >= u ORDER BY s",
            "UPDATE wide SET u = u - ? WHERE id = 1 AND s = -2 AND u IN (5, ?)",
            "UPDATE wide SET u = ? WHERE id = 1 AND s = -3 AND u <= ?",
            "SELECT u, s FROM wide WHERE u BETWEEN 0 AND ? AND NOT u > ? ORDER BY s")) {
      try (PreparedStatement statement = connection.prepareStatement(sql)) {
        results.addAll(executeWith(statement, argument, argument));
      }
    }
    return results;
  }

  private static List<String> executeWith(PreparedStatement statement, Object first, Object second)
      throws SQLException {
    statement.setObject(1, first);
    statement.setObject(2, second);
    return statement.execute()
        ? formatRows(statement.getResultSet())
        : List.of("affected " + statement.getUpdateCount());
  }

  private static List<String> listExpectedRows() {
    return steps.stream().flatMap(step -> step.expectedRows().stream()).toList();
  }

  private static List<String> runSteps(Connection connection, String table) throws SQLException {
    List<String> rows = new ArrayList<>();
    for (Step step : steps) {
      execute(connection, "USE " + step.database());
      try (PreparedStatement statement =
          connection.prepareStatement(step.sql().replace("$T", table))) {
        if (step.sql().contains("?")) {
          statement.setLong(1, step.key());
        }
        if (statement.execute()) {
          rows.addAll(formatRows(statement.getResultSet()));
        }
      }
    }
    return rows;
  }

  private static List<String> runScript(String interpreter, String script, String table)
      throws URISyntaxException {

    List<String> command =
        new ArrayList<>(List.of(interpreter, findScript(script), getOptionFile(cluster)));
    steps.forEach(step ->
        command.addAll(
            List.of(step.database(), step.sql().replace("$T", table), Long.toString(step.key()))));
    return CommandResult.run(command).requireSuccess().lines().toList();
  }
}
