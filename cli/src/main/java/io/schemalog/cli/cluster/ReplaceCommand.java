package io.schemalog.cli.cluster;

import static java.util.Objects.requireNonNull;

import io.schemalog.cli.ClusterOption;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.launcher.NodePorts;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cluster replace}: gives up a server's data and starts its next generation, empty. */
@Command(
    name = "replace",
    description = {
      "Gives up a lost server's data and lets an empty one take its place.",
      "On several machines, run it on the new server's, then copy cluster.yaml to the others."
    },
    footer = "%nExample:%n  schemalog cluster replace shard3-b --address db7:13400")
final class ReplaceCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Parameters(paramLabel = "NODE", description = "The lost server.")
  private @Nullable NodeName node;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description = "The new server's address (default: unchanged).")
  private @Nullable Address address;

  @Override
  public void run() {
    NodeName server = requireNonNull(node);
    if (!server.isServer()) {
      throw new IllegalArgumentException(
          server + " holds no data; start it again with 'cluster start'");
    }
    ClusterDirectory directory = cluster.open();
    NodeConfig previous = directory.config().getNode(server);
    ClusterConfig config =
        directory
            .config()
            .withNode(
                new NodeConfig(
                    server,
                    Objects.requireNonNullElse(address, previous.address()),
                    previous.generation() + 1));
    if (config.usesTls() != directory.usesTls()) {
      throw new IllegalArgumentException(
          "a cluster on loopback cannot move a server to " + address);
    }
    ClusterInitializer.requireValid(directory, config);
    NodeConfig replacement = config.getNode(server);
    boolean isLocal = NodePorts.isLocal(replacement.address().host());
    boolean holdsPorts =
        replacement.address().equals(previous.address())
            && new LocalCluster(directory).findProcess(server).isPresent();
    if (isLocal && !holdsPorts) {
      NodePorts.requireFree(replacement);
    }
    reportRisk(server);

    LocalCluster local = new LocalCluster(ClusterInitializer.update(directory, config));
    // With servers_per_process, the kill also ends servers of other shards.
    List<NodeName> killed = local.findNodesOfProcess(server);
    local.kill(server);
    moveDataAside(directory.getDataDirectory(server), previous.generation());
    local.startNodes(
        killed.stream().filter(name -> isLocal || !name.equals(server)).toList(), _ -> {});
    System.out.printf(
        isLocal
            ? "%s runs at %s and copies its shard's data; 'status' shows when it is a replica.%n"
            : "%s is now at %s, on another machine. Copy cluster.yaml to every machine; on that one, remove data/%1$s and run 'cluster start %1$s'.%n",
        server,
        replacement.address());
  }

  private void reportRisk(NodeName server) {
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      List<NodeName> peers =
          NodeName.serversOf(server.shard()).stream().filter(peer -> !peer.equals(server)).toList();
      Collection<ControlResponse.Status> statuses =
          new ControlClient(loop).getStatuses(peers).values();
      if (statuses.size() < peers.size()
          || statuses.stream().anyMatch(status -> status.role() == ServerRole.RECOVERING)) {
        System.err.println(
            "Risk: "
                + peers
                + " are not both serving. A write that only "
                + server
                + " and one of them held is lost if that one's disk is old or empty too.");
      }
    }
  }

  private static void moveDataAside(Path data, int generation) {
    if (Files.exists(data)) {
      Path target = data.resolveSibling(data.getFileName() + ".replaced-" + generation);
      try {
        Files.move(data, target);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot move " + data + " to " + target + ": " + e, e);
      }
      System.err.println(
          "The previous data is kept in "
              + target
              + "; delete it when the new server is a replica.");
    }
  }
}
