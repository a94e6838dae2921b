package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.router.RouterFixtures.assertFails;
import static io.schemalog.acceptance.router.RouterFixtures.execute;
import static io.schemalog.acceptance.router.RouterFixtures.findKey;
import static io.schemalog.acceptance.router.RouterFixtures.formatRows;
import static io.schemalog.acceptance.router.RouterFixtures.runMysqlClient;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.cluster.ClusterDirectory;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Targets, variables, transactions and the errors of mixed shards, all over TLS. */
class SessionTest {
  private static TestCluster cluster;
  private static long firstKey;
  private static long secondKey;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = TestCluster.start(2, 1, "tls=always", "datagrams=never");
    firstKey = findKey(cluster, 0, 0);
    secondKey = findKey(cluster, 1, 0);
    createAccounts("account");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void aConnectionWithoutTlsIsRefused() {
    assertFails(
        SqlError.SECURE_TRANSPORT_REQUIRED, () -> cluster.connect("orders", "sslMode=DISABLED"));
  }

  @Test
  void theMysqlClientVerifiesTheClusterCertificate() {
    assertThat(
            runMysqlClient(
                    cluster,
                    "--ssl-mode=VERIFY_CA",
                    "--ssl-ca="
                        + ClusterDirectory.getAuthorityCertificateFile(
                            cluster.getDirectory().path()),
                    "--execute",
                    "SELECT 1 + 1")
                .requireSuccess())
        .isEqualTo("2\n");
  }

  @Test
  void theMysqlClientRunsAScriptWithCommentLines() {
    String script = "-- header\n# note\n/* block */;\n/*!99999 SET future = 1 */;\nSELECT 7;";
    assertThat(runMysqlClient(cluster, "--comments", "--execute", script).requireSuccess())
        .isEqualTo("7\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          orders         | SELECT $$                                       | SYNTAX_ERROR
          orders         | (SELECT id FROM account)                        | NOT_SUPPORTED
          orders         | SELECT 2 * 3                                    | NOT_SUPPORTED
          orders         | SELECT @@no_such_variable                       | UNKNOWN_SYSTEM_VARIABLE
          orders         | SET sql_mode = ''                               | WRONG_VALUE_FOR_VARIABLE
          orders         | SET time_zone = '+02:00'                        | WRONG_VALUE_FOR_VARIABLE
          orders         | SET NAMES sjis                                  | UNKNOWN_CHARACTER_SET
          orders         | SET GLOBAL autocommit = 0                       | PRIVILEGE_REQUIRED
          orders         | SET TRANSACTION ISOLATION LEVEL SERIALIZABLE    | WRONG_VALUE_FOR_VARIABLE
          orders         | SAVEPOINT first                                 | NOT_SUPPORTED
          orders         | SHOW COLUMNS FROM absent                        | NO_SUCH_TABLE
          orders         | SELECT * FROM absent                            | NO_SUCH_TABLE
          orders:1       | SELECT * FROM absent                            | NO_SUCH_TABLE
          orders@replica | SELECT absent FROM account                      | UNKNOWN_COLUMN
          orders         | INSERT INTO account VALUES (1)                  | WRONG_VALUE_COUNT
          orders         | SELECT * FROM other.account                     | UNKNOWN_DATABASE
          orders         | UPDATE account SET balance = 0                  | CROSS_SHARD_WRITE
          orders@replica | DELETE FROM account WHERE id = 1                | READ_ONLY
          orders@replica | DROP TABLE account                              | READ_ONLY
          """)
  void whatCannotBeHonouredIsRefusedByName(String database, String sql, SqlError expected) {
    assertFails(expected, () -> cluster.execute(database, sql));
  }

  @Test
  void cancellingAStatementReportsAnUnknownOutcome() {
    assertFails(SqlError.OUTCOME_UNKNOWN, () -> cluster.execute("orders", "KILL QUERY 0"));
  }

  @Test
  void aBatchRewrittenAsMultipleStatementsIsRefusedByName() throws SQLException {
    try (Connection connection = cluster.connect("orders", "rewriteBatchedStatements=true");
        Statement statement = connection.createStatement()) {
      for (int count = 0; count < 5; count++) {
        statement.addBatch("DELETE FROM account WHERE id = " + firstKey);
      }
      assertFails(SqlError.NOT_SUPPORTED, statement::executeBatch);
      assertThat(queryRows(connection, "SELECT id FROM account")).hasSize(2);
    }
  }

  @Test
  void aShardTargetSeesOnlyItsRows() throws SQLException {
    assertThat(cluster.queryRows("orders:1", "SELECT id FROM account"))
        .containsExactly("" + secondKey);
  }

  @Test
  void maxRowsLimitsAResult() throws SQLException {
    try (Connection connection = cluster.connect("orders");
        Statement statement = connection.createStatement()) {
      statement.setMaxRows(1);
      assertThat(formatRows(statement.executeQuery("SELECT id FROM account"))).hasSize(1);
    }
  }

  @Test
  void aLimitOverridesSqlSelectLimit() throws SQLException {
    try (Connection connection = cluster.connect("orders")) {
      execute(connection, "SET sql_select_limit = 1");
      assertThat(queryRows(connection, "SELECT id FROM account")).hasSize(1);
      assertThat(queryRows(connection, "SELECT id FROM account LIMIT 2")).hasSize(2);
    }
  }

  @Test
  void rowsBeyondSqlSelectLimitAreNotRead() throws SQLException {
    try (Connection connection = cluster.connect("orders")) {
      execute(
          connection,
          "CREATE TABLE reading (sensor INT, id BIGINT, PRIMARY KEY (sensor, id))",
          "INSERT INTO reading VALUES (1, 1), (1, 9223372036854775807)",
          "SET sql_select_limit = 1");
      // The second row's sum is out of range.
      for (String suffix : new String[] {"", " WHERE sensor = 1", " WHERE sensor = 1 FOR UPDATE"}) {
        assertThat(queryRows(connection, "SELECT id + 1 FROM reading" + suffix))
            .containsExactly("2");
      }
      execute(connection, "DROP TABLE reading");
    }
  }

  @Test
  void rowCountDescribesThePreviousStatement() throws SQLException {
    String update = "UPDATE account SET balance = 100 WHERE id = " + firstKey;
    try (Connection connection = cluster.connect("orders")) {
      execute(connection, update);
      assertThat(queryRows(connection, "SELECT ROW_COUNT()")).containsExactly("1");
      assertThat(queryRows(connection, "SELECT ROW_COUNT()")).containsExactly("-1");
      execute(connection, update, "COMMIT");
      assertThat(queryRows(connection, "SELECT ROW_COUNT()")).containsExactly("0");
      assertFails(SqlError.SYNTAX_ERROR, () -> execute(connection, update, "UPDATE account SET"));
      assertThat(queryRows(connection, "SELECT ROW_COUNT()")).containsExactly("-1");
    }
  }

  @Test
  void commitResetsTheAccessModeOfTheNextTransaction() throws SQLException {
    createAccounts("deposit");
    cluster.execute(
        "orders",
        "SET TRANSACTION READ ONLY",
        "COMMIT",
        "DELETE FROM deposit WHERE id = " + firstKey);
    assertThat(cluster.queryRows("orders:0", "SELECT id FROM deposit")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER TABLE account ADDD note TEXT, SYNTAX_ERROR",
    "CREATE TEMPORARY TABLE scratch (id INT PRIMARY KEY), NOT_SUPPORTED"
  })
  void invalidOrTemporaryDdlDoesNotCommit(String ddl, SqlError expected) throws SQLException {
    try (Connection connection = cluster.connect("orders:0")) {
      execute(connection, "BEGIN", "UPDATE account SET balance = 1");
      assertFails(expected, () -> execute(connection, ddl));
      execute(connection, "ROLLBACK");
      assertThat(queryRows(connection, "SELECT balance FROM account")).containsExactly("100");
    }
  }

  @Test
  void aTransactionIsInvisibleUntilCommittedAndStaysOnOneShard() throws SQLException {
    createAccounts("wallet");
    String select = "SELECT balance FROM wallet WHERE id = " + firstKey;
    try (Connection connection = cluster.connect("orders")) {
      execute(connection, "BEGIN", "UPDATE wallet SET balance = 1 WHERE id = " + firstKey);
      assertFails(
          SqlError.CROSS_SHARD_WRITE,
          () -> execute(connection, "DELETE FROM wallet WHERE id = " + secondKey));
      assertThat(queryRows(connection, select)).containsExactly("1");
      assertThat(cluster.queryRows("orders", select)).containsExactly("100");
      execute(
          connection,
          "COMMIT",
          "SET autocommit = 0",
          "UPDATE wallet SET balance = 2 WHERE id = " + firstKey,
          "ROLLBACK");
      assertThat(cluster.queryRows("orders", select)).containsExactly("1");
      execute(
          connection, "UPDATE wallet SET balance = 3 WHERE id = " + firstKey, "SET autocommit = 1");
      assertThat(cluster.queryRows("orders", select)).containsExactly("3");
      assertFails(
          SqlError.READ_ONLY_TRANSACTION,
          () ->
              execute(
                  connection,
                  "START TRANSACTION READ ONLY",
                  "DELETE FROM wallet WHERE id = " + firstKey));
    }
  }

  @Test
  void aRetryableErrorRollsBackTheTransaction() throws SQLException {
    createAccounts("purse");
    try (Connection connection = cluster.connect("orders")) {
      cluster.execute("orders:1", "ALTER TABLE purse ADD note TEXT");
      execute(connection, "BEGIN", "UPDATE purse SET balance = 1 WHERE id = " + firstKey);
      assertFails(
          SqlError.SCHEMA_MISMATCH,
          () -> execute(connection, "SELECT note FROM purse WHERE id = " + firstKey));
      execute(connection, "COMMIT");
    }
    assertThat(cluster.queryRows("orders:0", "SELECT balance FROM purse")).containsExactly("100");
  }

  @Test
  void whatIsYetToArriveIsRetryableAndWhatWasDroppedIsNot() throws SQLException {
    createAccounts("mixed");
    cluster.execute(
        "orders:1", "ALTER TABLE mixed ADD note TEXT", "CREATE TABLE early (id INT PRIMARY KEY)");
    assertFails(
        SqlError.SCHEMA_MISMATCH, () -> cluster.execute("orders", "SELECT note FROM mixed"));
    assertFails(
        SqlError.SCHEMA_MISMATCH,
        () ->
            cluster.execute(
                "orders", "INSERT INTO mixed VALUES (" + findKey(cluster, 0, 1) + ", 1, 'a')"));
    assertFails(
        SqlError.SCHEMA_MISMATCH,
        () -> cluster.execute("orders", "SELECT * FROM early WHERE id = " + firstKey));
    assertThat(cluster.queryRows("orders", "SELECT * FROM early WHERE id = " + secondKey))
        .isEmpty();

    cluster.execute("orders:0", "ALTER TABLE mixed DROP balance");
    assertFails(
        SqlError.UNKNOWN_COLUMN, () -> cluster.execute("orders", "SELECT balance FROM mixed"));
    cluster.execute("orders:1", "DROP TABLE mixed");
    assertFails(SqlError.NO_SUCH_TABLE, () -> cluster.execute("orders", "SELECT id FROM mixed"));
  }

  @Test
  void showShardVersionsTellsDifferingShardsApart() throws SQLException {
    cluster.execute("orders:0", "CREATE TABLE only_on_first (id INT PRIMARY KEY)");
    List<String> rows = cluster.queryRows("orders", "SHOW SHARD VERSIONS");
    assertThat(rows)
        .hasSize(2)
        .allMatch(
            row -> row.matches("(\\d)\\|\\1:\\d+:\\d+\\|\\p{XDigit}{32}\\|shard\\1-[abc]\\|1"));
    assertThat(rows.stream().map(row -> row.split("\\|", -1)[2])).doesNotHaveDuplicates();
  }

  private static void createAccounts(String table) throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE " + table + " (id INT PRIMARY KEY, balance INT)",
        "INSERT INTO " + table + " VALUES (" + firstKey + ", 100)",
        "INSERT INTO " + table + " VALUES (" + secondKey + ", 100)");
  }
}
