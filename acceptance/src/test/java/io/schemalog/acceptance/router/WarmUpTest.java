package io.schemalog.acceptance.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.cluster.NodeName;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

final class WarmUpTest {
  @Test
  void restartedRouterReadsEveryTableAndRecordsNoUse() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1)) {
      for (int index = 0; index < 100; index++) {
        cluster.execute("orders", "CREATE TABLE t" + index + " (id INT PRIMARY KEY, a INT)");
      }
      cluster.execute(
          "orders",
          "INSERT INTO t0 (id) VALUES (7)",
          "CREATE TABLE `odd``%s` (`k``ey` VARCHAR(20) PRIMARY KEY)",
          "INSERT INTO `odd``%s` VALUES ('1 OR 1')");

      assertThat(restartRouterAndReadMetrics(cluster))
          .as("one scan for each table, and two lookups of the integer key")
          .contains("router_queries_total{kind=\"select\"} 103.0");
      assertThat(
              cluster
                  .runCommand("rollout", "start", "--dry-run", "--sql", "ALTER TABLE t0 DROP a")
                  .output())
          .contains("column t0.a: last used never");
    }
  }

  @Test
  void tablesThatOtherShardsLackCauseNoError() throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      for (int index = 0; index < 100; index++) {
        cluster.execute("orders:0", "CREATE TABLE t" + index + " (id INT PRIMARY KEY)");
      }
      assertThat(restartRouterAndReadMetrics(cluster))
          .contains("router_errors_total{error=\"schema_mismatch\"} 0.0");
    }
  }

  @Test
  void textKeysOfDigitsCauseNoError() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1)) {
      for (int index = 0; index < 100; index++) {
        cluster.execute("orders:0", "CREATE TABLE t" + index + " (code VARCHAR(20) PRIMARY KEY)");
      }
      cluster.execute("orders", "INSERT INTO t0 VALUES ('1000')");
      assertThat(restartRouterAndReadMetrics(cluster).lines())
          .filteredOn(line -> line.startsWith("schemalog_router_errors_total"))
          .isNotEmpty()
          .allMatch(line -> line.endsWith(" 0.0"));
    }
  }

  private static String restartRouterAndReadMetrics(TestCluster cluster) throws Exception {
    NodeName router = NodeName.router(0);
    cluster.getNodes().stop(router);
    cluster.getNodes().start(router);
    cluster.waitUntilServing();
    var address = cluster.getDirectory().config().getNode(router).httpAddress();
    try (var metrics = URI.create("http://" + address + "/metrics").toURL().openStream()) {
      return new String(metrics.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
