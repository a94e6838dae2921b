package io.schemalog.acceptance.kafka;

import static io.schemalog.acceptance.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After DDL that changes rows without events, a sink equals its table or the task has failed. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
@Timeout(600)
final class KafkaDdlTest {
  private static final AtomicInteger TABLE_COUNT = new AtomicInteger();

  @TempDir static Path directory;
  @AutoClose private static MirrorFixture mirror;
  private final String table = "t" + TABLE_COUNT.incrementAndGet();

  @BeforeAll
  static void startProcesses() throws Exception {
    mirror = new MirrorFixture(directory);
  }

  @BeforeEach
  void mirrorTable() throws Exception {
    execute(
        "CREATE TABLE $ (id INT, line INT, a INT NOT NULL, b DECIMAL(6,2), PRIMARY KEY (id, line));"
            + "INSERT INTO $ VALUES (1, 0, 1, 1.25), (1, 1, 2, 2.75)");
    mirror.createSource(table, Map.of());
    mirror.createSink(table);
    assertThat(waitUntilMirrored("a")).hasSize(2);
  }

  @AfterEach
  void deleteConnectors() throws Exception {
    for (JsonNode connector : mirror.connect.callApi("GET", "/connectors")) {
      mirror.connect.callApi("DELETE", "/connectors/" + connector.asText());
    }
  }

  @Test
  void rowsWithNewValuesAreSentAgain() throws Exception {
    execute(
        "ALTER TABLE $ ADD c TEXT NOT NULL DEFAULT ('none'), ADD d INT DEFAULT 7; UPDATE $ SET d = 8 WHERE line = 1");
    assertThat(waitUntilMirrored("c, d")).containsExactly("none|7", "none|8");
    execute("ALTER TABLE $ MODIFY b DECIMAL(6,0)");
    assertThat(waitUntilMirrored("b = 3")).containsExactly("0", "1");
    execute("ALTER TABLE $ RENAME COLUMN a TO e");
    assertThat(waitUntilMirrored("e")).containsExactly("1", "2");
    execute("ALTER TABLE $ DROP d; ALTER TABLE $ ADD d INT");
    assertThat(waitUntilMirrored("d")).containsExactly("null", "null");
  }

  @Test
  void updateOfARowAboveKafkasDefaultSizeLimitIsMirrored() throws Exception {
    execute("ALTER TABLE $ ADD content MEDIUMBLOB");
    byte[] content = new byte[600_000];
    new Random(1).nextBytes(content); // Compression must not bring it below the broker's limit.
    execute("UPDATE $ SET content = 0x" + HexFormat.of().formatHex(content) + " WHERE line = 0");
    execute("UPDATE $ SET a = 9");
    assertThat(waitUntilMirrored("a, content IS NULL")).containsExactly("9|0", "9|1");
  }

  @Test
  void connectorWithAnUnknownPropertyOrWithoutTransactionsIsRefused() throws Exception {
    var response =
        mirror.connect.postConnector(
            ConnectCluster.createSourceRequest(mirror.cluster.getDirectory().path()),
            Map.of("column.exclude.list", "orders.t.a", "exactly.once.support", "requested"));

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body())
        .contains("no property column.exclude.list", "exactly.once.support=required");
  }

  @Test
  void tableThatIsSelectedLaterIsSentWhole() throws Exception {
    execute(
        "CREATE TABLE later (id INT PRIMARY KEY); INSERT INTO later VALUES (5); INSERT INTO $ VALUES (2, 2, 3, 0)");
    waitUntilMirrored("a");
    mirror.connect.callApi("DELETE", "/connectors/" + table);
    mirror.createSource(table, Map.of("tables", table + ",later"));
    mirror.createSink("later");
    assertThat(mirror.waitUntilMirrored("SELECT id FROM later")).containsExactly("5");
  }

  @Test
  void truncateDeletesTheRowsOfATableWhoseLogIsRetained() throws Exception {
    mirror.connect.callApi("DELETE", "/connectors/" + table);
    execute("CREATE TABLE staged (id INT PRIMARY KEY); INSERT INTO staged VALUES (1), (2)");
    mirror.createSource("staged", Map.of("start", "earliest"));
    mirror.createSink("staged");
    for (String id : List.of("2", "3")) {
      execute("TRUNCATE staged; INSERT INTO staged VALUES (" + id + ")");
      assertThat(mirror.waitUntilMirrored("SELECT id FROM staged")).containsExactly(id);
    }
    execute("DROP TABLE staged; CREATE TABLE staged (id INT PRIMARY KEY, amount INT)");
    assertThat(mirror.connect.waitUntilFailed("staged")).contains("replaces the rows");
  }

  @Test
  void acceptanceRefillsTheSinkOfAShardThatHasPassedTruncate() throws Exception {
    mirror.connect.callApi("DELETE", "/connectors/" + table);
    execute(
        "CREATE TABLE passed (id INT PRIMARY KEY); TRUNCATE passed; INSERT INTO passed VALUES (1)");
    mirror.createSource("passed", Map.of("start", "earliest"));
    mirror.createSink("passed");
    mirror.waitUntilMirrored("SELECT id FROM passed");
    mirror.connect.callApi("DELETE", "/connectors/passed");
    try (var statement = mirror.target.createStatement()) {
      statement.execute("DELETE FROM passed");
    }

    mirror.createSource("passed", Map.of("accept.ddl.changes", "passed"));
    assertThat(mirror.waitUntilMirrored("SELECT id FROM passed")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TRUNCATE $                                                                                   | replaces the rows
          CREATE TABLE $x LIKE $; DROP TABLE $; RENAME TABLE $x TO $                                   | replaces the rows
          DROP TABLE $; CREATE TABLE $ (id BIGINT PRIMARY KEY)                                         | changes the record keys
          ALTER TABLE $ DROP PRIMARY KEY, DROP line, CHANGE a line INT NOT NULL, ADD PRIMARY KEY (id, line) | changes the record keys
          """)
  void taskFailsAfterDeliveringTheEarlierRecords(String statements, String expectedCause)
      throws Exception {
    // The next task reads the insert and the statements in one batch.
    waitUntil(
        "the snapshot is committed",
        () ->
            mirror
                .connect
                .callApi("GET", "/connectors/" + table + "/offsets")
                .findPath("snapshot")
                .asText()
                .equals("false"));
    mirror.connect.callApi("DELETE", "/connectors/" + table);
    execute("INSERT INTO $ VALUES (2, 2, 3, 0);" + statements);
    mirror.createSource(table, Map.of());

    assertThat(mirror.connect.waitUntilFailed(table)).contains(expectedCause);
    waitUntil(
        "the insert arrives",
        () -> TestCluster.queryRows(mirror.target, "SELECT a FROM " + table).contains("3"));
  }

  private void execute(String statements) throws SQLException {
    mirror.execute(statements.replace("$", table).split(";", -1));
  }

  private List<String> waitUntilMirrored(String columns) throws Exception {
    return mirror.waitUntilMirrored("SELECT " + columns + " FROM " + table + " ORDER BY line");
  }
}
