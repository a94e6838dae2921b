package io.schemalog.protocol.transport;

import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.LearnedAddresses;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Closes the outgoing connections to a node that has another address in the cluster file or by its
 * shard's report, so that their owners connect to the new one. A replaced server that is paused or
 * cut off from its peers would otherwise keep them open indefinitely. Owned by the event loop.
 */
final class AddressMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  private final NettyEventLoop loop;
  private final Map<Connection<?>, NodeConfig> targets = new HashMap<>();
  private @Nullable ClusterConfig checkedConfig;
  private long checkedVersion;
  private boolean scheduled;

  AddressMonitor(NettyEventLoop loop) {
    this.loop = loop;
  }

  /** Monitors {@code connection}, which goes to the address in {@code node}, until it closes. */
  void addConnection(NodeConfig node, Connection<?> connection) {
    targets.put(connection, node);
    checkedConfig = null;
    scheduleCheck();
  }

  private void scheduleCheck() {
    if (!scheduled && !targets.isEmpty()) {
      scheduled = true;
      loop.schedule(
          CHECK_INTERVAL,
          () ->
              AddressResolver.reloadConfig(loop.getDirectory())
                  .thenAccept(config -> loop.execute(() -> closeOutdatedConnections(config))));
    }
  }

  private void closeOutdatedConnections(ClusterConfig config) {
    scheduled = false;
    targets.keySet().removeIf(connection -> !loop.getScope().hasConnection(connection));
    LearnedAddresses learned = loop.getDirectory().getLearnedAddresses();
    long version = learned.getVersion();
    if (!config.equals(checkedConfig) || version != checkedVersion) {
      checkedVersion = version;
      checkedConfig = config;
      Map<NodeName, Address> addresses =
          config.nodes().stream()
              .map(learned::getCurrent)
              .collect(Collectors.toMap(NodeConfig::name, NodeConfig::address));
      targets.forEach((connection, node) -> {
        if (!addresses.getOrDefault(node.name(), node.address()).equals(node.address())) {
          connection.close();
        }
      });
    }
    scheduleCheck();
  }
}
