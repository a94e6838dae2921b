package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.workload.monitor.MetricScraper;
import io.schemalog.workload.mysql.ReplicaSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Drift, repairs and reverts use MySQL's own definitions of two shards. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class MysqlDefinitionTest {
  /** MySQL rewrites these expressions, and shows "?" for the label. */
  private static final String CREATE_ITEM =
      "CREATE TABLE item (id INT PRIMARY KEY, code TEXT, mood ENUM('a', '👍'), CHECK (code NOT LIKE 'x%'))";

  private static final String ADD_COLUMNS =
      "ALTER TABLE tag ADD g INT AS (s NOT LIKE 'a%'), ADD e ENUM('👍'), ADD KEY (id) USING BTREE";

  private final List<ReplicaSet> shards = new ArrayList<>();
  private Path directory;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    for (int shard = 0; shard < 2; shard++) {
      shards.add(new ReplicaSet(directory));
      shards.getLast().start("shop");
      FollowedShard.grantRollouts(shards.getLast());
      execute(shard, "ALTER DATABASE shop CHARSET utf8mb4");
    }
    // Shard 0 has the table before the cluster starts, and shard 1 gets it afterwards.
    execute(0, CREATE_ITEM);
    for (ReplicaSet shard : shards) {
      shard.waitForReplicas();
    }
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
            "--base-port=" + FreePorts.reservePorts(20))
        .requireSuccess();
    waitUntilSaved();
    execute(1, CREATE_ITEM);
    waitUntilSaved();
  }

  @AfterEach
  void dropTables() throws Exception {
    for (int shard = 0; shard < shards.size(); shard++) {
      assertThat(queryRows(shard, "SHOW DATABASES LIKE 'schemalog%'")).isEmpty();
      execute(shard, "DROP TABLE IF EXISTS tag");
    }
    waitUntilSaved();
  }

  @AfterAll
  void stopProcesses() {
    shards.forEach(ReplicaSet::close);
    if (Files.exists(directory.resolve("cluster"))) {
      getNodes().killAll();
    }
  }

  @Test
  void anotherSpellingIsNoDrift() throws Exception {
    assertThat(run("schema", "diff", "--exit-code").requireSuccess()).contains("same tables");
    assertThat(compareWithFile(CREATE_ITEM).requireSuccess()).contains("intended tables");
    assertThat(compareWithFile(CREATE_ITEM.replace("x%", "y%")).output()).contains("y%", "x%");

    execute(0, "CREATE TABLE tag (id INT, e ENUM('👍'))");
    execute(1, "CREATE TABLE tag (id INT, e ENUM('👎'))");
    waitUntilSaved();

    assertThat(readStatus().get("differing_tables")).map(JsonNode::asText).containsExactly("tag");
    FollowedShard.waitUntil(() -> readDriftedTableCount() > 0);
    assertThat(readDriftedTableCount()).isOne();
  }

  @Test
  void diffFindsUnloggedChanges() throws Exception {
    String create = "CREATE TABLE tag (id INT, s CHAR(9), UNIQUE KEY s (s))";
    executeOnAll(create);
    executeOnAll("SET sql_log_bin = 0", "ALTER TABLE tag DROP KEY s");
    execute(1, "SET sql_log_bin = 0", "CREATE TABLE extra (id INT)");
    try {
      CommandResult result = compareWithFile(CREATE_ITEM + "; " + create);

      assertThat(result.exitStatus()).isOne();
      assertThat(result.output()).contains("- UNIQUE KEY `s` (`s`)", "extra");
      // The history has the key, so its shard would stop at a logged ADD UNIQUE KEY.
      assertThat(compareWithFile(CREATE_ITEM + "; " + create, "--repair").output())
          .contains("differs from the history in index s", "cluster resync")
          .doesNotContain("ALTER TABLE");
    } finally {
      execute(1, "SET sql_log_bin = 0", "DROP TABLE extra");
    }
  }

  @Test
  void diffComparesPartitions() throws Exception {
    String create = "create table tag (id int) partition by hash (id) partitions 2";
    executeOnAll(create);
    compareWithFile(CREATE_ITEM + "; " + create).requireSuccess();

    execute(1, "ALTER TABLE tag ADD PARTITION PARTITIONS 1");

    assertThat(run("schema", "diff", "--exit-code").output())
        .contains("shards 1: PARTITION BY HASH (`id`) PARTITIONS 3");
    assertThat(compareWithFile(CREATE_ITEM + "; " + create.replace("2", "4")).output())
        .contains("intended: PARTITION BY HASH (`id`) PARTITIONS 4");
  }

  @Test
  void repairCopiesMysqlsOwnLines() throws Exception {
    String create = "CREATE TABLE tag (id INT, s VARCHAR(20))";
    Path file = writeFile(String.join("; ", CREATE_ITEM, create, ADD_COLUMNS));
    executeOnAll(create);
    execute(0, ADD_COLUMNS);
    for (List<String> options : List.of(List.<String>of(), List.of("--file=" + file))) {
      waitUntilSaved();

      String script =
          run(Stream.concat(
                      Stream.of("schema", "diff", "--repair", "--allow-breaking"), options.stream())
                  .toArray(String[]::new))
              .requireSuccess();

      assertThat(script).startsWith("-- shard 1").doesNotContain("not repaired");
      execute(1, script.split(";\n"));
      assertThat(readDefinitions(1)).isEqualTo(readDefinitions(0));
      execute(1, "INSERT tag (e) VALUES (1)");
      assertThat(queryRows(1, "SELECT e FROM shop.tag")).containsExactly(List.of("👍"));
      execute(1, "DROP TABLE tag", create);
    }
  }

  @Test
  void repeatedRolloutGivesTheIndexesOfOneExecution() throws Exception {
    executeOnAll("CREATE TABLE tag (id INT, CONSTRAINT fk FOREIGN KEY (id) REFERENCES item (id))");
    Map<String, String> original = readDefinitions(0);
    String id = startRollout("CREATE INDEX by_id ON tag (id)");
    Map<String, String> changed = readDefinitions(0);
    String tableIdQuery =
        "SELECT table_id FROM information_schema.innodb_tables WHERE name = 'shop/tag'";
    List<List<String>> tableId = queryRows(0, tableIdQuery);

    run("rollout", "revert", id, "--wait").requireSuccess();

    assertThat(List.of(readDefinitions(0), readDefinitions(1))).containsOnly(original);
    assertThat(queryRows(0, tableIdQuery)).as("the table is not copied").isEqualTo(tableId);
    var _ = startRollout("CREATE INDEX by_id ON tag (id)");
    assertThat(List.of(readDefinitions(0), readDefinitions(1))).containsOnly(changed);
  }

  @Test
  void onlyARevertThatWritesADefinitionNeedsTheGrants() throws Exception {
    executeOnAll("CREATE TABLE tag (id INT, KEY (id) USING BTREE)");
    Map<String, String> original = readDefinitions(1);
    execute(1, "REVOKE ALL ON schemalog_scratch.* FROM schemalog");
    run("rollout", "revert", startRollout("ALTER TABLE tag ADD note TEXT"), "--wait")
        .requireSuccess();
    String id = startRollout("ALTER TABLE tag DROP KEY id");

    String errors = run("rollout", "revert", id, "--wait").errors();

    assertThat(errors).contains("shard 1: ", "GRANT SESSION_VARIABLES_ADMIN");
    assertThat(readDefinitions(0).get("tag")).doesNotContain("KEY");
    execute(1, errors.substring(errors.indexOf("GRANT ")).strip().split("; "));
    run("rollout", "revert", id, "--wait").requireSuccess();
    assertThat(List.of(readDefinitions(0), readDefinitions(1))).containsOnly(original);
  }

  @Test
  void storedTextsSurviveARestartThatDropsAnAbandonedScratchDatabase() throws Exception {
    executeOnAll("CREATE TABLE tag (id INT COLUMN_FORMAT FIXED, n INT)");
    Map<String, String> original = readDefinitions(0);
    String id = startRollout("ALTER TABLE tag DROP id");
    execute(
        0,
        "SET sql_log_bin = 0",
        "CREATE DATABASE schemalog_scratch",
        "CREATE TABLE schemalog_scratch.tag (id INT)");

    run("cluster", "down").requireSuccess();
    run("cluster", "up").requireSuccess();

    FollowedShard.waitUntil(() -> queryRows(0, "SHOW DATABASES LIKE 'schemalog%'").isEmpty());
    run("rollout", "revert", id, "--wait").requireSuccess();
    assertThat(List.of(readDefinitions(0), readDefinitions(1))).containsOnly(original);
  }

  private String startRollout(String sql) {
    return run("rollout", "start", "--wait", "--duration=0s", "--allow-breaking", "--sql", sql)
        .requireSuccess()
        .strip();
  }

  private CommandResult compareWithFile(String sql, String... options) throws IOException {
    return run(
        Stream.concat(
                Stream.of("schema", "diff", "--exit-code", "--file=" + writeFile(sql)),
                Stream.of(options))
            .toArray(String[]::new));
  }

  private Path writeFile(String sql) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "schema", ".sql"), sql);
  }

  private void execute(int shard, String... statements) throws SQLException {
    shards
        .get(shard)
        .getPrimary()
        .execute(
            Stream.concat(Stream.of("USE shop"), Stream.of(statements)).toArray(String[]::new));
  }

  private void executeOnAll(String... statements) throws Exception {
    execute(0, statements);
    execute(1, statements);
    waitUntilSaved();
  }

  private List<List<String>> queryRows(int shard, String sql) throws SQLException {
    try (MysqlSession session = new MysqlSession(shards.get(shard).getPrimary())) {
      return session.queryRows(sql);
    }
  }

  private Map<String, String> readDefinitions(int shard) throws SQLException {
    return FollowedShard.readDefinitions(shards.get(shard).getPrimary());
  }

  private void waitUntilSaved() throws Exception {
    for (ReplicaSet shard : shards) {
      GtidSet executed = ReplicaSet.queryExecutedSet(shard.getPrimary());
      FollowedShard.waitUntil(() -> {
        SourceStatus status =
            FollowedShard.getStatus(directory.resolve("cluster"), shards.indexOf(shard));
        return status.state() == SourceStatus.State.FOLLOWING
            && GtidSet.parse(status.savedGtids()).containsAll(executed);
      });
    }
  }

  private double readDriftedTableCount() {
    return new MetricScraper(ClusterDirectory.open(directory.resolve("cluster")))
        .readLines(NodeName.parse("router0"), "/metrics")
        .filter(line -> line.startsWith("schemalog_router_drifted_tables "))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
        .sum();
  }

  private JsonNode readStatus() throws IOException {
    return new ObjectMapper().readTree(run("status", "--json").output());
  }

  private LocalCluster getNodes() {
    return new LocalCluster(ClusterDirectory.open(directory.resolve("cluster")));
  }

  private CommandResult run(String... arguments) {
    return CommandResult.runSchemalog(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + directory.resolve("cluster")))
            .toArray(String[]::new));
  }
}
