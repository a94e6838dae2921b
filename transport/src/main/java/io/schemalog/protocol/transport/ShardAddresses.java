package io.schemalog.protocol.transport;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import java.util.List;

/** The part of a handshake in which a server reports the addresses of its shard's servers. */
final class ShardAddresses {
  private ShardAddresses() {}

  /** Returns what {@code directory} knows of the shard of {@code node}; nothing for a router. */
  static List<NodeConfig> listServers(ClusterDirectory directory, NodeName node) {
    return listNames(node).stream().map(directory::locateNode).toList();
  }

  static void writeReport(ClusterDirectory directory, NodeName node, ByteWriter writer) {
    for (NodeConfig server : listServers(directory, node)) {
      writer.writeString(server.address().toString());
      writer.writeVarInt(server.generation());
    }
  }

  /** Records a report of the shard of {@code node}, whose sender has proved its secret. */
  static void readReport(ClusterDirectory directory, NodeName node, ByteReader reader) {
    for (NodeName name : listNames(node)) {
      NodeConfig reported =
          new NodeConfig(name, Address.parse(reader.readString()), reader.readVarInt());
      ClusterConfig config = directory.config();
      if (config.hasNode(name)) {
        directory.getLearnedAddresses().addReport(config.getNode(name), reported);
      }
    }
  }

  private static List<NodeName> listNames(NodeName node) {
    return node.isServer() ? NodeName.serversOf(node.shard()) : List.of();
  }
}
