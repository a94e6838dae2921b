package io.schemalog.acceptance.recovery;

import static io.schemalog.acceptance.CommandResult.runSchemalog;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.JavaCommand;
import io.schemalog.launcher.LaunchException;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.launcher.NodePorts;
import io.schemalog.launcher.RollingRestart;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands on machines with a busy port, a single secret, or a process without servers. */
final class OperatorCommandTest {
  @Test
  void adminSecretAloneReadsTheStream(@TempDir Path machine) throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1)) {
      cluster.execute("orders", "CREATE TABLE item (id INT PRIMARY KEY)");
      Files.createDirectory(machine.resolve("secrets"));
      for (String name : List.of("cluster.yaml", "secrets/admin.secret")) {
        Files.copy(cluster.getDirectory().path().resolve(name), machine.resolve(name));
      }
      assertThat(
              runSchemalog("stream", "--from=earliest", "--until=now", "--cluster=" + machine)
                  .requireSuccess())
          .contains("item");
    }
  }

  @Test
  void upWritesNoSettingIfAPortIsBusy() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1);
        ServerSocket socket = new ServerSocket()) {
      cluster.getNodes().stopAll();
      NodeConfig server = cluster.getDirectory().config().getNode(NodeName.server(0, 0));
      NodePorts.requireFree(server);
      socket.bind(server.address().resolve());
      Path file = ClusterDirectory.getClusterFile(cluster.getDirectory().path());
      String content = Files.readString(file);

      assertThat(cluster.runCommand("cluster", "up", "--set", "log_retention=1m").errors())
          .contains("cannot listen");
      assertThat(file).hasContent(content);
    }
  }

  @Test
  void restartDoesNotStartARouterThatWasStoppedMeanwhile() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1);
        NettyEventLoop loop =
            NettyEventLoop.start(cluster.getDirectory(), Credential.ADMIN, "test")) {
      NodeName router = NodeName.router(0);
      RollingRestart restart =
          new RollingRestart(
              loop,
              Duration.ofMinutes(1),
              step -> {
                if (step.startsWith("Restarting")) {
                  cluster.getNodes().stop(router);
                }
              });

      assertThatThrownBy(() -> restart.restartNodes(List.of(router)))
          .isInstanceOf(LaunchException.class);
      assertThat(cluster.getNodes().findProcess(router)).isEmpty();
    }
  }

  @Test
  void packedProcessEndsWhenItsLastServerMoves() throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1, "servers_per_process=2")) {
      List<NodeName> servers = cluster.getNodes().findNodesOfProcess(NodeName.server(0, 0));
      ProcessHandle process = cluster.getNodes().findProcess(servers.getFirst()).orElseThrow();
      try {
        for (NodeName server : servers) {
          assertThat(process.isAlive()).isTrue();
          cluster.getNodes().abort(server);
          cluster.getNodes().detachFromProcess(server);
        }
        TestCluster.waitUntil("the process has ended", () -> !process.isAlive());
      } finally {
        process.destroyForcibly();
      }
    }
  }

  @Test
  void wholeProcessTakesOverAServerThatRunsAlone() throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1, "servers_per_process=2")) {
      LocalCluster nodes = cluster.getNodes();
      NodeName first = NodeName.server(0, 0);
      NodeName moved = nodes.findNodesOfProcess(first).getLast();
      cluster
          .runCommand(
              "cluster",
              "replace",
              moved.toString(),
              "--address=127.0.0.1:" + FreePorts.reservePorts(2))
          .requireSuccess();
      nodes.stopProcess(first);

      try (ServerSocket occupied = new ServerSocket()) {
        occupied.bind(cluster.getDirectory().config().getNode(first).address().resolve());
        assertThat(cluster.runCommand("server", first.toString(), "--whole-process").errors())
            .contains("cannot listen");
        assertThat(nodes.findProcess(moved)).as("the server after a refused takeover").isPresent();
      }

      assertTakeover(cluster, first, moved);
    }
  }

  @Test
  void wholeProcessTakesOverServersThatAllRunAlone() throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1, "servers_per_process=2")) {
      List<NodeName> servers = cluster.getNodes().findNodesOfProcess(NodeName.server(0, 0));
      for (NodeName server : servers) {
        cluster
            .runCommand(
                "cluster",
                "replace",
                server.toString(),
                "--address=127.0.0.1:" + FreePorts.reservePorts(2))
            .requireSuccess();
      }

      assertTakeover(cluster, servers.getFirst(), servers.getLast());
    }
  }

  private static void assertTakeover(TestCluster cluster, NodeName first, NodeName moved)
      throws Exception {
    Process unit =
        new ProcessBuilder(
                JavaCommand.createSchemalogCommand(
                    "server",
                    first.toString(),
                    "--whole-process",
                    "--cluster=" + cluster.getDirectory().path()))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      TestCluster.waitUntil(
          "the unit runs both servers",
          () -> cluster.getNodes().findNodesOfProcess(first).contains(moved));
    } finally {
      unit.destroy();
      unit.waitFor();
    }
  }
}
