package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.TestCluster.waitUntil;
import static io.schemalog.acceptance.routing.SqlAssertions.execute;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.MysqlFile;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.workload.faults.PartitionableNetwork;
import io.schemalog.workload.mysql.ReplicaSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One MySQL shard, whose last replica has another host name and so is in another zone. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlZonesTest {
  private static ReplicaSet mysql;
  private static PartitionableNetwork network;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path root) throws Exception {
    mysql = new ReplicaSet(root);
    mysql.start("orders");
    mysql
        .getPrimary()
        .execute(
            "CREATE USER shop IDENTIFIED BY '" + ReplicaSet.PASSWORD + "'",
            "GRANT ALL ON orders.* TO shop",
            "CREATE TABLE orders.stock (id INT PRIMARY KEY, amount INT)",
            "INSERT INTO orders.stock VALUES (1, 0)");
    mysql.waitForReplicas();
    Files.writeString(root.resolve("mysql.secret"), ReplicaSet.PASSWORD);
    Path file =
        Files.writeString(
            root.resolve("mysql.yaml"),
            """
            database: orders
            user: schemalog
            password_file: mysql.secret
            shards: [[%s, %s, "localhost:%d"]]
            zones: {east: [127.0.0.1], west: [localhost]}
            placement: [{tables: ["*"], shard: 0}]
            accounts: [{name: shop, password_file: mysql.secret}]
            """
                .formatted(
                    mysql.getAddresses().get(0),
                    mysql.getAddresses().get(1),
                    mysql.getAddresses().get(2).port()));
    Settings settings =
        Settings.DEFAULTS.with("query_executors", "routers").with("query_timeout", "60s");
    ClusterDirectory directory =
        ClusterInitializer.create(
            root.resolve("cluster"), FreePorts.createLayout(1, 1, settings), MysqlFile.read(file));
    network = new PartitionableNetwork(directory, PartitionableNetwork.Scope.NODES_AND_MYSQL);
    cluster = TestCluster.start(directory, System.getProperty("java.class.path"));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
    network.close();
    mysql.close();
  }

  @Test
  void replicaReadsStayInTheRoutersZoneWhileItHasAReplica() throws Exception {
    try (Connection connection = connect("orders@replica")) {
      mysql.getReplicas().getFirst().execute("STOP REPLICA");
      waitUntil("the remote replica answers", () -> listPorts(connection).equals(getPort(2)));
      mysql.getReplicas().getFirst().execute("START REPLICA");
      waitUntil("only the local replica answers", () -> listPorts(connection).equals(getPort(1)));
    }
  }

  @Test
  void routerThatCannotReachThePrimaryUsesTheServerThatCan() throws Exception {
    String primary = mysql.getAddresses().getFirst().toString();
    try (Connection connection = connect("orders")) {
      execute(connection, "UPDATE stock SET amount = amount + 1 WHERE id = 1");
      List.of("router0", "shard0-a").forEach(node -> network.cutLink(node, primary));
      network.cutLink("router0", "shard0-b");

      execute(
          connection,
          "UPDATE stock SET amount = amount + 10 WHERE id = 1",
          "BEGIN",
          "UPDATE stock SET amount = amount + 100 WHERE id = 1",
          "COMMIT");
      assertThat(queryRows(connection, "SELECT amount FROM stock")).containsExactly("111");
      network.heal(0, /* deliversHeldBytes= */ true);

      assertThat(queryRows(connection, "SELECT amount FROM stock FOR SHARE"))
          .containsExactly("111");
    }
  }

  /** Returns the ports of the servers that answer ten reads. */
  private static Set<String> listPorts(Connection connection) throws SQLException {
    Set<String> ports = new HashSet<>();
    for (int count = 0; count < 10; count++) {
      ports.addAll(queryRows(connection, "SELECT @@port FROM stock"));
    }
    return ports;
  }

  private static Set<String> getPort(int server) {
    return Set.of(Integer.toString(mysql.getAddresses().get(server).port()));
  }

  private static Connection connect(String database) throws SQLException {
    return DriverManager.getConnection(
        cluster.getJdbcUrl(0, database), "shop", ReplicaSet.PASSWORD);
  }
}
