package io.schemalog.cli.cluster;

import static java.util.Objects.requireNonNull;

import io.schemalog.cli.ClusterOption;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.ClusterLayout;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.launcher.NodePorts;
import io.schemalog.protocol.admin.ConfigStore;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ConfigRevision;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cluster add-router} and {@code cluster remove-router}. */
final class RouterCommands {
  private RouterCommands() {}

  /** Stores the result of {@code change}, and returns it. */
  private static ClusterConfig changeConfig(
      ClusterOption cluster, UnaryOperator<ClusterConfig> change) {
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      ConfigStore store = new ConfigStore(loop);
      var _ = store.readConfig();
      ClusterConfig current = loop.getDirectory().config();
      ClusterConfig changed = change.apply(current);
      changed.requireSameTls(current);
      ClusterConfig stored = store.writeConfig(changed);
      if (stored.findMysql() != null) {
        // Routers also poll shard 0, so a shard that lacks it only delays them.
        var _ = store.copyToShards(stored);
      }
      ClusterInitializer.recordStoredConfig(loop.getDirectory());
      return stored;
    }
  }

  @Command(
      name = "add-router",
      description = "Adds a router to the running cluster, and starts it if it is on this machine.",
      footer = "%nExample:%n  schemalog cluster add-router --host app3")
  static final class Add implements Runnable {
    @Mixin private ClusterOption cluster = new ClusterOption();

    @Option(
        names = "--host",
        paramLabel = "HOST",
        description = "Its machine (default: that of the last router).")
    private @Nullable String host;

    @Option(
        names = "--port",
        paramLabel = "P",
        description = "The first of its three ports (default: after the host's other nodes).")
    private @Nullable Integer port;

    @Option(names = "--zone", paramLabel = "NAME", description = "The zone of a new host.")
    private @Nullable String zone;

    @Option(names = "--no-start", description = "Leaves its start to a service manager.")
    private boolean skipsStart;

    @Override
    public void run() {
      NodeConfig router = changeConfig(cluster, this::addRouter).routers().getLast();
      if (skipsStart || !NodePorts.isKnownLocal(router.address().host())) {
        System.out.printf(
            "Added %s at %s. On that machine, with any copy of the cluster directory, run 'cluster start %1$s' or 'router %1$s'.%n",
            router.name(), router.address());
        return;
      }
      try (var _ = cluster.lock()) {
        new LocalCluster(cluster.open()).startNodes(List.of(router.name()), _ -> {});
      }
      System.out.printf("%s runs at %s.%n", router.name(), router.address());
    }

    private ClusterConfig addRouter(ClusterConfig config) {
      NodeConfig last = config.routers().getLast();
      String newHost = Objects.requireNonNullElse(host, last.address().host());
      int firstPort = port != null ? port : ClusterLayout.findFreePort(config.nodes(), newHost);
      NodeConfig router =
          new NodeConfig(
              NodeName.router(last.name().number() + 1), new Address(newHost, firstPort), 0);
      if (NodePorts.isKnownLocal(newHost)) {
        NodePorts.requireFree(router);
      }
      return config
          .withNode(router)
          .withZones(zone == null ? config.zones() : config.zones().withHost(zone, newHost));
    }
  }

  @Command(
      name = "remove-router",
      description =
          "Removes a router from the running cluster. It finishes its statements and exits.",
      footer = "%nExample:%n  schemalog cluster remove-router router2")
  static final class Remove implements Runnable {
    @Mixin private ClusterOption cluster = new ClusterOption();

    @Parameters(paramLabel = "NODE", description = "The router, on any machine.")
    private @Nullable NodeName router;

    @Override
    public void run() {
      NodeName name = requireNonNull(router);
      var _ = changeConfig(cluster, config -> removeRouter(config, name));
      new LocalCluster(cluster.open()).stopProcess(name);
      System.out.println("Removed " + name + ".");
    }

    private static ClusterConfig removeRouter(ClusterConfig config, NodeName name) {
      if (name.isServer()) {
        throw new IllegalArgumentException(
            name + " is not a router; 'cluster replace' moves a server");
      }
      List<NodeConfig> nodes = new ArrayList<>(config.nodes());
      nodes.remove(config.getNode(name));
      if (config.routerCount() == 1) {
        throw new IllegalArgumentException(name + " is the only router; add another first");
      }
      return config
          .withNodes(nodes, config.findMysql())
          .withRevision(
              config
                  .revision()
                  .withRemovedRouter(
                      new ConfigRevision.RemovedRouter(name, System.currentTimeMillis())));
    }
  }
}
