package io.schemalog.launcher;

import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** The size of a new cluster and the machines that it runs on. */
public record ClusterLayout(
    int shardCount, int routerCount, List<String> hosts, int basePort, Settings settings) {
  public static final List<String> LOOPBACK = List.of("127.0.0.1");

  public ClusterLayout {
    if (shardCount < 1 || routerCount < 1) {
      throw new IllegalArgumentException("a cluster needs at least one shard and one router");
    }
    if (Set.copyOf(hosts).size() != hosts.size()) {
      throw new IllegalArgumentException("a host appears twice in " + hosts);
    }
    if (!hosts.equals(LOOPBACK) && hosts.size() < NodeName.MEMBER_COUNT) {
      throw new IllegalArgumentException(
          "a shard's 3 servers need 3 different hosts; " + hosts.size() + " given");
    }
  }

  /** Throws {@link LaunchException} unless all nodes can listen on this machine. */
  public void requirePortsFree() {
    createConfig("unassigned").nodes().forEach(NodePorts::requireFree);
  }

  /** Spreads the nodes evenly, with a shard's servers a third of the host list apart. */
  ClusterConfig createConfig(String clusterId) {
    List<NodeConfig> nodes = new ArrayList<>();
    int[] nextPorts = new int[hosts.size()];
    Arrays.fill(nextPorts, basePort);
    for (int router = 0; router < routerCount; router++) {
      nodes.add(assignAddress(NodeName.router(router), router % hosts.size(), nextPorts));
    }
    for (int shard = 0; shard < shardCount; shard++) {
      for (NodeName server : NodeName.serversOf(shard)) {
        int offset = server.member() * hosts.size() / NodeName.MEMBER_COUNT;
        nodes.add(assignAddress(server, (shard + offset) % hosts.size(), nextPorts));
      }
    }
    return new ClusterConfig(clusterId, settings, nodes);
  }

  private NodeConfig assignAddress(NodeName name, int hostIndex, int[] nextPorts) {
    Address address = new Address(hosts.get(hostIndex), nextPorts[hostIndex]);
    nextPorts[hostIndex] += NodeConfig.getPortCount(name);
    return new NodeConfig(name, address, 0);
  }
}
