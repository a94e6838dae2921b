package io.schemalog.protocol.transport;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeConfig;
import org.jspecify.annotations.Nullable;

/** A node for which this process listens. It refuses connections while the node is not running. */
public final class HostedNode {
  /** One run of the node, from its start until it stops. */
  record Instance(ConnectionScope scope, ServiceRegistry services, ClusterConfig cluster) {}

  final NodeConfig config;

  private volatile @Nullable Instance instance;

  public HostedNode(NodeConfig config) {
    this.config = config;
  }

  /** Offers {@code services} until {@code nodeLoop}, which must be on the node's thread, stops. */
  public void offerServices(NettyEventLoop nodeLoop, ServiceRegistry services) {
    instance = new Instance(nodeLoop.getScope(), services, nodeLoop.getDirectory().config());
  }

  /** Releases the state of the node, which has stopped. */
  public void withdrawServices() {
    instance = null;
  }

  /** Returns null if the node is not running. Called on the node's thread. */
  @Nullable Instance findInstance() {
    Instance current = instance;
    return current == null || current.scope().isClosed() ? null : current;
  }
}
