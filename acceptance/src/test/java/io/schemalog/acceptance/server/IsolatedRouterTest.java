package io.schemalog.acceptance.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rollout commands while router0, which reaches the servers through relays, is cut off. */
class IsolatedRouterTest {
  private static final NodeName ROUTER = NodeName.router(0);

  private final List<TcpRelay> relays = new ArrayList<>();
  private TestCluster cluster;
  private LocalCluster launcher;

  @BeforeEach
  void startCluster(@TempDir Path root) throws IOException {
    ClusterDirectory shared =
        ClusterInitializer.create(
            root.resolve("shared"), FreePorts.createLayout(1, 2, Settings.DEFAULTS));
    ClusterConfig config = shared.config();
    for (NodeName server : NodeName.serversOf(0)) {
      relays.add(new TcpRelay(config.getNode(server).address()));
      config = config.withNode(new NodeConfig(server, relays.getLast().getAddress(), 0));
    }
    Path routerDirectory = root.resolve(ROUTER.toString());
    FileTrees.copy(shared.path(), routerDirectory);
    launcher =
        new LocalCluster(ClusterInitializer.update(ClusterDirectory.open(routerDirectory), config));
    cluster = TestCluster.start(shared, System.getProperty("java.class.path"));
    cluster.getNodes().kill(ROUTER);
    launcher.start(ROUTER);
    waitUntilRouterServes();
  }

  @AfterEach
  void stopCluster() throws IOException {
    launcher.killAll();
    cluster.close();
    for (TcpRelay relay : relays) {
      relay.close();
    }
  }

  @Test
  void rolloutStartsOnceThroughAnotherRouter() throws Exception {
    RolloutClient rollouts = cluster.getRollouts();
    setConnected(false);

    Rollout started =
        rollouts.startRollout("CREATE TABLE parcel (id INT PRIMARY KEY)", Duration.ZERO, false);

    assertThat(started.driver()).isEqualTo("router1");
    assertThat(rollouts.waitForRollout(started.id(), _ -> {}).status())
        .isEqualTo(RolloutStatus.DONE);
    setConnected(true);
    waitUntilRouterServes();
    assertThat(rollouts.listRollouts()).extracting(Rollout::id).containsExactly(started.id());
  }

  @Test
  void concurrentAttemptsOfOneStartCreateOneRollout() {
    RouterRequest request =
        new RouterRequest.RepeatableStart(
            7,
            new RouterRequest.StartRollout(
                "CREATE TABLE IF NOT EXISTS parcel (id INT PRIMARY KEY)",
                Duration.ZERO,
                0,
                false,
                false));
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

  private void setConnected(boolean connected) throws IOException {
    for (TcpRelay relay : relays) {
      relay.setConnected(connected);
    }
  }
}
