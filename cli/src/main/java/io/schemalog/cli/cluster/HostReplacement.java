package io.schemalog.cli.cluster;

import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Where the servers of one host go when it is replaced. */
final class HostReplacement {
  private HostReplacement() {}

  /** The servers keep their ports, unless {@code newHost} has nodes that use those. */
  static Map<NodeName, Address> assignAddresses(ClusterConfig config, String host, String newHost) {
    List<NodeConfig> servers = config.servers().stream().filter(node -> isOn(node, host)).toList();
    if (servers.isEmpty()) {
      throw new IllegalArgumentException(
          "no server is on "
              + host
              + "; the hosts are "
              + config.servers().stream().map(node -> node.address().host()).distinct().toList());
    }
    int firstPort = servers.stream().mapToInt(node -> node.address().port()).min().orElseThrow();
    int firstFreePort =
        config.nodes().stream()
            .filter(node -> isOn(node, newHost) && !host.equals(newHost))
            .mapToInt(node -> node.address().port() + NodeConfig.getPortCount(node.name()))
            .max()
            .orElse(0);
    int portShift = Math.max(0, firstFreePort - firstPort);
    Map<NodeName, Address> addresses = new TreeMap<>();
    for (NodeConfig server : servers) {
      for (NodeName peer : NodeName.serversOf(server.name().shard())) {
        if (!peer.equals(server.name()) && isOn(config.getNode(peer), newHost)) {
          throw new IllegalArgumentException(
              "%s and %s would both be on %s; choose another host, or replace one server at a time"
                  .formatted(server.name(), peer, newHost));
        }
      }
      addresses.put(server.name(), new Address(newHost, server.address().port() + portShift));
    }
    return addresses;
  }

  /**
   * Gives each new host without a zone that of the server's former host in {@code previous}. Throws
   * if a server would join a peer's zone.
   */
  static ClusterConfig assignZones(
      ClusterConfig previous, ClusterConfig next, Iterable<NodeName> servers) {
    ClusterConfig config = next;
    for (NodeName server : servers) {
      String host = config.getNode(server).address().host();
      String formerHost = previous.getNode(server).address().host();
      if (host.equals(formerHost)) {
        continue;
      }
      String formerZone = previous.zones().findZone(formerHost);
      if (formerZone != null && config.zones().findZone(host) == null) {
        config = config.withZones(config.zones().withHost(formerZone, host));
      }
      for (NodeName peer : NodeName.serversOf(server.shard())) {
        if (!peer.equals(server)
            && config.zones().shareZone(host, config.getNode(peer).address().host())) {
          throw new IllegalArgumentException(
              "%s and %s would both be in zone %s; choose another host, or edit 'zones' in cluster.yaml"
                  .formatted(server, peer, config.zones().findZone(host)));
        }
      }
    }
    return config;
  }

  private static boolean isOn(NodeConfig node, String host) {
    return node.address().host().equals(host);
  }
}
