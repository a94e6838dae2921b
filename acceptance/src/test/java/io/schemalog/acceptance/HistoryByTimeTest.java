package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.sql.script.MigrationScript;
import io.schemalog.sql.script.ScriptStatement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code history}, {@code schema show --at} and {@code schema diff}, through the command. */
final class HistoryByTimeTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(3, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void showsDefinitionsByTimeAfterPruningAndRestart() throws Exception {
    cluster.execute("orders:0", "CREATE TABLE aged (id INT PRIMARY KEY, early INT)");
    Futures.sleep(Duration.ofMillis(5));
    cluster.execute("orders:0", "ALTER TABLE aged RENAME COLUMN early TO late");
    Futures.sleep(Duration.ofMillis(5));
    cluster.execute("orders:0", "DROP TABLE aged");
    String history = run("history", "--shard", "0", "--table", "aged", "--json");
    List<JsonNode> changes = new ArrayList<>();
    for (String line : history.lines().toList()) {
      changes.add(new ObjectMapper().readTree(line));
    }
    List<Instant> times =
        changes.stream().map(change -> Instant.parse(change.get("time").asText())).toList();
    run("prune", "--through", changes.getLast().get("position").asText());
    cluster.getNodes().killAll();
    cluster.getNodes().startAll();
    cluster.waitUntilServing();

    assertThat(run("history", "--shard", "0", "--table", "aged", "--json"))
        .isEqualTo(history)
        .hasLineCount(3);
    assertThat(run("history", "--shard", "0", "--table", "aged"))
        .contains(changes.getFirst().get("time").asText());
    assertThat(showAt(times.get(0).minusMillis(1)).errors()).contains("does not exist");
    assertThat(showAt(times.get(1).minusMillis(1)).requireSuccess()).contains("`early`");
    assertThat(showAt(times.get(1)).requireSuccess()).contains("`late`");
    assertThat(showAt(times.get(2)).exitStatus()).isEqualTo(1);
    assertThat(showAt(Instant.now().plusSeconds(3600)).exitStatus()).isEqualTo(2);
    assertThat(
            cluster
                .runCommand(
                    "schema",
                    "show",
                    "--table",
                    "aged",
                    "--at",
                    changes.getFirst().get("position").asText())
                .exitStatus())
        .isEqualTo(3);
    assertThat(cluster.runCommand("history", "--shard", "0", "--table", "misspelt").errors())
        .contains("no change of table 'misspelt'");
  }

  @Test
  void repairsDriftTowardMajorityAndTowardFile(@TempDir Path directory) throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE item (id INT PRIMARY KEY, a INT, b VARCHAR(9), KEY by_a (a))",
        "INSERT INTO item VALUES (1, 5, 'x')");
    run("schema", "diff", "--exit-code");
    cluster.execute(
        "orders:2",
        "INSERT INTO item VALUES ("
            + ShardKeys.findKeys(3, 2, 1)[0]
            + ", 7, 'y') ON DUPLICATE KEY UPDATE a = 7",
        "ALTER TABLE item RENAME COLUMN a TO renamed, DROP b, ADD stray INT");
    assertThat(run("schema", "diff")).contains("shards 2", "`stray`");
    assertThat(cluster.runCommand("schema", "diff", "--exit-code").exitStatus()).isEqualTo(1);
    String repair = run("schema", "diff", "--repair", "--allow-breaking");
    assertThat(repair)
        .contains("-- discards the data of column `item`.`stray`")
        .doesNotContain("orders:0");
    executeScript(repair);
    run("schema", "diff", "--exit-code");
    assertThat(cluster.queryRows("orders:2", "SELECT a FROM item")).contains("7");

    cluster.execute("orders:1", "CREATE TABLE extra (id INT PRIMARY KEY)");
    String file =
        Files.writeString(
                directory.resolve("schema.sql"),
                "CREATE TABLE item (id INT PRIMARY KEY, note TEXT, b VARCHAR(20), a INT, KEY by_b (b));\nCREATE TABLE missing (id INT PRIMARY KEY);")
            .toString();
    CommandResult difference = cluster.runCommand("schema", "diff", "--file", file, "--exit-code");
    assertThat(difference.exitStatus()).isEqualTo(1);
    assertThat(difference.output())
        .contains("- column `note`", "missing\n  shards 0-2: absent", "not in the intended schema");
    executeScript(run("schema", "diff", "--file", file, "--repair", "--allow-breaking"));
    assertThat(run("schema", "diff", "--file", file, "--exit-code")).contains("intended tables");
    assertThat(
            cluster
                .runCommand(
                    "schema",
                    "diff",
                    "--file",
                    Files.writeString(directory.resolve("empty.sql"), "").toString(),
                    "--repair")
                .errors())
        .contains("defines no table");
  }

  private static void executeScript(String script) throws SQLException {
    cluster.execute(
        "orders",
        MigrationScript.parse(script).statements().stream()
            .map(ScriptStatement::sql)
            .toArray(String[]::new));
  }

  private static CommandResult showAt(Instant time) {
    return cluster.runCommand(
        "schema", "show", "--table", "aged", "--shard", "0", "--at", time.toString());
  }

  private static String run(String... arguments) {
    return cluster.runCommand(arguments).requireSuccess();
  }
}
