package io.schemalog.acceptance;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The report of a dry run, remembered readers, and pacing by replica lag, through the command. */
final class EvidenceTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(2, 2);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void refusedDryRunNamesClientsAndUnknownRouters() throws SQLException {
    cluster.execute("orders", "CREATE TABLE used (id INT PRIMARY KEY, a INT, b BIGINT, idle INT)");
    queryAs("billing", 0, "SELECT a FROM used WHERE id = 1");
    queryAs("search", 1, "SELECT id FROM used WHERE B > 0");
    CommandResult refused =
        cluster.runCommand(
            "rollout",
            "start",
            "--dry-run",
            "--sql",
            "ALTER TABLE used DROP a, MODIFY b INT, DROP idle");
    assertThat(refused.exitStatus()).isEqualTo(1);
    assertThat(refused.errors()).contains("--allow-breaking");
    assertThat(refused.output())
        .containsPattern(
            "column used.a: last used 2.*\n.* by 127.0.0.1 \\(program_name=billing, _client_name=MySQL Connector/J.*\ncolumn used.b: last used 2.*\n.*program_name=search.*\ncolumn used.idle: last used never")
        .contains(
            "readers of used: none known",
            "unknown: queries through " + NodeName.router(1) + " before");

    queryAs("export", 0, "SELECT * FROM used");
    cluster.getNodes().pause(NodeName.router(1));
    try {
      assertThat(
              run(
                  "rollout",
                  "start",
                  "--dry-run",
                  "--allow-breaking",
                  "--sql",
                  "ALTER TABLE used DROP idle"))
          .containsPattern("program_name=export.*through SELECT \\*")
          .contains("all queries through " + NodeName.router(1) + ", which does not answer");
    } finally {
      cluster.getNodes().resume(NodeName.router(1));
    }
    assertThat(
            cluster
                .runCommand("rollout", "start", "--dry-run", "--sql", "DROP TABLE used")
                .output())
        .contains("table used: last used 2", "billing", "search", "export");
    assertThat(run("rollout", "start", "--dry-run", "--sql", "ALTER TABLE used ADD c INT"))
        .doesNotContain("last used");
  }

  @Test
  void completeShowsUsersOfOldNameOnly() throws SQLException {
    cluster.execute("orders", "CREATE TABLE renamed (id INT PRIMARY KEY, old_name INT)");
    String sql = "ALTER TABLE renamed RENAME COLUMN old_name TO new_name";
    assertThat(run("rollout", "start", "--keep-old-names", "--dry-run", "--sql", sql))
        .contains("column renamed.old_name: last used never")
        .doesNotContain("renamed.new_name: last");
    String id =
        run("rollout", "start", "--keep-old-names", "--duration", "0s", "--wait", "--sql", sql)
            .strip();
    queryAs("outdated", 0, "SELECT old_name FROM renamed");
    queryAs("upgraded", 1, "SELECT new_name FROM renamed");
    assertThat(run("rollout", "complete", id, "--dry-run"))
        .contains("outdated")
        .doesNotContain("upgraded");
    CommandResult completed = cluster.runCommand("rollout", "complete", id);
    completed.requireSuccess();
    assertThat(completed.errors()).contains("column renamed.old_name: last used 2", "outdated");
  }

  @Test
  void exitedReaderIsRememberedUntilForgotten() throws Exception {
    cluster.execute("orders", "CREATE TABLE watched (id INT PRIMARY KEY, a INT)");
    // The age of the events that the reader passes is no part of its later lag.
    Thread.sleep(Duration.ofSeconds(3));
    long readStartMillis = System.currentTimeMillis();
    run("stream", "--name", "ledger", "--tables", "watch*", "--from", "earliest", "--until", "now");
    run("stream", "--from", "earliest", "--until", "now");
    TestCluster.waitUntil(
        "only the named reader has an exit",
        () ->
            run("reader", "list")
                .matches("ledger: exited, last seen \\S+; shards 0-1; lag 0.0s\n"));
    String id =
        run(
                "rollout",
                "start",
                "--duration",
                "0s",
                "--wait",
                "--sql",
                "ALTER TABLE watched ADD b INT")
            .strip();
    for (int shard : List.of(0, 1)) {
      TestCluster.waitUntil(
          "the exit is logged",
          () ->
              !cluster
                  .getControl()
                  .callLeader(
                      shard,
                      new ControlRequest.ReadRecords("reader/ledger"),
                      ControlResponse.Records.class)
                  .records()
                  .isEmpty());
    }
    cluster.getNodes().killAll();
    cluster.getNodes().startAll();
    cluster.waitUntilServing();

    String unpassed = "has not passed " + id + " on shards 0-1";
    assertThat(run("status")).contains("ledger: exited", unpassed);
    assertThat(
            cluster
                .runCommand("rollout", "start", "--dry-run", "--sql", "ALTER TABLE watched DROP a")
                .output())
        .contains("readers of watched:\n  ledger: exited", unpassed);
    run(
        "prune",
        "--through",
        requireNonNull(cluster.getRollouts().getRollout(id).shards().getLast().position())
            .toString());
    assertThat(run("reader", "list")).contains("; pruned on shards 1");
    assertThat(
            new ObjectMapper()
                .readTree(run("status", "--json"))
                .at("/readers/0/lag_seconds")
                .asDouble())
        .isPositive()
        .isLessThan((System.currentTimeMillis() - readStartMillis) / 1e3);

    try (ChangeStreamReader reader =
        ChangeStreamReader.open(cluster.getDirectory().path(), new ReaderOptions("ledger"))) {
      TestCluster.waitUntil(
          "the reader has passed the change",
          () -> {
            reader.poll(Duration.ZERO);
            return run("reader", "list").matches("ledger: connected; shards 0-1; lag [\\d.]+s\n");
          });
      assertThat(cluster.runCommand("reader", "forget", "ledger").errors())
          .contains("is connected");
    }
    run("reader", "forget", "ledger");
    assertThat(run("status")).doesNotContain("ledger");
    assertThat(cluster.runCommand("reader", "forget", "ledger").exitStatus()).isEqualTo(1);
  }

  @Test
  void laggingReplicasHoldStepUntilLimitIsRaised() throws SQLException {
    cluster.execute("orders", "CREATE TABLE paced (id INT PRIMARY KEY)");
    List<NodeName> replicas = cluster.findReplicas(1);
    replicas.forEach(
        replica -> cluster.getControl().call(replica, new ControlRequest.SetApplyDelay(90_000)));
    try {
      String id = startWithLagLimit("ALTER TABLE paced ADD a INT");
      TestCluster.waitUntil(
          "the step is held",
          () ->
              run("rollout", "show", id)
                  .contains(
                      "running: saved on 1 of 2 shards; held on shard 1: no replica is within --max-replica-lag 30s"));
      assertThat(run("rollout", "pause", id)).contains("paused: saved on 1").doesNotContain("held");
      run("rollout", "resume", id, "--duration", "1s");
      TestCluster.waitUntil(
          "the limit still holds", () -> run("rollout", "show", id).contains("lags by 90.0s"));
      assertThat(run("schema", "show", "--table", "paced", "--shard", "1")).doesNotContain("`a`");
      run("rollout", "resume", id, "--max-replica-lag", "5m", "--wait");

      String next = startWithLagLimit("ALTER TABLE paced ADD b INT");
      TestCluster.waitUntil(
          "the step is held", () -> run("rollout", "show", next).contains("held on shard 1"));
      cluster.getControl().call(replicas.getFirst(), new ControlRequest.SetApplyDelay(0));
      assertThat(cluster.getRollouts().waitForRollout(next, _ -> {}).status())
          .isEqualTo(RolloutStatus.DONE);
    } finally {
      replicas.forEach(
          replica -> cluster.getControl().call(replica, new ControlRequest.SetApplyDelay(0)));
    }
  }

  @Test
  void changesNamedShardsAndSpeedsUpRunningRollout() throws SQLException {
    cluster.execute("orders", "CREATE TABLE partial (id INT PRIMARY KEY)");
    String sql = "ALTER TABLE partial ADD a INT";
    assertThat(cluster.runCommand("rollout", "start", "--shards", "1-2", "--sql", sql).errors())
        .contains("shard 2 does not exist");
    run("rollout", "start", "--shards", "1", "--wait", "--sql", sql);
    assertThat(run("schema", "show", "--table", "partial", "--shard", "0")).doesNotContain("`a`");
    run("rollout", "start", "--shards", "0", "--wait", "--sql", sql);
    assertThat(run("schema", "diff")).doesNotContain("partial");
    String id =
        run("rollout", "start", "--duration", "24h", "--sql", "ALTER TABLE partial ADD b INT")
            .strip();
    run("rollout", "resume", id, "--duration", "0s", "--wait");
    assertThat(cluster.getRollouts().getRollout(id).status()).isEqualTo(RolloutStatus.DONE);
  }

  private static void queryAs(String program, int router, String sql) throws SQLException {
    try (Connection connection =
        cluster.connect(router, "orders", "connectionAttributes=program_name:" + program)) {
      TestCluster.queryRows(connection, sql);
    }
  }

  private static String run(String... arguments) {
    return cluster.runCommand(arguments).requireSuccess();
  }

  private static String startWithLagLimit(String sql) {
    return run("rollout", "start", "--duration", "0s", "--max-replica-lag", "30s", "--sql", sql)
        .strip();
  }
}
