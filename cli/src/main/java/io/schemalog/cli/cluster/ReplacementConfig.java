package io.schemalog.cli.cluster;

import io.schemalog.protocol.backup.BackupRequest;
import io.schemalog.protocol.backup.BackupResponse.KnownGenerations;
import io.schemalog.protocol.backup.GenerationQuery;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Gives a replacement a generation that no process has had. The local cluster file may be outdated,
 * whereas both peers have stored the generation of every process that took part in their shard. The
 * clock separates it from replacements that no answering peer has heard of. If the clock is behind,
 * the lower generation is fenced.
 *
 * @param arePeersNew whether both peers wait for their shard's first start
 */
record ReplacementConfig(ClusterConfig config, boolean arePeersNew) {
  private static final Instant GENERATION_EPOCH = Instant.parse("2026-01-01T00:00:00Z");

  /** Returns the configuration of {@code loop} with the next generation of {@code server}. */
  static ReplacementConfig create(NettyEventLoop loop, NodeName server, Address address) {
    ClusterConfig config = loop.getDirectory().config();
    var rpc = new RpcClient<>(loop, BackupRequest.PROTOCOL);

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
        config = config.withNode(new NodeConfig(node.name(), node.address(), generation));
      }
    }
    int minimumGeneration =
        Math.toIntExact(Duration.between(GENERATION_EPOCH, Instant.now()).toSeconds());
    int generation = Math.max(config.getNode(server).generation() + 1, minimumGeneration);
    return new ReplacementConfig(
        config.withNode(new NodeConfig(server, address, generation)), arePeersNew);
  }
}
