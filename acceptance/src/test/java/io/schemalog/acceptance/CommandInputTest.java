package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.cluster.NodeName;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Commands give no partial answer because of their arguments' form or an outdated source. */
final class CommandInputTest {
  @Test
  void streamSelectsATableAfterASpace() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1)) {
      createTable(cluster, "invoice");
      createTable(cluster, "item");
      assertThat(
              cluster
                  .runCommand(
                      "stream", "--from", "snapshot", "--until", "now", "--tables", "invoice, item")
                  .requireSuccess()
                  .lines())
          .filteredOn(line -> line.contains("\"op\":\"r\""))
          .hasSize(2);
    }
  }

  @Test
  void diffComparesNoShardWithoutAPrimary() throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      NodeName primary = cluster.findPrimary(1);
      List<NodeName> replicas = cluster.findReplicas(1);
      cluster
          .runCommand("replica", "delay", replicas.getFirst().toString(), "10m")
          .requireSuccess();
      cluster.execute("orders:1", "CREATE TABLE stray (id INT PRIMARY KEY)");
      // In the other order, the replicas could elect the delayed one between the two kills.
      cluster.getNodes().kill(replicas.getLast());
      cluster.getNodes().kill(primary);
      assertThat(cluster.runCommand("schema", "diff").errors())
          .contains("shards 1", "were not compared");
    }
  }

  private static void createTable(TestCluster cluster, String name) throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE " + name + " (id INT PRIMARY KEY)",
        "INSERT INTO " + name + " VALUES (1)");
  }
}
