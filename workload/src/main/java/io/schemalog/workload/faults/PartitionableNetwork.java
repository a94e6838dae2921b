package io.schemalog.workload.faults;

import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Routes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Puts a relay on every link of a loopback cluster: from routers, stream readers and peers to each
 * server. Commands and the harness's own control requests are never cut off. Thread-safe.
 */
public final class PartitionableNetwork implements AutoCloseable {
  /** The name under which all stream readers connect. */
  public static final String READERS = "stream-reader";

  /** Which links of a cluster have a relay. */
  public enum Scope {
    NONE,
    NODES,
    /** Also from routers and servers to MySQL, whose servers are named by their addresses. */
    NODES_AND_MYSQL
  }

  private record Link(String source, String server, int shard, LinkRelay relay) {}

  private final List<Link> links = new ArrayList<>();

  /** Must precede the start of the nodes and readers of {@code directory}. */
  public PartitionableNetwork(ClusterDirectory directory) throws IOException {
    this(directory, Scope.NODES);
  }

  /** Does the same for the links of {@code scope}. */
  public PartitionableNetwork(ClusterDirectory directory, Scope scope) throws IOException {
    Routes routes = new Routes();
    for (NodeConfig server : directory.config().servers()) {
      for (String source : listSources(directory, server.name())) {
        LinkRelay relay = new LinkRelay(server.transportAddress());
        links.add(new Link(source, server.name().toString(), server.name().shard(), relay));
        routes.add(source, server.name(), relay.getAddress());
      }
    }
    MysqlSources mysql = directory.config().findMysql();
    if (mysql != null && scope == Scope.NODES_AND_MYSQL) {
      for (int shard = 0; shard < mysql.shards().size(); shard++) {
        for (Address server : mysql.shards().get(shard).servers()) {
          for (NodeName source : listNodes(directory, shard).toList()) {
            LinkRelay relay = new LinkRelay(server);
            links.add(new Link(source.toString(), server.toString(), shard, relay));
            routes.addMysql(source.toString(), server, relay.getAddress());
          }
        }
      }
    }
    routes.write(directory.path());
  }

  /** Returns the names of everything that connects to {@code server}. */
  public List<String> listSources(NodeName server) {
    return links.stream()
        .filter(link -> link.server.equals(server.toString()))
        .map(Link::source)
        .toList();
  }

  /** Holds all that {@code sender} sends to {@code receiver}, on the connections of either. */
  public void block(String sender, String receiver) {
    listDirections(sender, receiver).forEach(direction -> direction.setBlocked(true));
  }

  /** Blocks both directions. */
  public void cutLink(String first, String second) {
    block(first, second);
    block(second, first);
  }

  /** Ends a {@link #block}, and delivers what it has held. */
  public void unblock(String sender, String receiver) {
    listDirections(sender, receiver).forEach(direction -> direction.setBlocked(false));
  }

  /** Applies {@code faults} to the datagrams that {@code sender} sends to {@code receiver}. */
  public void setDatagramFaults(String sender, String receiver, DatagramFaults faults) {
    listDirections(sender, receiver).forEach(direction -> direction.setDatagramFaults(faults));
  }

  /**
   * Ends the partitions of the servers of {@code shard}.
   *
   * @param deliversHeldBytes whether held bytes arrive late, or are lost with their connections
   */
  public void heal(int shard, boolean deliversHeldBytes) {
    for (Link link : links) {
      if (link.shard == shard) {
        link.relay.heal(deliversHeldBytes);
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (Link link : links) {
      link.relay.close();
    }
  }

  private List<LinkRelay.Direction> listDirections(String sender, String receiver) {
    List<LinkRelay.Direction> directions = new ArrayList<>();
    for (Link link : links) {
      if (link.source.equals(sender) && link.server.equals(receiver)) {
        directions.add(link.relay.toTarget);
      } else if (link.source.equals(receiver) && link.server.equals(sender)) {
        directions.add(link.relay.toSource);
      }
    }
    return directions;
  }

  private static Stream<NodeName> listNodes(ClusterDirectory directory, int shard) {
    return Stream.concat(
        directory.config().routers().stream().map(NodeConfig::name),
        NodeName.serversOf(shard).stream());
  }

  private static List<String> listSources(ClusterDirectory directory, NodeName server) {
    Stream<NodeName> nodes =
        listNodes(directory, server.shard()).filter(node -> !node.equals(server));
    return Stream.concat(nodes.map(NodeName::toString), Stream.of(READERS)).toList();
  }
}
