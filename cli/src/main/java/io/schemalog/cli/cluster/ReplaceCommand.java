package io.schemalog.cli.cluster;

import io.schemalog.cli.ClusterOption;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.LaunchException;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.launcher.NodePorts;
import io.schemalog.launcher.ServerDirectories;
import io.schemalog.protocol.admin.ConfigStore;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cluster replace}: gives up a server's data and starts its next generation, empty. */
@Command(
    name = "replace",
    description = {
      "Gives up the data of a lost server or of a whole machine, and starts empty servers instead.",
      "On several machines, run it on the new one. Running nodes learn the new addresses."
    },
    footer =
        "%nExample:%n  schemalog cluster replace shard3-b --address db7:13400%n  schemalog cluster replace --host db2 --new-host db7")
final class ReplaceCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Parameters(paramLabel = "NODE", arity = "0..1", description = "The lost server.")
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

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "Replaces every server of this machine.")
  private @Nullable String host;

  @Option(
      names = "--new-host",
      paramLabel = "HOST",
      description = "The machine that takes the servers of --host (default: the same).")
  private @Nullable String newHost;

  @Override
  public void run() {
    try (var _ = cluster.lock()) {
      ClusterDirectory directory = cluster.openCurrent();
      replaceServers(directory, assignAddresses(directory.config()));
    }
  }

  private Map<NodeName, Address> assignAddresses(ClusterConfig config) {
    if (host != null && node == null && address == null && !isNewShard) {
      return HostReplacement.assignAddresses(
          config, host, Objects.requireNonNullElse(newHost, host));
    }
    if (node == null || host != null || newHost != null) {
      throw new IllegalArgumentException(
          "pass either NODE, with --address or --new-shard if needed, or --host, with --new-host if needed");
    }
    if (!node.isServer()) {
      throw new IllegalArgumentException(
          node + " holds no data; start it again with 'cluster start'");
    }
    return Map.of(node, Objects.requireNonNullElse(address, config.getNode(node).address()));
  }

  /** All {@code addresses} are on one host, and of different shards. */
  private void replaceServers(ClusterDirectory directory, Map<NodeName, Address> addresses) {
    List<NodeName> servers = List.copyOf(addresses.keySet());
    NodeName first = servers.getFirst();
    ClusterConfig previous = directory.config();
    ReplacementConfig next;
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      next = ReplacementConfig.create(loop, addresses);
    }
    if (next.arePeersNew() && !isNewShard) {
      // Peers that were set up again after a loss of all data look the same.
      throw new LaunchException(
          host != null
              ? "a shard of "
                  + host
                  + " has no log to copy, so nothing was changed; replace its servers one at a time"
              : "neither peer of %s has a log to copy, so nothing was changed. If shard %d has never served, repeat the command with --new-shard; otherwise run 'cluster down' on every machine, repeat it, and restore a backup"
                  .formatted(first, first.shard()));
    }
    ClusterConfig config = HostReplacement.assignZones(previous, next.config(), servers);
    Address firstAddress = config.getNode(first).address();
    if (config.usesTls() != directory.usesTls()) {
      throw new IllegalArgumentException(
          "a cluster on loopback cannot move a server to " + firstAddress);
    }
    ClusterInitializer.requireValid(directory, config);
    boolean isLocal = NodePorts.isLocal(firstAddress.host());
    boolean moves = !firstAddress.equals(previous.getNode(first).address());
    if (isNewShard && !(isLocal && next.arePeersNew())) {
      throw new LaunchException(
          "--new-shard must be used on the new server's machine, while both peers of "
              + first
              + " run and wait for their first start");
    }
    LocalCluster local = new LocalCluster(directory);
    for (NodeName server : isLocal ? servers : List.<NodeName>of()) {
      if (moves || !local.isHosted(server)) {
        NodePorts.requireFree(config.getNode(server));
      }
      ServerDirectories.requireLinkTarget(directory.getDataDirectory(server));
    }
    checkPeers(servers);

    Set<NodeName> stopped = new TreeSet<>();
    for (NodeName server : servers) {
      stopped.addAll(abortServer(local, server));
    }
    if (moves) {
      local.recordProcesses();
      servers.forEach(local::detachFromProcess);
    }
    // The move comes first, so that the data is still of the current generation if it fails.
    for (NodeName server : servers) {
      moveDataAside(directory.getDataDirectory(server), previous.getNode(server).generation());
    }
    local = new LocalCluster(ClusterInitializer.update(directory, config));
    if (isNewShard) {
      ClusterInitializer.writeCreationMarker(directory.path(), first);
    }
    local.startNodes(
        stopped.stream().filter(name -> isLocal || !servers.contains(name)).toList(), _ -> {});
    if (isLocal && moves) {
      try (NettyEventLoop loop = cluster.startAdminLoop()) {
        new ConfigStore(loop).tryStoreAddresses();
      }
    }
    if (host != null) {
      System.out.printf(
          isLocal
              ? "%d servers run on %s and copy their shards' data; 'cluster wait' returns when they are replicas.%n"
              : "%d servers are now on %s, another machine. Copy cluster.yaml to it, move its data directory aside, and run 'cluster up --host %2$s' there.%n",
          servers.size(),
          firstAddress.host());
    } else {
      System.out.printf(
          isLocal
              ? "%s runs at %s and copies its shard's data; 'status' shows when it is a replica.%n"
              : "%s is now at %s, on another machine. Copy cluster.yaml to every machine; on that one, move data/%1$s aside and run 'cluster start %1$s'.%n",
          first,
          firstAddress);
    }
    if (isLocal && moves && config.settings().isPacked()) {
      servers.stream()
          .map(local::getProcessName)
          .distinct()
          .forEach(name ->
              System.out.printf(
                  "Under systemd, enable and restart schemalog-server@%s once it is a replica.%n",
                  name));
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

  /** Warns of peers that do not serve. A machine that still runs is not drained meanwhile. */
  private void checkPeers(List<NodeName> servers) {
    Map<NodeName, ControlResponse.Status> statuses;
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      statuses =
          new ControlClient(loop)
              .getStatuses(
                  servers.stream()
                      .flatMap(server -> NodeName.serversOf(server.shard()).stream())
                      .toList());
    }
    for (NodeName server : servers) {
      if (listPeers(server).stream()
          .map(statuses::get)
          .anyMatch(status -> status == null || status.role() == ServerRole.RECOVERING)) {
        ControlResponse.Status own = statuses.get(server);
        if (host != null && own != null && own.role() != ServerRole.RECOVERING) {
          throw new LaunchException(
              "%s still serves, and its shard needs it, since %s are not both serving. Nothing was changed; repeat the command after 'cluster wait'"
                  .formatted(server, listPeers(server)));
        }
        System.err.println(
            "Risk: "
                + listPeers(server)
                + " are not both serving. A write that only "
                + server
                + " and one of them held is lost if that one's disk is old or empty too.");
      }
    }
  }

  static List<NodeName> listPeers(NodeName server) {
    return NodeName.serversOf(server.shard()).stream()
        .filter(peer -> !peer.equals(server))
        .toList();
  }

  static void moveDataAside(Path data, int generation) {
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
