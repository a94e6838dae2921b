package io.schemalog.acceptance.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.tracker.ClusterView;
import io.schemalog.workload.faults.PartitionableNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Views and rollout commands while router0 is cut off from the servers. */
class IsolatedRouterTest {
  private static final NodeName ROUTER = NodeName.router(0);

  private PartitionableNetwork network;
  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path root) throws IOException {
    ClusterDirectory directory =
        ClusterInitializer.create(
            root.resolve("cluster"), FreePorts.createLayout(1, 2, Settings.DEFAULTS));
    network = new PartitionableNetwork(directory);
    cluster = TestCluster.start(directory, System.getProperty("java.class.path"));
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
    network.close();
  }

  @Test
  void routerThatOnlyReceivesReportsItselfDisconnected() throws Exception {
    cluster.execute("orders", "CREATE TABLE parcel (id INT PRIMARY KEY)");
    NodeName.serversOf(0).forEach(server -> network.block(ROUTER.toString(), server.toString()));
    try (Connection connection = cluster.connect(1, "orders");
        Statement statement = connection.createStatement()) {
      statement.execute("ALTER TABLE parcel ADD weight INT");
      String currentVersion = TestCluster.queryRows(connection, "SHOW SHARD VERSIONS").getFirst();
      Futures.sleep(ClusterView.MAX_STALENESS);
      assertThat(cluster.queryRows("orders", "SHOW SHARD VERSIONS").getFirst()).endsWith("|0");

      network.heal(0, true);
      TestCluster.waitUntil(
          ROUTER + " is connected",
          () -> cluster.queryRows("orders", "SHOW SHARD VERSIONS").getFirst().endsWith("|1"));
      assertThat(cluster.queryRows("orders", "SHOW SHARD VERSIONS").getFirst())
          .startsWith(currentVersion.substring(0, currentVersion.indexOf("|shard")));
    }
  }

  @Test
  void rolloutStartsOnceThroughAnotherRouter() throws Exception {
    RolloutClient rollouts = cluster.getRollouts();
    for (NodeName server : NodeName.serversOf(0)) {
      network.block(ROUTER.toString(), server.toString());
      network.block(server.toString(), ROUTER.toString());
    }

    Rollout started =
        cluster.startRollout("CREATE TABLE parcel (id INT PRIMARY KEY)", Duration.ZERO, false);

    assertThat(started.driver()).isEqualTo("router1");
    assertThat(rollouts.waitForRollout(started.id(), _ -> {}).status())
        .isEqualTo(RolloutStatus.DONE);
    network.heal(0, false);
    waitUntilRouterServes();
    assertThat(rollouts.listRollouts()).extracting(Rollout::id).containsExactly(started.id());
  }

  @Test
  void concurrentAttemptsOfOneStartCreateOneRollout() {
    RouterRequest request =
        new RouterRequest.StartRollout(
            "CREATE TABLE IF NOT EXISTS parcel (id INT PRIMARY KEY)",
            Duration.ZERO,
            0,
            false,
            false,
            false);
    try (NettyEventLoop loop =
        NettyEventLoop.start(cluster.getDirectory(), Credential.ADMIN, "test")) {
      RpcClient<RouterRequest, RouterResponse> rpc = new RpcClient<>(loop, RouterRequest.PROTOCOL);

      assertThat(
              rpc.callAll(List.of(ROUTER, NodeName.router(1)), request, Duration.ofMinutes(1))
                  .values())
          .map(response -> ((RouterResponse.Rollouts) response).rollouts().getFirst().id())
          .containsExactly("r1", "r1");
    }
    assertThat(cluster.getRollouts().listRollouts()).hasSize(1);
  }

  private void waitUntilRouterServes() {
    TestCluster.waitUntil(
        ROUTER + " serves",
        () ->
            cluster.getRollouts().getRouterStatuses(List.of(ROUTER)).values().stream()
                .anyMatch(status -> status.problem() == null));
  }
}
