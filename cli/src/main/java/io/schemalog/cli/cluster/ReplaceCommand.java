package io.schemalog.cli.cluster;

import static java.util.Objects.requireNonNull;

import io.schemalog.cli.ClusterOption;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.LaunchException;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.launcher.NodePorts;
import io.schemalog.launcher.ServerDirectories;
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
import java.util.Set;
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

  @Option(
      names = "--new-shard",
      description =
          "Confirms that the shard has never served, and lets it start with an empty log.")
  private boolean isNewShard;

  @Override
  public void run() {
    NodeName server = requireNonNull(node);
    if (!server.isServer()) {
      throw new IllegalArgumentException(
          server + " holds no data; start it again with 'cluster start'");
    }
    try (var _ = cluster.lock()) {
      replaceServer(server);
    }
  }

  private void replaceServer(NodeName server) {
    ClusterDirectory directory = cluster.open();
    NodeConfig previous = directory.config().getNode(server);
    ReplacementConfig next;
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      next =
          ReplacementConfig.create(
              loop, server, Objects.requireNonNullElse(address, previous.address()));
    }
    if (next.arePeersNew() && !isNewShard) {
      // Peers that were set up again after a loss of all data look the same.
      throw new LaunchException(
          "neither peer of %s has a log to copy, so nothing was changed. If shard %d has never served, repeat the command with --new-shard; otherwise run 'cluster down' on every machine, repeat it, and restore a backup"
              .formatted(server, server.shard()));
    }
    ClusterConfig config = next.config();
    if (config.usesTls() != directory.usesTls()) {
      throw new IllegalArgumentException(
          "a cluster on loopback cannot move a server to " + address);
    }
    ClusterInitializer.requireValid(directory, config);
    NodeConfig replacement = config.getNode(server);
    boolean isLocal = NodePorts.isLocal(replacement.address().host());
    boolean moves = !replacement.address().equals(previous.address());
    if (isNewShard && !(isLocal && next.arePeersNew())) {
      throw new LaunchException(
          "--new-shard must be used on the new server's machine, while both peers of "
              + server
              + " run and wait for their first start");
    }
    LocalCluster local = new LocalCluster(directory);
    if (isLocal && (moves || !local.isHosted(server))) {
      NodePorts.requireFree(replacement);
    }
    if (isLocal) {
      ServerDirectories.requireLinkTarget(directory.getDataDirectory(server));
    }
    reportRisk(server);

    List<NodeName> stopped = abortServer(local, server);
    if (moves) {
      local.recordProcesses();
      local.detachFromProcess(server);
    }
    // The move comes first, so that the data is still of the current generation if it fails.
    moveDataAside(directory.getDataDirectory(server), previous.generation());
    local = new LocalCluster(ClusterInitializer.update(directory, config));
    if (isNewShard) {
      ClusterInitializer.writeCreationMarker(directory.path(), server);
    }
    local.startNodes(
        stopped.stream().filter(name -> isLocal || !name.equals(server)).toList(), _ -> {});
    System.out.printf(
        isLocal
            ? "%s runs at %s and copies its shard's data; 'status' shows when it is a replica.%n"
            : "%s is now at %s, on another machine. Copy cluster.yaml to every machine; on that one, move data/%1$s aside and run 'cluster start %1$s'.%n",
        server,
        replacement.address());
    if (isLocal && moves && config.settings().isPacked()) {
      System.out.printf(
          "Under systemd, enable and restart schemalog-server@%s once it is a replica.%n",
          local.getProcessName(server));
    }
  }

  /** Returns the servers that were stopped: more than one if a packed process had to be killed. */
  private static List<NodeName> abortServer(LocalCluster local, NodeName server) {
    try {
      local.abort(server);
      return List.of(server);
    } catch (LaunchException e) {
      System.err.println("warning: " + e.getMessage() + "; restarting that process");
      List<NodeName> killed = local.findNodesOfProcess(server);
      local.kill(server);
      return killed;
    }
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
    if (Files.exists(data) && !FileTrees.isEmptyDirectory(data)) {
      boolean isLinked = ServerDirectories.isLinked(data);
      Path target =
          isLinked
              ? data.resolve("replaced-" + generation)
              : data.resolveSibling(data.getFileName() + ".replaced-" + generation);
      try {
        if (isLinked) {
          ServerDirectories.moveFiles(data, target, Set.of());
        } else {
          Files.move(data, target);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(
            "cannot move %s to %s (%s). The server is stopped, not replaced; move its files elsewhere and repeat the command"
                .formatted(data, target, e),
            e);
      }
      System.err.println(
          "The previous data is kept in "
              + target
              + "; delete it when the new server is a replica.");
    }
  }
}
