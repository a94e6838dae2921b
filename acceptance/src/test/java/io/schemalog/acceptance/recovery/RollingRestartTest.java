package io.schemalog.acceptance.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mysql.cj.conf.PropertySet;
import com.mysql.cj.protocol.StandardSocketFactory;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.ClusterLayout;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import java.net.Socket;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RollingRestartTest {
  private static final int SERVER_SHUTDOWN = 1053;
  private static final String[] CREATE_COUNTERS = {
    "CREATE TABLE counter (id INT PRIMARY KEY, total INT)",
    "INSERT INTO counter VALUES (0, 0)",
    "INSERT INTO counter VALUES (1, 0)",
    "INSERT INTO counter VALUES (2, 0)",
    "INSERT INTO counter VALUES (3, 0)"
  };

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void clientOnlyReconnectsAndEveryWriteAppliesOnce(int serversPerProcess) throws Exception {
    try (TestCluster cluster =
        TestCluster.start(2, 2, "servers_per_process=" + serversPerProcess)) {
      cluster.execute("orders", CREATE_COUNTERS);
      List<Long> oldProcessIds = listProcessIds(cluster);
      CompletableFuture<CommandResult> restart =
          CompletableFuture.supplyAsync(() -> cluster.runCommand("cluster", "restart"));
      int writeCount = 0;
      int connectionCount = 0;
      while (!restart.isDone()) {
        try (Connection connection = cluster.connect(connectionCount++ % 2, "orders");
            Statement statement = connection.createStatement()) {
          for (; !restart.isDone(); writeCount++) {
            statement.execute("UPDATE counter SET total = total + 1 WHERE id = " + writeCount % 4);
          }
        } catch (SQLException e) {
          assertThat(e.getErrorCode()).as(e.toString()).isEqualTo(SERVER_SHUTDOWN);
        }
      }
      assertThat(restart.join().exitStatus()).as(restart.join().toString()).isZero();
      assertThat(connectionCount).isEqualTo(3);
      assertThat(listProcessIds(cluster)).doesNotContainAnyElementsOf(oldProcessIds);
      assertThat(cluster.queryRows("orders", "SELECT SUM(total) FROM counter"))
          .containsExactly(Integer.toString(writeCount));
    }
  }

  @Test
  void stoppingRouterLetsATransactionCommitAndThenExecutesNothing() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 2)) {
      cluster.execute("orders", CREATE_COUNTERS);
      try (Connection connection = cluster.connect(1, "orders");
          Statement statement = connection.createStatement()) {
        statement.execute("BEGIN");
        statement.execute("UPDATE counter SET total = 1 WHERE id = 0");
        cluster.getNodes().findProcess(NodeName.router(1)).orElseThrow().destroy();
        TestCluster.waitUntil("router1 refuses connections", () -> !acceptsConnections(cluster, 1));
        statement.execute("COMMIT");
        // An error that was sent meanwhile would never reach the application.
        Thread.sleep(200);
        assertThatThrownBy(() -> statement.execute("UPDATE counter SET total = 2 WHERE id = 0"))
            .isInstanceOfSatisfying(
                SQLException.class, e -> assertThat(e.getErrorCode()).isEqualTo(SERVER_SHUTDOWN));
      }
      assertThat(cluster.queryRows("orders", "SELECT total FROM counter WHERE id = 0"))
          .containsExactly("1");
    }
  }

  /** Keeps urgent data in the stream, as a device that clears the urgent flag does. */
  public static final class InlineSocketFactory extends StandardSocketFactory {
    @Override
    protected Socket createSocket(PropertySet properties) {
      Socket socket = new Socket();
      assertThatCode(() -> socket.setOOBInline(true)).doesNotThrowAnyException();
      return socket;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void connectionThatIsIdleUntilTheRouterHasStoppedGetsTheShutdownError(boolean usesTls)
      throws Exception {
    Class<?> sockets = usesTls ? InlineSocketFactory.class : StandardSocketFactory.class;
    try (TestCluster cluster = TestCluster.start(1, 2, usesTls ? "tls=always" : "tls=auto");
        Connection connection = cluster.connect(1, "orders", "socketFactory=" + sockets.getName());
        Statement statement = connection.createStatement()) {
      ProcessHandle router = cluster.getNodes().findProcess(NodeName.router(1)).orElseThrow();
      router.destroy();
      TestCluster.waitUntil(
          "router1 has stopped",
          () -> cluster.getNodes().findProcess(NodeName.router(1)).isEmpty());

      assertThatThrownBy(() -> statement.execute("SELECT 1"))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getErrorCode()).isEqualTo(SERVER_SHUTDOWN));
    }
  }

  @Test
  void hostRestartsOnlyWhileItsShardsAreWholeAndRegainsItsPrimaries() throws Exception {
    Settings settings = Settings.DEFAULTS.with("rebalance_delay", "1s");
    List<String> hosts = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");
    ClusterLayout layout =
        new ClusterLayout(2, 1, hosts, FreePorts.createLayout(2, 1, settings).basePort(), settings);
    try (TestCluster cluster =
        TestCluster.start(
            ClusterInitializer.create(Files.createTempDirectory("schemalog-test"), layout),
            System.getProperty("java.class.path"))) {
      List<Long> oldProcessIds = listProcessIds(cluster);
      assertThat(cluster.runCommand("cluster", "restart", "--host", hosts.get(1)).exitStatus())
          .isZero();
      assertThat(listProcessIds(cluster).stream().filter(oldProcessIds::contains)).hasSize(5);
      for (NodeName first : List.of(NodeName.server(0, 0), NodeName.server(1, 0))) {
        TestCluster.waitUntil(
            first + " is primary", () -> cluster.findPrimary(first.shard()).equals(first));
      }

      cluster.getNodes().kill(NodeName.server(0, 0));
      NodeName second = NodeName.server(0, 1);
      TestCluster.waitUntil(second + " is primary", () -> cluster.findPrimary(0).equals(second));
      ProcessHandle process = cluster.getNodes().findProcess(second).orElseThrow();
      CommandResult refusal =
          cluster.runCommand("cluster", "restart", "--host", hosts.get(1), "--timeout", "1s");
      assertThat(refusal.exitStatus()).isOne();
      assertThat(refusal.toString()).contains("shard0-a does not answer");
      assertThat(cluster.getNodes().findProcess(second)).contains(process);
    }
  }

  private static boolean acceptsConnections(TestCluster cluster, int router) {
    try (Connection _ = cluster.connect(router, "orders")) {
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  private static List<Long> listProcessIds(TestCluster cluster) {
    return cluster.getDirectory().config().nodes().stream()
        .map(node -> cluster.getNodes().findProcess(node.name()).orElseThrow().pid())
        .toList();
  }
}
