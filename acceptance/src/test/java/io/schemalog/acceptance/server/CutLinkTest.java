package io.schemalog.acceptance.server;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.workload.faults.PartitionableNetwork;
import io.schemalog.workload.monitor.MetricScraper;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A router that reaches the primary only through another server of its shard. */
final class CutLinkTest {
  private static final NodeName ROUTER = NodeName.router(0);

  private static PartitionableNetwork network;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path root) throws IOException {
    Settings settings =
        Settings.DEFAULTS
            .with("tls", "always")
            .with("query_timeout", "60s")
            .with("election_timeout", "20s");
    ClusterDirectory directory =
        ClusterInitializer.create(root.resolve("cluster"), FreePorts.createLayout(1, 2, settings));
    network = new PartitionableNetwork(directory);
    cluster = TestCluster.start(directory, System.getProperty("java.class.path"));
  }

  @AfterEach
  void healLinks() {
    network.heal(0, /* deliversHeldBytes= */ true);
    waitUntilTunnelCountIs(0);
    // A tunnel that is still open would hide the next test's cut.
    restartRouter();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
    network.close();
  }

  @Test
  void statementsAndTransactionsContinueAcrossACutAndItsRepair() throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE stock (id INT PRIMARY KEY, amount INT, note LONGTEXT)",
        "INSERT INTO stock VALUES (1, 0, '')");
    try (Connection stranded = cluster.connect("orders");
        Connection connection = cluster.connect("orders");
        Statement statement = connection.createStatement()) {
      stranded.setAutoCommit(false);
      queryRows(stranded, "SELECT id FROM stock WHERE id = 1 FOR UPDATE");
      NodeName primary = cluster.findPrimary(0);
      cutLink(ROUTER, primary);

      statement.execute("UPDATE stock SET amount = amount + 1 WHERE id = 1");
      assertThatThrownBy(() -> queryRows(stranded, "SELECT id FROM stock WHERE id = 1"))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("40001"));
      String note = "n".repeat(3 << 20);
      statement.execute("INSERT INTO stock VALUES (2, 0, '" + note + "')");
      assertThat(queryRows(connection, "SELECT note FROM stock WHERE id = 2").getFirst().length())
          .isEqualTo(note.length());
      statement.execute("ALTER TABLE stock DROP note");
      waitUntilTunnelCountIs(1);

      connection.setAutoCommit(false);
      statement.execute("UPDATE stock SET amount = amount + 10 WHERE id = 1");
      network.heal(0, /* deliversHeldBytes= */ true);
      waitUntilTunnelCountIs(0);
      connection.commit();

      assertThat(queryRows(connection, "SELECT * FROM stock WHERE id = 1")).containsExactly("1|11");
      assertThat(cluster.findPrimary(0)).isEqualTo(primary);
    }
  }

  @Test
  void writeWhoseResponseIsLostIsAppliedOnce() throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE counter (id INT PRIMARY KEY, amount INT)",
        "INSERT INTO counter VALUES (1, 0)");
    network.block(cluster.findPrimary(0).toString(), ROUTER.toString());

    cluster.execute("orders", "UPDATE counter SET amount = amount + 1 WHERE id = 1");

    assertThat(cluster.queryRows("orders", "SELECT amount FROM counter")).containsExactly("1");
  }

  @Test
  void routerThatStartsBehindACutFollowsTheSchemaAndChangesItsGateway() throws Exception {
    NodeName primary = cluster.findPrimary(0);
    List<NodeName> replicas = cluster.findReplicas(0);
    cutLink(ROUTER, primary);
    cutLink(ROUTER, replicas.getLast());
    restartRouter();

    try (Connection other = cluster.connect(1, "orders");
        Statement statement = other.createStatement()) {
      statement.execute("CREATE TABLE parcel (id INT PRIMARY KEY)");
      List<String> versions = queryRows(other, "SHOW SHARD VERSIONS");
      String position = versions.getFirst().substring(0, versions.getFirst().indexOf("|shard"));
      waitUntil(
          "the view is connected and has the change",
          () -> {
            String version = cluster.queryRows("orders", "SHOW SHARD VERSIONS").getFirst();
            return version.startsWith(position) && version.endsWith("|1");
          });
    }

    cluster.execute("orders", "INSERT INTO parcel VALUES (1)");
    cutLink(ROUTER, replicas.getFirst());
    network.unblock(ROUTER.toString(), replicas.getLast().toString());
    network.unblock(replicas.getLast().toString(), ROUTER.toString());
    cluster.execute("orders", "INSERT INTO parcel VALUES (2)");
    assertThat(cluster.queryRows("orders", "SELECT id FROM parcel")).containsExactly("1", "2");
  }

  private static void cutLink(NodeName first, NodeName second) {
    network.cutLink(first.toString(), second.toString());
  }

  private static void restartRouter() {
    cluster.getNodes().kill(ROUTER);
    cluster.getNodes().start(ROUTER);
    cluster.waitUntilServing();
  }

  private static void waitUntilTunnelCountIs(int count) {
    MetricScraper scraper = new MetricScraper(cluster.getDirectory());
    waitUntil(
        "the router has " + count + " tunnels",
        () ->
            scraper
                .readLines(ROUTER, "/metrics")
                .anyMatch(line ->
                    line.matches("schemalog_router_tunneled_servers " + count + "(\\.0)?")));
  }
}
