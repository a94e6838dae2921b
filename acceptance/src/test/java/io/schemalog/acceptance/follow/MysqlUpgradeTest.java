package io.schemalog.acceptance.follow;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.JavaCommand;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.workload.mysql.ReplicaSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that has followed MySQL under release 0.4.1 continues under this release. */
@RequiresTool(ExternalTool.MYSQL_8_4)
final class MysqlUpgradeTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  @TempDir private Path directory;
  private List<String> launcher = List.of();

  @Test
  @Timeout(600)
  @RequiresTool(ExternalTool.RELEASE_0_4_1)
  void historyRolloutAndReaderContinue() throws Exception {
    try (ReplicaSet first = new ReplicaSet(directory);
        ReplicaSet second = new ReplicaSet(directory)) {
      List<ReplicaSet> shards = List.of(first, second);
      for (ReplicaSet shard : shards) {
        // The earlier release follows no other.
        shard.setProgram(ExternalTool.MYSQL_8_4.getProgram());
        shard.start("shop");
        execute(
            shard,
            "GRANT BACKUP_ADMIN, XA_RECOVER_ADMIN ON *.* TO schemalog",
            "GRANT LOCK TABLES, ALTER, CREATE, DROP, INDEX, INSERT, REFERENCES ON shop.* TO schemalog",
            "CREATE TABLE item (id INT PRIMARY KEY, name VARCHAR(20))");
        shard.waitForReplicas();
      }
      try {
        launcher = List.of(requireNonNull(System.getenv("SCHEMALOG_0_4_1")));
        startCluster(shards);
        execute(first, "INSERT item VALUES (1, 'read')", "ALTER TABLE item ADD size INT");
        execute(second, "ALTER TABLE item ADD size INT", "INSERT item VALUES (2, 'read', 2)");
        waitUntilSaved(shards);
        assertThat(readLedgerIds("--from=earliest")).containsExactlyInAnyOrder(1, 2);
        // The later entries follow a checkpoint.
        run("cluster", "down");
        run("cluster", "up");
        var _ = first.rejoin(first.failOver());
        execute(
            first,
            "INSERT item VALUES (3, 'unread', 3)",
            "ALTER TABLE item RENAME COLUMN name TO title");
        execute(second, "ALTER TABLE item RENAME COLUMN name TO title");
        waitUntilSaved(shards);
        String rollout =
            run(
                    "rollout",
                    "start",
                    "--sql=ALTER TABLE item ADD note TEXT",
                    "--pause-after=1",
                    "--duration=0s",
                    "--wait")
                .strip();
        execute(second, "CREATE TABLE payment (id INT PRIMARY KEY)");
        execute(second, "CREATE TABLE tag (n INT COLUMN_FORMAT FIXED, KEY k (n) USING BTREE)");
        waitUntilSaved(shards);
        List<String> tagRollouts =
            Stream.of("ADD z INT", "CHANGE n m INT", "DROP KEY k")
                .map(clause -> "--sql=ALTER TABLE tag " + clause)
                .map(sql ->
                    run("rollout", "start", sql, "--shards=1", "--allow-breaking", "--wait")
                        .strip())
                .toList();
        execute(
            second, "XA START 'x'", "INSERT payment VALUES (4)", "XA END 'x'", "XA PREPARE 'x'");
        waitUntilSaved(shards);
        List<JsonNode> history = runForJson("history", "--shard=0", "--json");
        List<String> events = readAllEvents();
        run("cluster", "down");

        execute(first, "INSERT item (id) VALUES (5)");
        execute(second, "XA COMMIT 'x'");
        launcher = JavaCommand.createSchemalogCommand();
        run("cluster", "up");
        waitUntilSaved(shards);

        assertThat(describeChanges(runForJson("history", "--shard=0", "--json")))
            .hasSize(4)
            .isEqualTo(describeChanges(history));
        assertThat(readAllEvents()).containsAll(events).hasSize(events.size() + 2);
        assertThat(readLedgerIds()).containsExactlyInAnyOrder(1, 2, 3, 4, 5);
        assertThat(
                run(
                    "schema",
                    "show",
                    "--table=item",
                    "--at=" + history.get(1).get("position").asText()))
            .contains("`name`", "`size`")
            .doesNotContain("`title`");
        assertThat(run("rollout", "show", rollout)).contains("paused");

        run("rollout", "resume", rollout, "--wait");
        // Release 0.4.1 stored no text from which the clauses of tag could be restored.
        for (String id : tagRollouts.subList(1, 3)) {
          assertThat(runCommand("rollout", "revert", id, "--allow-breaking").errors())
              .containsPattern("MySQL's .*definition .* is unknown");
        }
        run("rollout", "revert", tagRollouts.getFirst(), "--wait");
        for (ReplicaSet shard : shards) {
          var _ = shard.rejoin(shard.failOver());
          execute(
              shard, "INSERT item (id, note) VALUES (" + (6 + shards.indexOf(shard)) + ", 'new')");
        }
        waitUntilSaved(shards);

        assertThat(readLedgerIds()).containsExactlyInAnyOrder(1, 2, 3, 4, 5, 6, 7);
        assertThat(listIds(runForJson("stream", "--from=snapshot", "--until=now")))
            .containsExactlyInAnyOrder(1, 2, 3, 4, 5, 6, 7);
        FollowedShard.waitUntil(
            () -> readStatuses().findValues("problem").stream().allMatch(JsonNode::isNull));
      } finally {
        if (Files.exists(directory.resolve("cluster"))) {
          new LocalCluster(ClusterDirectory.open(directory.resolve("cluster"))).killAll();
        }
      }
    }
  }

  private void startCluster(List<ReplicaSet> shards) throws IOException {
    Files.writeString(directory.resolve("mysql.secret"), ReplicaSet.PASSWORD);
    Path file =
        Files.writeString(
            directory.resolve("mysql.yaml"),
            "database: shop\nuser: schemalog\npassword_file: mysql.secret\nshards: "
                + shards.stream().map(ReplicaSet::getAddresses).toList());
    run(
        "cluster",
        "up",
        "--mysql=" + file,
        "--routers=1",
        "--base-port=" + FreePorts.reservePorts(20));
  }

  private static void execute(ReplicaSet shard, String... statements) throws Exception {
    List<String> script = new ArrayList<>(List.of("USE shop"));
    script.addAll(List.of(statements));
    shard.getPrimary().execute(script.toArray(String[]::new));
  }

  private void waitUntilSaved(List<ReplicaSet> shards) throws Exception {
    FollowedShard.waitUntil(() -> {
      JsonNode statuses = readStatuses();
      assertThat(statuses.findValuesAsText("state")).as("%s", statuses).doesNotContain("stopped");
      for (int shard = 0; shard < shards.size(); shard++) {
        JsonNode status = statuses.get(shard);
        if (!status.get("state").asText().equals("following")
            || !GtidSet.parse(status.get("saved_gtids").asText())
                .containsAll(ReplicaSet.queryExecutedSet(shards.get(shard).getPrimary()))) {
          return false;
        }
      }
      return true;
    });
  }

  private JsonNode readStatuses() throws IOException {
    return JSON.readTree(runCommand("status", "--json").output()).get("mysql");
  }

  /**
   * Continues from the reader's checkpoint, and returns the ids of all rows that it has written.
   */
  private List<Integer> readLedgerIds(String... options) throws IOException {
    Path output = directory.resolve("ledger.jsonl");
    List<String> words =
        new ArrayList<>(List.of("sh", "-c", "\"$@\" >> \"$0\"", output.toString()));
    words.addAll(launcher);
    words.addAll(
        List.of(
            "stream",
            "--until=now",
            "--name=ledger",
            "--checkpoint=" + directory.resolve("ledger.json"),
            "--cluster=" + directory.resolve("cluster")));
    words.addAll(List.of(options));
    CommandResult.run(words).requireSuccess();
    return listIds(parseLines(Files.readString(output)));
  }

  private List<String> readAllEvents() throws IOException {
    return runForJson("stream", "--from=earliest", "--until=now").stream()
        .map(event ->
            event.findValue("position") + " " + event.findValue("gtid") + " " + event.get("after"))
        .toList();
  }

  private static List<Integer> listIds(List<JsonNode> events) {
    return events.stream()
        .filter(event -> event.path("after").has("id"))
        .map(event -> event.get("after").get("id").asInt())
        .toList();
  }

  private static List<String> describeChanges(List<JsonNode> history) {
    return history.stream()
        .map(change ->
            List.of("position", "time", "table", "ddl", "gtid", "rollout").stream()
                .map(change::path)
                .toList()
                .toString())
        .toList();
  }

  private List<JsonNode> runForJson(String... arguments) throws IOException {
    return parseLines(run(arguments));
  }

  private static List<JsonNode> parseLines(String text) throws IOException {
    return JSON.readerFor(JsonNode.class).<JsonNode>readValues(text).readAll();
  }

  private String run(String... arguments) {
    return runCommand(arguments).requireSuccess();
  }

  private CommandResult runCommand(String... arguments) {
    List<String> words = new ArrayList<>(launcher);
    words.addAll(List.of(arguments));
    words.add("--cluster=" + directory.resolve("cluster"));
    return CommandResult.run(words);
  }
}
