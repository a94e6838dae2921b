package io.schemalog.protocol.transport;

import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeConfig;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A node for which this process listens. It refuses connections while the node is not running. */
public final class HostedNode {
  /** One run of the node, from its start until it stops. */
  record Instance(ConnectionScope scope, ServiceRegistry services, ClusterConfig cluster) {}

  final NodeConfig config;

  private volatile @Nullable Instance instance;
  private volatile List<Address> announcedAddresses = List.of();

  public HostedNode(NodeConfig config) {
    this.config = config;
  }

  /** Offers {@code services} until {@code nodeLoop}, which must be on the node's thread, stops. */
  public void offerServices(NettyEventLoop nodeLoop, ServiceRegistry services) {
    announcedAddresses = listAddresses(nodeLoop.getDirectory());
    instance = new Instance(nodeLoop.getScope(), services, nodeLoop.getDirectory().config());
  }

  /** Releases the state of the node, which has stopped. */
  public void withdrawServices() {
    instance = null;
  }

  /**
   * Closes the connections of routers' trackers and of readers if a peer has a new address, so that
   * their next handshake reports it. Called on the node's thread.
   */
  void announceMovedPeers(ClusterDirectory directory) {
    List<Address> addresses = listAddresses(directory);
    Instance current = findInstance();
    if (current != null && !addresses.equals(announcedAddresses)) {
      announcedAddresses = addresses;
      current.scope().closeConnections(Set.of(Service.TRACKER, Service.STREAM));
    }
  }

  private List<Address> listAddresses(ClusterDirectory directory) {
    return ShardAddresses.listServers(directory, config.name()).stream()
        .map(NodeConfig::address)
        .toList();
  }

  /** Returns null if the node is not running. Called on the node's thread. */
  @Nullable Instance findInstance() {
    Instance current = instance;
    return current == null || current.scope().isClosed() ? null : current;
  }
}
