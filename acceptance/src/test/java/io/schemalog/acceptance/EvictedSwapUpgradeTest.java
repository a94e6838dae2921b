package io.schemalog.acceptance;

import static io.schemalog.acceptance.TestCluster.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An upgrade of shards that have evicted changes, while one of them has swapped two tables. */
@RequiresTool(ExternalTool.RELEASE_0_4_1)
class EvictedSwapUpgradeTest {
  private static final int ROW_COUNT = 20;
  private static final int PRUNED_STATUS = 3;
  private static final int CHECKPOINT_WRITE_COUNT = 150;
  private static final String QUERY = "SELECT DISTINCT origin FROM price";

  @TempDir private Path root;

  @Test
  void unfinishedSwapIsRefusedUntilItEnds() throws Exception {
    try {
      runEarlierRelease(
              "cluster",
              "up",
              "--shards=2",
              "--base-port=" + FreePorts.reservePorts(20),
              "--set=server_heap=64MB",
              "--set=log_retention=1s")
          .requireSuccess();
      for (String table : List.of("price", "price_next", "filler")) {
        execute("orders", "CREATE TABLE " + table + " (id INT PRIMARY KEY, origin MEDIUMTEXT)");
        for (int key = 0; key < ROW_COUNT; key++) {
          execute("orders", "INSERT INTO %s VALUES (%d, '%s')".formatted(table, key, table));
        }
      }
      evictHistory(0);
      evictHistory(1);
      runEarlierRelease(
              "rollout",
              "start",
              "--duration=0s",
              "--wait",
              "--allow-breaking",
              "--pause-after=1",
              "--sql=RENAME TABLE price TO swap, price_next TO price, swap TO price_next")
          .requireSuccess();
    } finally {
      var _ = runEarlierRelease("cluster", "down");
    }

    try (TestCluster cluster =
        TestCluster.start(openDirectory(), System.getProperty("java.class.path"))) {
      assertThatThrownBy(() -> cluster.queryRows("orders", QUERY))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getErrorCode()).isEqualTo(9001))
          .hasMessageContaining("only some have swapped table 'price'");
      assertThat(cluster.queryRows("orders", "SELECT COUNT(*) FROM filler"))
          .containsExactly(String.valueOf(ROW_COUNT));

      cluster.runCommand("rollout", "resume", "r4", "--wait").requireSuccess();

      assertThat(cluster.queryRows("orders", QUERY)).containsExactly("price_next");
    }
  }

  private void evictHistory(int shard) {
    String database = "orders:" + shard;
    waitUntil(
        "shard " + shard + " has evicted a change",
        () -> {
          for (int count = 0; count < 20; count++) {
            tryExecute(
                database,
                "CREATE TABLE padding (id INT /* " + "x".repeat(50_000) + " */ PRIMARY KEY)");
            tryExecute(database, "DROP TABLE padding");
          }
          return runEarlierRelease("history", "--table=price", "--shard=" + shard).exitStatus()
              == PRUNED_STATUS;
        });
    // Without a checkpoint, the new release would replay the evicted changes from the log.
    for (int count = 0; count < CHECKPOINT_WRITE_COUNT; count++) {
      String sql =
          "UPDATE filler SET origin = '" + count + "x".repeat(200_000) + "' ORDER BY id LIMIT 1";
      waitUntil("shard " + shard + " has saved a row", () -> tryExecute(database, sql));
    }
  }

  /** Returns false after a refusal, such as that of a shard whose history is full. */
  private boolean tryExecute(String database, String sql) {
    try {
      execute(database, sql);
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  private void execute(String database, String sql) throws SQLException {
    ClusterDirectory directory = openDirectory();
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:mysql://%s/%s"
                    .formatted(
                        directory.config().getNode(NodeName.router(0)).address(),
                        database.replace(":", "%3A")),
                ClusterDirectory.APPLICATION_USER,
                directory.getSecret(Credential.APPLICATION));
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private ClusterDirectory openDirectory() {
    return ClusterDirectory.open(root.resolve("cluster"));
  }

  private CommandResult runEarlierRelease(String... arguments) {
    List<String> words = new ArrayList<>(List.of(requireNonNull(System.getenv("SCHEMALOG_0_4_1"))));
    words.addAll(List.of(arguments));
    words.add("--cluster=" + root.resolve("cluster"));
    return CommandResult.run(words);
  }
}
