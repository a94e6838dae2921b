package io.schemalog.launcher;

import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.cluster.Zones;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The size of a new cluster and the machines that it runs on. {@code hosts} are the servers'. */
public record ClusterLayout(
    int shardCount,
    int routerCount,
    List<String> hosts,
    List<String> routerHosts,
    int basePort,
    Settings settings,
    Zones zones) {
  public static final List<String> LOOPBACK = List.of("127.0.0.1");

  public ClusterLayout {
    if (shardCount < 1 || routerCount < 1) {
      throw new IllegalArgumentException("a cluster needs at least one shard and one router");
    }
    for (List<String> list : List.of(hosts, routerHosts)) {
      if (Set.copyOf(list).size() != list.size()) {
        throw new IllegalArgumentException("a host appears twice in " + list);
      }
    }
    if (!hosts.equals(LOOPBACK) && hosts.size() < NodeName.MEMBER_COUNT) {
      throw new IllegalArgumentException(
          "a shard's 3 servers need 3 different hosts; " + hosts.size() + " given");
    }
    if (!zones.isEmpty()) {
      for (String host : hosts) {
        if (zones.findZone(host) == null) {
          throw new IllegalArgumentException("host " + host + " is in no zone");
        }
      }
      int zoneCount = groupByZone(hosts, zones).size();
      if (zoneCount < NodeName.MEMBER_COUNT) {
        throw new IllegalArgumentException(
            "a shard's 3 servers need 3 different zones; the servers' hosts are in " + zoneCount);
      }
    }
  }

  /** A layout without zones. */
  public ClusterLayout(
      int shardCount,
      int routerCount,
      List<String> hosts,
      List<String> routerHosts,
      int basePort,
      Settings settings) {
    this(shardCount, routerCount, hosts, routerHosts, basePort, settings, Zones.NONE);
  }

  /** Without labels, each host is a zone of its own. */
  private static List<List<String>> groupByZone(List<String> hosts, Zones zones) {
    Map<String, List<String>> groups = new LinkedHashMap<>();
    for (String host : hosts) {
      groups
          .computeIfAbsent(
              Objects.requireNonNullElse(zones.findZone(host), host), _ -> new ArrayList<>())
          .add(host);
    }
    return List.copyOf(groups.values());
  }

  /** A layout whose routers share the servers' machines. */
  public ClusterLayout(
      int shardCount, int routerCount, List<String> hosts, int basePort, Settings settings) {
    this(shardCount, routerCount, hosts, hosts, basePort, settings);
  }

  /** Throws {@link LaunchException} unless all nodes can listen on this machine. */
  public void requirePortsFree() {
    createConfig("unassigned").nodes().forEach(NodePorts::requireFree);
  }

  /** Spreads the nodes evenly, with a shard's servers a third of the list of zones apart. */
  ClusterConfig createConfig(String clusterId) {
    List<NodeConfig> nodes = new ArrayList<>();
    Map<String, Integer> nextPorts = new HashMap<>();
    for (int router = 0; router < routerCount; router++) {
      nodes.add(
          assignAddress(
              NodeName.router(router), routerHosts.get(router % routerHosts.size()), nextPorts));
    }
    nodes.addAll(createServers(0, nextPorts));
    return new ClusterConfig(clusterId, settings, nodes).withZones(zones);
  }

  /** Returns the servers from {@code firstShard} on, on ports after those of {@code existing}. */
  public List<NodeConfig> createAddedServers(int firstShard, List<NodeConfig> existing) {
    Map<String, Integer> nextPorts = new HashMap<>();
    hosts.forEach(host -> nextPorts.put(host, Math.max(basePort, findFreePort(existing, host))));
    return createServers(firstShard, nextPorts);
  }

  private List<NodeConfig> createServers(int firstShard, Map<String, Integer> nextPorts) {
    List<NodeConfig> nodes = new ArrayList<>();
    List<List<String>> groups = groupByZone(hosts, zones);
    for (int shard = firstShard; shard < shardCount; shard++) {
      for (NodeName server : NodeName.serversOf(shard)) {
        int offset = server.member() * groups.size() / NodeName.MEMBER_COUNT;
        List<String> zoneHosts = groups.get((shard + offset) % groups.size());
        String host = zoneHosts.get(shard / groups.size() % zoneHosts.size());
        nodes.add(assignAddress(server, host, nextPorts));
      }
    }
    return nodes;
  }

  /**
   * Returns the port that follows those of all nodes on {@code host}, or else the cluster's lowest.
   */
  public static int findFreePort(Collection<NodeConfig> nodes, String host) {
    return nodes.stream()
        .filter(node -> node.address().host().equals(host))
        .mapToInt(node -> node.address().port() + NodeConfig.getPortCount(node.name()))
        .max()
        .orElseGet(
            () -> nodes.stream().mapToInt(node -> node.address().port()).min().orElseThrow());
  }

  private NodeConfig assignAddress(NodeName name, String host, Map<String, Integer> nextPorts) {
    Address address = new Address(host, nextPorts.getOrDefault(host, basePort));
    nextPorts.put(host, address.port() + NodeConfig.getPortCount(name));
    return new NodeConfig(name, address, 0);
  }
}
