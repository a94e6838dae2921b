package io.schemalog.acceptance.routing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.workload.mysql.ReplicaSet;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code cluster check} finds what a cluster would, from MySQL's own general query log. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
@Timeout(300)
final class AdoptionCheckTest {
  /** One session's statements, each after its outcome: a route, or the number of its refusal. */
  private static final List<List<String>> STATEMENTS =
      """
      session | SET NAMES utf8mb4, time_zone = '+01:00'
      one_shard | INSERT INTO item VALUES (2, 1, 'two\\nlines')
      one_shard | SELECT * FROM item JOIN sale USING (seller_id, id) WHERE seller_id = 2
      one_shard | SELECT * FROM currency
      one_shard | SHOW TABLES
      one_shard | INSERT INTO sale VALUES (2, 1)
      merged | SELECT name, COUNT(*) FROM item GROUP BY name ORDER BY 2 LIMIT 3
      9006 | SELECT GROUP_CONCAT(name) FROM item
      9006 | SELECT * FROM item JOIN sale USING (id)
      9006 | UPDATE item SET name = 'x' WHERE id = 1
      9006 | INSERT INTO currency VALUES (1)
      9006 | SELECT SQL_CALC_FOUND_ROWS * FROM item LIMIT 1
      1235 | INSERT INTO item VALUES (FLOOR(4.5), 2, '')
      1235 | INSERT INTO local_note VALUES (1)
      1235 | SELECT * FROM cheap
      1235 | SELECT count_items()
      one_shard | SELECT twice(2)
      1235 | CALL clean_up()
      1235 | SET sql_auto_is_null = 1
      1235 | LOCK TABLES item READ
      one_shard | UNLOCK TABLES
      session | SET @seller = 2
      one_shard | DELETE FROM sale WHERE seller_id = @seller
      session | BEGIN
      one_shard | UPDATE item SET name = 'y' WHERE seller_id = 2
      one_shard | SELECT id FROM item WHERE seller_id = 3
      9006 | DELETE FROM item WHERE seller_id = 3
      session | COMMIT
      one_shard | DELETE FROM item WHERE 3 = seller_id
      one_shard | CREATE TEMPORARY TABLE picked (id INT)
      one_shard | INSERT INTO picked SELECT id FROM item WHERE seller_id = 2
      9006 | SELECT * FROM picked JOIN item USING (id)
      one_shard | DROP TABLE picked
      rollout | ALTER TABLE item ALTER name SET DEFAULT ''
      """
          .lines()
          .map(line -> List.of(line.split(" \\| ", 2)))
          .toList();

  @TempDir private static Path directory;
  private static RoutedFleet fleet;
  private static Path log;

  @BeforeAll
  static void recordLog() throws Exception {
    fleet = new RoutedFleet(directory);
    fleet.start(
        "CREATE TABLE item (seller_id INT, id INT, name VARBINARY(20), PRIMARY KEY (seller_id, id))",
        "CREATE TABLE sale (seller_id INT, id INT)",
        "CREATE TABLE audit (seller_id INT, note TEXT)",
        "CREATE TABLE currency (id INT PRIMARY KEY)",
        "CREATE TABLE local_note (id INT)",
        "CREATE TRIGGER local AFTER INSERT ON sale FOR EACH ROW BEGIN IF NEW.id > 0 THEN INSERT INTO audit VALUES (NEW.seller_id, 'sold; paid'); END IF; END",
        "CREATE TRIGGER escaping AFTER INSERT ON local_note FOR EACH ROW DELETE FROM audit WHERE note = ''",
        "CREATE VIEW cheap AS SELECT id FROM item",
        "CREATE FUNCTION count_items() RETURNS INT READS SQL DATA RETURN (SELECT COUNT(*) FROM item)",
        "CREATE FUNCTION twice(n INT) RETURNS INT DETERMINISTIC RETURN 2 * n",
        "CREATE PROCEDURE clean_up() DELETE FROM audit WHERE note IS NULL",
        "GRANT SHOW_ROUTINE ON *.* TO owner");
    log = directory.resolve("general.log");
    LocalMysql primary = fleet.shards.getFirst().getPrimary();
    primary.execute(
        "CREATE DATABASE blog",
        "GRANT SELECT ON blog.* TO owner",
        "SET GLOBAL general_log_file = '" + log + "', GLOBAL general_log = ON");
    try (Connection direct =
            DriverManager.getConnection(
                "jdbc:mysql://127.0.0.1:%d/orders?useServerPrepStmts=true"
                    .formatted(primary.getPort()),
                "owner",
                RoutedFleet.PASSWORD);
        Statement statement = direct.createStatement()) {
      for (List<String> expected : STATEMENTS) {
        statement.execute(expected.getLast());
      }
      primary.execute("FLUSH GENERAL LOGS");
      for (String refusedUse : List.of("USE mysql", "USE absent")) {
        assertThatThrownBy(() -> statement.execute(refusedUse))
            .hasMessageContaining("Access denied");
      }
      statement.execute("SELECT id\nFROM sale\n\nWHERE seller_id = 4");
      try (PreparedStatement prepared =
          direct.prepareStatement("SELECT 1 FROM item WHERE name = ? AND seller_id = ?")) {
        for (int seller = 0; seller < 3; seller++) {
          prepared.setBytes(1, new byte[] {-1, 0, '\'', '\n', '\\', (byte) 0xC3});
          prepared.setInt(2, seller);
          prepared.execute();
        }
      }
      statement.execute("USE blog");
      statement.execute("SELECT SLEEP(0)");
      statement.execute("SELECT MAX(id) FROM orders.item");
    }
    primary.execute(
        "SET GLOBAL general_log = OFF", "DELETE FROM orders.item", "DELETE FROM orders.currency");
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  @Test
  void eachStatementHasTheOutcomeThatARouterGivesIt() throws Exception {
    Map<Integer, String> outcomesByLine = new TreeMap<>();
    for (JsonNode shape : checkLog(log).get("shapes")) {
      outcomesByLine.put(
          shape.get("line").asInt(), shape.path("error").asText(shape.get("outcome").asText()));
    }
    List<String> lines = List.of(Files.readString(log, ISO_8859_1).split("\n", -1));
    try (Connection routed = fleet.connectAs("owner", "orders");
        Statement statement = routed.createStatement()) {
      for (List<String> expected : STATEMENTS) {
        String sql = expected.getLast();
        int errorNumber = 0;
        try {
          statement.execute(sql);
        } catch (SQLException refusal) {
          errorNumber = refusal.getErrorCode();
        }
        String outcome = expected.getFirst();
        assertThat(errorNumber)
            .as("the router's error for %s", sql)
            .isEqualTo(outcome.matches("\\d+") ? Integer.parseInt(outcome) : 0);
        assertThat(outcomesByLine.entrySet())
            .filteredOn(entry -> lines.get(entry.getKey() - 1).endsWith(" Query\t" + sql))
            .as(sql)
            .extracting(Map.Entry::getValue)
            .containsExactly(outcome);
      }
    }
  }

  @Test
  void groupsShapesAndSkipsWhatNoRouterWouldGet() throws Exception {
    JsonNode report = checkLog(log);

    assertThat(report.get("shapes"))
        .extracting(shape ->
            shape.get("count")
                + " "
                + shape.get("outcome").asText()
                + " "
                + shape.get("shape").asText())
        .contains(
            "3 one_shard SELECT ? FROM item WHERE name = ? AND seller_id = ?",
            "1 one_shard SELECT id FROM sale WHERE seller_id = ?",
            "1 merged SELECT MAX(id) FROM orders.item")
        .noneMatch(shape -> shape.contains("audit") || shape.contains("SLEEP"));
    assertThat(report.at("/skipped/inside triggers and stored functions").asInt()).isEqualTo(2);
    assertThat(report.at("/skipped/in the database 'blog'").asInt()).isEqualTo(2);
    assertThat(checkLog(log, "--transaction-mode=multi").get("shapes"))
        .filteredOn(shape -> shape.get("outcome").asText().equals("spread"))
        .extracting(shape -> shape.get("shape").asText())
        .containsExactly(
            "INSERT INTO currency VALUES (...)", "UPDATE item SET name = ? WHERE id = ?");
  }

  @Test
  void readsTheLogAsToolsSaveIt() throws Exception {
    String text = Files.readString(log, ISO_8859_1);
    Path saved = directory.resolve("general.log.1.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(saved))) {
      output.write(("\u00EF\u00BB\u00BF" + text.replace("\n", "\r\n")).getBytes(ISO_8859_1));
    }
    assertThat(checkLog(saved).toString().replace(".1.gz", "")).isEqualTo(checkLog(log).toString());

    CommandResult result =
        runCheck("mysql.yaml", "--query-log", directory.resolve("mysql.yaml").toString());
    assertThat(result.errors()).contains("it has no entry of MySQL's general query log");
    assertThat(result.exitStatus()).isEqualTo(2);
  }

  @Test
  void listsEveryWrongSettingGrantAndRuleAndChangesNothing() throws Exception {
    LocalMysql primary = fleet.shards.getLast().getPrimary();
    LocalMysql replica = fleet.shards.getLast().getReplicas().getLast();
    assertThat(runCheck("mysql.yaml").requireSuccess())
        .contains("Tables: 5", "warning: local_note: ", "the trigger escaping")
        .endsWith("Ready.\n");

    primary.execute(
        "CREATE USER weak IDENTIFIED BY '" + ReplicaSet.PASSWORD + "'",
        "GRANT REPLICATION CLIENT ON *.* TO weak",
        "GRANT SELECT ON orders.* TO weak");
    fleet.shards.getLast().waitForReplicas();
    Files.writeString(
        directory.resolve("wrong.yaml"),
        Files.readString(directory.resolve("mysql.yaml"))
            .replace("user: schemalog", "user: weak")
            .replace("name: owner", "name: nobody")
            .replace("[currency], reference: true", "[currency], column: code, function: modulo")
            .replace("[\"*\"]", "[item]"));
    replica.execute("SET GLOBAL sync_binlog = 0, GLOBAL binlog_row_metadata = MINIMAL");
    try {
      Object executed = ReplicaSet.queryExecutedSet(primary);
      CommandResult result = runCheck("wrong.yaml");

      assertThat(result.output())
          .contains(
              "127.0.0.1:" + replica.getPort() + ": set sync_binlog=1 (it is 0)",
              "127.0.0.1:" + replica.getPort() + ": set binlog_row_metadata=FULL (it is MINIMAL)",
              "GRANT REPLICATION SLAVE, BACKUP_ADMIN, XA_RECOVER_ADMIN ON *.* TO `weak`@`%`",
              "GRANT LOCK TABLES ON `orders`.* TO `weak`@`%`",
              "create the account 'nobody'",
              "error: shard 0: its tables cannot be read",
              "error: audit, sale: no placement rule matches",
              "error: currency: The placement rule names the column 'code'");
      assertThat(result.exitStatus()).isOne();
      assertThat(ReplicaSet.queryExecutedSet(primary)).isEqualTo(executed);
    } finally {
      replica.execute("SET GLOBAL sync_binlog = 1, GLOBAL binlog_row_metadata = FULL");
    }
  }

  private static JsonNode checkLog(Path file, String... options) throws Exception {
    List<String> arguments = new ArrayList<>(List.of("--json", "--query-log", file.toString()));
    arguments.addAll(List.of(options));
    CommandResult result = runCheck("mysql.yaml", arguments.toArray(String[]::new));
    assertThat(result.exitStatus()).as(result.errors()).isOne();
    return new ObjectMapper().readTree(result.output()).get("statements");
  }

  private static CommandResult runCheck(String file, String... options) {
    return CommandResult.runSchemalog(
        Stream.concat(
                Stream.of("cluster", "check", "--mysql=" + directory.resolve(file)),
                Stream.of(options))
            .toArray(String[]::new));
  }
}
