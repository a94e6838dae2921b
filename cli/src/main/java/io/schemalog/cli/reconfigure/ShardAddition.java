package io.schemalog.cli.reconfigure;

import io.schemalog.catalog.placement.Placement;
import io.schemalog.launcher.ClusterLayout;
import io.schemalog.launcher.ClusterLock;
import io.schemalog.launcher.LaunchException;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.launcher.NodePorts;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ConfigRevision.ShardHistory;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.SourceStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Adds shards to the end of the list. Routers and readers follow them only once they have their
 * tables.
 */
record ShardAddition(ChangeContext context) {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final int MAX_PORT_ATTEMPTS = 4;

  /**
   * Lists the Schemalog servers of the shards that only {@code shards} has.
   *
   * @param hosts null for those of the existing servers
   * @param basePort the lowest port that they may use, or 0
   */
  void listServers(List<MysqlSources.Shard> shards, @Nullable List<String> hosts, int basePort) {
    ClusterConfig config = context.getConfig();
    List<NodeConfig> nodes =
        new ArrayList<>(
            config.nodes().stream()
                .map(node -> context.directory.locateNode(node.name()))
                .toList());
    List<String> serverHosts =
        hosts != null
            ? hosts
            : nodes.stream()
                .filter(node -> node.name().isServer())
                .map(node -> node.address().host())
                .distinct()
                .toList();
    ShardHistory history = config.revision().shards();
    Map<Integer, Integer> addedVersions = new HashMap<>(history.addedVersions());
    for (int shard = config.shardCount(); shard < shards.size(); shard++) {
      addedVersions.put(shard, config.revision().version() + 1);
    }
    nodes.addAll(assignPorts(shards.size(), nodes, serverHosts, basePort));
    ClusterConfig changed =
        config
            .withRevision(
                config
                    .revision()
                    .withShards(
                        new ShardHistory(
                            history.firstCount() == 0 ? config.shardCount() : history.firstCount(),
                            shards.size() - config.getJoinedShardCount(),
                            Map.copyOf(addedVersions),
                            history.retirements())))
            .withNodes(nodes, context.getSources().withShards(shards));
    changed.requireSameTls(config);
    context.storeConfig(changed);
  }

  /**
   * Skips ports in use unless the user chose {@code basePort}: a process with several servers can
   * still hold the UDP port of one that was removed.
   */
  private List<NodeConfig> assignPorts(
      int shardCount, List<NodeConfig> existing, List<String> hosts, int basePort) {
    ClusterConfig config = context.getConfig();
    int firstPort = basePort;
    for (int attempt = 1; ; attempt++) {
      List<NodeConfig> servers =
          new ClusterLayout(
                  shardCount, 1, hosts, hosts, firstPort, config.settings(), config.zones())
              .createAddedServers(config.shardCount(), existing);
      try {
        servers.stream()
            .filter(server -> NodePorts.isKnownLocal(server.address().host()))
            .forEach(NodePorts::requireFree);
        return servers;
      } catch (LaunchException e) {
        if (basePort != 0 || attempt == MAX_PORT_ATTEMPTS) {
          throw ChangeContext.createFailure(e.getMessage() + "; choose ports with --shard-port");
        }
        for (NodeConfig server : servers) {
          firstPort =
              Math.max(firstPort, server.address().port() + NodeConfig.getPortCount(server.name()));
        }
      }
    }
  }

  /**
   * Starts this machine's servers of the joining shards, and joins those once their tables fit
   * {@code target}.
   */
  void joinShards(Placement target) {
    ClusterConfig config = context.getConfig();
    Map<Boolean, List<NodeConfig>> serversByLocality =
        config.servers().stream()
            .filter(server -> server.name().shard() >= config.getJoinedShardCount())
            .collect(
                Collectors.partitioningBy(
                    server -> NodePorts.isKnownLocal(server.address().host())));
    try (var _ = ClusterLock.lockDirectory(context.directory.path())) {
      new LocalCluster(context.directory)
          .startNodes(
              serversByLocality.getOrDefault(true, List.of()).stream()
                  .map(NodeConfig::name)
                  .toList(),
              _ -> {});
    }
    serversByLocality.getOrDefault(false, List.of()).stream()
        .filter(server -> !NodePorts.isListening(server))
        .collect(
            Collectors.groupingBy(
                server -> server.address().host(),
                Collectors.mapping(NodeConfig::name, Collectors.toList())))
        .forEach((host, names) ->
            System.err.printf(
                "On %s, run 'cluster up --host %1$s', or start the units of %s.%n", host, names));
    for (int shard = config.getJoinedShardCount(); shard < config.shardCount(); shard++) {
      int number = shard;
      context.waitUntilNoProblem(START_TIMEOUT, () -> findAttachmentProblem(number));
    }
    var _ = TableCheck.checkTables(context, config.getPlacement(), target);
    context.storeConfig(
        config.withRevision(
            config.revision().withShards(config.revision().shards().withJoiningCount(0))));
  }

  private @Nullable String findAttachmentProblem(int shard) {
    SourceStatus status = context.control.getSourceStatuses(NodeName.serversOf(shard)).get(shard);
    if (status == null) {
      return "the new shard " + shard + " has no leader, which needs its three servers";
    } else if (status.state() == SourceStatus.State.STOPPED) {
      throw ChangeContext.createFailure(
          "the new shard " + shard + " is stopped: " + status.problem());
    }
    return status.state() == SourceStatus.State.FOLLOWING
        ? null
        : "the new shard " + shard + " does not follow MySQL yet";
  }
}
