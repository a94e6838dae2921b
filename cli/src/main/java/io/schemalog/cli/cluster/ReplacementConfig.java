package io.schemalog.cli.cluster;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.backup.BackupRequest;
import io.schemalog.protocol.backup.BackupResponse;
import io.schemalog.protocol.backup.BackupResponse.KnownGenerations;
import io.schemalog.protocol.backup.GenerationQuery;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * Gives a replacement a generation that no process has had. The local cluster file may be outdated,
 * whereas both peers have stored the generation of every process that took part in their shard. The
 * clock separates it from replacements that no answering peer has heard of. If the clock is behind,
 * the lower generation is fenced.
 *
 * @param arePeersNew whether both peers of a server wait for their shard's first start
 */
record ReplacementConfig(ClusterConfig config, boolean arePeersNew) {
  private static final Instant GENERATION_EPOCH = Instant.parse("2026-01-01T00:00:00Z");

  private static final int MAX_CONCURRENT_QUERIES = 64;

  /** Returns the configuration of {@code loop} with the next generation of each given server. */
  static ReplacementConfig create(NettyEventLoop loop, Map<NodeName, Address> addresses) {
    ClusterConfig listed = loop.getDirectory().config();
    var rpc = new RpcClient<>(loop, BackupRequest.PROTOCOL);
    List<NodeName> servers = List.copyOf(addresses.keySet());
    List<ReplacementConfig> replacements =
        Futures.mapConcurrently(
            servers,
            MAX_CONCURRENT_QUERIES,
            server ->
                createForServer(
                    loop.getDirectory(), rpc, server, requireNonNull(addresses.get(server))));
    ClusterConfig config = listed;
    for (int index = 0; index < servers.size(); index++) {
      for (NodeName member : NodeName.serversOf(servers.get(index).shard())) {
        config = config.withNode(replacements.get(index).config.getNode(member));
      }
    }
    return new ReplacementConfig(
        config, replacements.stream().anyMatch(ReplacementConfig::arePeersNew));
  }

  private static ReplacementConfig createForServer(
      ClusterDirectory directory,
      RpcClient<BackupRequest, BackupResponse> rpc,
      NodeName server,
      Address address) {
    ClusterConfig config = directory.config();

    boolean arePeersNew = true;
    for (NodeName peer : NodeName.serversOf(server.shard())) {
      if (peer.equals(server)) {
        continue;
      }
      KnownGenerations known = GenerationQuery.fetchGenerations(rpc, peer);
      arePeersNew &= known.awaitsFirstStart();
      List<Integer> generations = known.generations();
      for (int member = 0; member < generations.size(); member++) {
        NodeConfig node = config.getNode(NodeName.server(server.shard(), member));
        int generation = Math.max(node.generation(), generations.get(member));
        // A later generation may be at an address that this machine's file lacks.
        Address current = directory.locateNode(node.name()).address();
        config = config.withNode(new NodeConfig(node.name(), current, generation));
      }
    }
    int minimumGeneration =
        Math.toIntExact(Duration.between(GENERATION_EPOCH, Instant.now()).toSeconds());
    int generation = Math.max(config.getNode(server).generation() + 1, minimumGeneration);
    return new ReplacementConfig(
        config.withNode(new NodeConfig(server, address, generation)), arePeersNew);
  }
}
