package io.schemalog.acceptance.follow;

import static io.schemalog.acceptance.follow.FollowedShard.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.workload.mysql.ReplicaSet;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A paced rollout over four MySQL shards under load, each of which has another fault while MySQL
 * executes its statement. The checks read only MySQL.
 */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlRolloutFaultTest {
  private static final int SHARD_COUNT = 4;
  private static final int MAX_READ_ATTEMPTS = 10;
  private static final Duration NEXT_SHARD_TIMEOUT = Duration.ofSeconds(50);

  /** Takes about 65 ms for each row with a weight. MySQL would accept it any number of times. */
  private static final String ADD_INDEX =
      "ALTER TABLE item ADD KEY ((" + FollowedShard.SLOW_HASH + "))";

  private static final String ADD_COLUMN = "ALTER TABLE vendor ADD note TEXT FIRST";
  private static final String DROP_INDEX = "ALTER TABLE `item` DROP INDEX `functional_index`";
  private static final String DROP_COLUMN = "ALTER TABLE `vendor` DROP COLUMN `note`";

  /** On shard 1, the statement outlasts an election and a takeover. */
  private static final List<Integer> WEIGHTED_ROW_COUNTS = List.of(100, 500, 100, 100);

  /** Up to 800 writes/s in all. On two cores, replicas keep up with only a tenth of that. */
  private static final int WRITE_INTERVAL_MILLIS =
      Math.max(10, 200 / Runtime.getRuntime().availableProcessors());

  @TempDir Path directory;
  private final List<ReplicaSet> shards = new ArrayList<>();
  private final List<LocalMysql> killedServers = new ArrayList<>();
  private final AtomicLongArray writeCounts = new AtomicLongArray(SHARD_COUNT);
  private final ExecutorService writers = Executors.newCachedThreadPool();

  @AfterEach
  void stopProcesses() {
    writers.shutdownNow();
    shards.forEach(ReplicaSet::close);
    if (Files.exists(directory.resolve("cluster"))) {
      new LocalCluster(ClusterDirectory.open(directory.resolve("cluster"))).killAll();
    }
  }

  @Test
  @Timeout(900)
  void everyShardHasTheChangeOnceAndTheRevertRestoresIt() throws Exception {
    ClusterDirectory cluster = startCluster();
    LocalCluster nodes = new LocalCluster(cluster);
    Map<String, String> original = FollowedShard.readDefinitions(shards.getFirst().getPrimary());
    try (NettyEventLoop loop = NettyEventLoop.start(cluster, Credential.ADMIN, "test")) {
      RolloutClient client = new RolloutClient(loop, cluster.config());
      ControlClient control = new ControlClient(loop);
      String script = ADD_INDEX + ";\n" + ADD_COLUMN;

      // The primary commits, the replicas have only received that, and one of them takes over.
      String id =
          client
              .sendCommand(
                  new RouterRequest.StartRollout(
                      script, Duration.ofSeconds(4), 1, false, false, false))
              .rollouts()
              .getFirst()
              .id();
      waitUntilOnlyPrimaryCommits(0, "STOP REPLICA SQL_THREAD");
      shards.getFirst().waitUntilReceiving();
      shards.getFirst().getPrimary().kill();
      for (LocalMysql replica : shards.getFirst().getReplicas()) {
        replica.execute("START REPLICA SQL_THREAD");
        waitUntil(() -> countEvents(replica, ADD_INDEX) == 1);
      }
      killedServers.add(shards.getFirst().failOver());
      assertThat(client.waitForRollout(id, _ -> {}).status()).isEqualTo(RolloutStatus.PAUSED);
      assertThat(listViolations(List.of(ADD_INDEX, ADD_COLUMN)))
          .isNotEmpty()
          .allMatch(violation -> violation.matches("shard [123]: 0 times .*"));

      // The statement continues without its driver and its shard's leader.
      NodeName leader = control.findLeader(1);
      NodeName driver =
          NodeName.parse(
              client
                  .sendCommand(new RouterRequest.ResumeRollout(id, null, null))
                  .rollouts()
                  .getFirst()
                  .driver());
      waitUntil(() -> isExecuting(1));
      nodes.kill(driver);
      nodes.kill(leader);
      assertThat(isExecuting(1)).isTrue();

      // The primary dies in the middle of the statement.
      waitUntilExecutingAfter(1);
      killedServers.add(shards.get(2).failOver());

      // Only the lost primary has committed the statement.
      waitUntilOnlyPrimaryCommits(3, "STOP REPLICA IO_THREAD");
      killedServers.add(shards.get(3).failOver());

      Rollout rollout = client.waitForRollout(id, _ -> {});
      assertThat(rollout.status()).isEqualTo(RolloutStatus.DONE);
      assertThat(rollout.driver()).isNotEqualTo(driver.toString());
      assertThat(listViolations(List.of(ADD_INDEX, ADD_COLUMN))).isEmpty();
      Map<String, String> changed = FollowedShard.readDefinitions(shards.getFirst().getPrimary());
      assertThat(changed.get("item")).containsOnlyOnce("functional_index");
      assertThat(changed.get("vendor")).contains("`note`");
      assertDefinitions(changed);

      CommandResult stream = run("stream", "--from", "earliest", "--until", "now");
      assertThat(stream.errors()).contains("change " + id + ".0 has passed on");
      assertThat(
              stream
                  .output()
                  .lines()
                  .filter(event -> event.contains("\"changeId\":\"" + id + ".0\"")))
          .hasSize(SHARD_COUNT)
          .allMatch(event -> event.contains("\"gtid\":\""));

      run("rollout", "revert", id, "--wait").requireSuccess();
      assertThat(listViolations(List.of(ADD_INDEX, ADD_COLUMN, DROP_INDEX, DROP_COLUMN))).isEmpty();
      assertDefinitions(original);
      run("schema", "diff", "--exit-code").requireSuccess();
    }

    // The checker finds a repetition, which MySQL accepts.
    shards.get(3).getPrimary().execute("USE shop", "TRUNCATE item", ADD_INDEX);
    assertThat(listViolations(List.of(ADD_INDEX)))
        .containsExactly("shard 3: 2 times " + ADD_INDEX, "shard 3: 2 times " + ADD_INDEX);
  }

  private ClusterDirectory startCluster() throws Exception {
    StringBuilder yaml =
        new StringBuilder("database: shop\nuser: schemalog\npassword_file: secret\nshards:\n");
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      ReplicaSet mysql = new ReplicaSet(directory);
      shards.add(mysql);
      mysql.start("shop");
      mysql
          .getPrimary()
          .execute(
              "USE shop",
              "CREATE TABLE item (id INT PRIMARY KEY, weight INT, counter INT)",
              "CREATE TABLE other LIKE item",
              "CREATE TABLE vendor (id INT PRIMARY KEY)",
              "INSERT INTO vendor VALUES (1)",
              """
              INSERT INTO item WITH RECURSIVE ids (id) AS (SELECT 1 UNION SELECT id + 1 FROM ids WHERE id < %d)
              SELECT -id, 10000000, 0 FROM ids
              """
                  .formatted(WEIGHTED_ROW_COUNTS.get(shard)));
      FollowedShard.grantRollouts(mysql);
      yaml.append("  - ").append(mysql.getAddresses()).append('\n');
    }
    Files.writeString(directory.resolve("secret"), ReplicaSet.PASSWORD);
    Path file = Files.writeString(directory.resolve("mysql.yaml"), yaml);
    String basePort = "" + FreePorts.reservePorts(30);
    run("cluster", "up", "--mysql", file.toString(), "--routers", "2", "--base-port", basePort)
        .requireSuccess();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      int index = shard;
      // MySQL blocks the writes to item while it builds the index.
      writers.execute(() -> writeUntilInterrupted(index, "item"));
      writers.execute(() -> writeUntilInterrupted(index, "other"));
    }
    return ClusterDirectory.open(directory.resolve("cluster"));
  }

  private void writeUntilInterrupted(int shard, String table) {
    try {
      while (true) {
        try (MysqlSession session = new MysqlSession(shards.get(shard).getPrimary())) {
          while (true) {
            session.execute(
                "INSERT INTO shop.%s (id, weight, counter) VALUES (%d, 1, 0) ON DUPLICATE KEY UPDATE counter = counter + 1"
                    .formatted(table, writeCounts.get(shard) % 100));
            writeCounts.incrementAndGet(shard);
            Thread.sleep(WRITE_INTERVAL_MILLIS);
          }
        } catch (SQLException _) {
          Thread.sleep(10);
        }
      }
    } catch (InterruptedException _) {
      // The test has ended.
    }
  }

  /** Runs {@code replicaCommand} during the statement, so that no replica executes it. */
  private void waitUntilOnlyPrimaryCommits(int shard, String replicaCommand) throws Exception {
    ReplicaSet mysql = shards.get(shard);
    waitUntil(() -> isExecuting(shard));
    for (LocalMysql replica : mysql.getReplicas()) {
      replica.execute(replicaCommand);
    }
    waitUntil(() -> countEvents(mysql.getPrimary(), ADD_INDEX) == 1);
    for (LocalMysql replica : mysql.getReplicas()) {
      assertThat(countEvents(replica, ADD_INDEX)).isZero();
    }
  }

  /**
   * Waits until the shard after {@code previousShard} executes the statement. The timeout starts
   * when the primary and then the replicas of {@code previousShard} have built the index, which
   * takes a time that depends only on MySQL's release and the CPU.
   */
  private void waitUntilExecutingAfter(int previousShard) throws SQLException {
    Deadline deadline = Deadline.after(NEXT_SHARD_TIMEOUT);
    while (!isExecuting(previousShard + 1)) {
      for (LocalMysql server : shards.get(previousShard).getServers()) {
        if (isExecuting(server)) {
          deadline = Deadline.after(NEXT_SHARD_TIMEOUT);
        }
      }
      assertThat(deadline.hasPassed()).as("timed out after shard %d", previousShard).isFalse();
      Futures.sleep(Duration.ofMillis(50));
    }
  }

  private boolean isExecuting(int shard) throws SQLException {
    return isExecuting(shards.get(shard).getPrimary());
  }

  private static boolean isExecuting(LocalMysql server) throws SQLException {
    try (MysqlSession session = new MysqlSession(server)) {
      return session.queryRows("SHOW FULL PROCESSLIST").stream()
          .anyMatch(row -> row.contains(ADD_INDEX) && row.contains("altering table"));
    }
  }

  /** Names each of {@code statements} that a live server's binary log does not have once. */
  private List<String> listViolations(List<String> statements) throws SQLException {
    List<String> violations = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      for (LocalMysql server : listCurrentServers(shard)) {
        for (String statement : statements) {
          long count = countEvents(server, statement);
          if (count != 1) {
            violations.add("shard %d: %d times %s".formatted(shard, count, statement));
          }
        }
      }
    }
    return violations;
  }

  /** Also requires that every shard still takes writes. */
  private void assertDefinitions(Map<String, String> expected) throws Exception {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      int index = shard;
      long writeCount = writeCounts.get(shard);
      waitUntil(() -> writeCounts.get(index) > writeCount);
      for (LocalMysql server : listCurrentServers(shard)) {
        assertThat(FollowedShard.readDefinitions(server)).as("shard %d", shard).isEqualTo(expected);
      }
    }
  }

  /** Returns the live servers, once they have all that the primary has now. */
  private List<LocalMysql> listCurrentServers(int shard) throws SQLException {
    LocalMysql primary = shards.get(shard).getPrimary();
    List<LocalMysql> servers = new ArrayList<>(shards.get(shard).getReplicas());
    servers.removeAll(killedServers);
    for (LocalMysql replica : servers) {
      ReplicaSet.waitUntilExecuted(replica, ReplicaSet.queryExecutedSet(primary));
    }
    servers.add(primary);
    return servers;
  }

  private static long countEvents(LocalMysql server, String statement) throws SQLException {
    long count = 0;
    try (MysqlSession session = new MysqlSession(server)) {
      for (List<String> file : session.queryRows("SHOW BINARY LOGS")) {
        count +=
            readEvents(session, file.getFirst()).stream()
                .filter(event -> event.getLast().contains(statement))
                .count();
      }
    }
    return count;
  }

  /** MySQL fails a read that reaches an event which it is still writing. */
  private static List<List<String>> readEvents(MysqlSession session, String file)
      throws SQLException {
    for (int attempt = 1; ; attempt++) {
      try {
        return session.queryRows("SHOW BINLOG EVENTS IN '" + file + "'");
      } catch (SQLException e) {
        if (attempt == MAX_READ_ATTEMPTS
            || !e.getMessage().contains("truncated in the middle of event")) {
          throw e;
        }
        Futures.sleep(Duration.ofMillis(20));
      }
    }
  }

  private CommandResult run(String... arguments) {
    return CommandResult.runSchemalog(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster", directory + "/cluster"))
            .toArray(String[]::new));
  }
}
