package io.schemalog.protocol.transport;

import io.netty.channel.Channel;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Closes the outgoing connections to a node that has another address in the cluster file, so that
 * their owners connect to the new one. A replaced server that is paused or cut off from its peers
 * would otherwise keep them open indefinitely. Owned by the event loop.
 */
final class AddressMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  private record Target(NodeConfig node, Connection<?> connection) {
    boolean isOutdated(Map<NodeName, Address> addresses) {
      return !addresses.getOrDefault(node.name(), node.address()).equals(node.address());
    }
  }

  private final NettyEventLoop loop;
  private final Map<Channel, Target> targets = new HashMap<>();
  private boolean scheduled;

  AddressMonitor(NettyEventLoop loop) {
    this.loop = loop;
  }

  /** Monitors {@code connection}, which goes to the address in {@code node}, until it closes. */
  void addConnection(Channel channel, NodeConfig node, Connection<?> connection) {
    targets.put(channel, new Target(node, connection));
    channel.closeFuture().addListener(_ -> targets.remove(channel));
    scheduleCheck();
  }

  private void scheduleCheck() {
    if (!scheduled && !targets.isEmpty()) {
      scheduled = true;
      loop.schedule(CHECK_INTERVAL, this::closeOutdatedConnections);
    }
  }

  private void closeOutdatedConnections() {
    scheduled = false;
    Map<NodeName, Address> addresses =
        loop.getDirectory().reloadConfig().nodes().stream()
            .collect(Collectors.toMap(NodeConfig::name, NodeConfig::address));
    targets.values().stream()
        .filter(target -> target.isOutdated(addresses))
        .toList()
        .forEach(target -> target.connection().close());
    scheduleCheck();
  }
}
