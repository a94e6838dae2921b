package io.schemalog.cli.cluster;

import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.ProgressReporter;
import io.schemalog.cli.adoption.CheckCommand;
import io.schemalog.cli.reconfigure.MysqlChange;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.ClusterLayout;
import io.schemalog.launcher.ClusterLock;
import io.schemalog.launcher.LaunchException;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.launcher.NodePorts;
import io.schemalog.launcher.ReadinessProbe;
import io.schemalog.launcher.RollingRestart;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.MysqlFile;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.cluster.Zones;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cluster} and its subcommands. */
@Command(
    name = "cluster",
    description = "Creates, starts, stops and repairs a cluster.",
    footer = "%nExample:%n  schemalog cluster up --shards 4 --routers 2",
    subcommands = {
      CheckCommand.class,
      RouterCommands.Add.class,
      RouterCommands.Remove.class,
      ReplaceCommand.class,
      SpareCommand.class,
      ReissueCommand.class,
      ResyncCommand.class,
      TargetsCommand.class
    })
public final class ClusterCommand {
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(5);

  @Command(
      name = "init",
      description = "Writes the directory of a cluster on several machines. Copy it to each.",
      footer = "%nExample:%n  schemalog cluster init --hosts db1,db2,db3 --shards 16")
  void initialize(
      @Mixin ClusterOption cluster,
      @Option(
              names = "--hosts",
              required = true,
              split = ",",
              paramLabel = "HOST",
              description = "Three or more machines.")
          List<String> hosts,
      @Option(
              names = "--router-hosts",
              split = ",",
              paramLabel = "HOST",
              description = "The routers' machines (default: those of --hosts).")
          @Nullable List<String> routerHosts,
      @Option(
              names = "--zone",
              paramLabel = "NAME=HOST[,HOST...]",
              description =
                  "A zone and its hosts, of nodes or of MySQL. Repeat it for three or more.")
          @Nullable List<String> zoneOptions,
      @Mixin LayoutOptions layout,
      @Mixin MysqlOption mysqlOption) {
    MysqlFile.Content mysql = mysqlOption.readAndCheck(/* requiresAllServers= */ false);
    ClusterDirectory directory =
        ClusterInitializer.create(
            cluster.getPath(),
            layout.createLayout(
                hosts,
                Objects.requireNonNullElse(routerHosts, hosts),
                parseZones(Objects.requireNonNullElse(zoneOptions, List.of())),
                mysql),
            mysql);
    System.out.println(
        "Wrote "
            + directory.path()
            + ". Copy it to each machine, and run 'cluster up --host HOST' there.");
  }

  @Command(
      name = "up",
      description = "Creates the cluster if needed, starts its nodes and waits until they serve.",
      footer = "%nExample:%n  schemalog cluster up --shards 4 --routers 2")
  void startAll(
      @Mixin ClusterOption cluster,
      @Mixin LayoutOptions layout,
      @Mixin MysqlOption mysql,
      @Mixin MysqlChange change,
      @Option(
              names = "--host",
              paramLabel = "HOST",
              description = "Starts only this machine's nodes, and returns once they listen.")
          @Nullable String host) {
    boolean isNew =
        host == null && Files.notExists(ClusterDirectory.getClusterFile(cluster.getPath()));
    if (change.hasOptions() && (isNew || !mysql.isGiven())) {
      throw new IllegalArgumentException(
          "--pause, --retire-shards, --shard-hosts and --shard-port need --mysql and an existing cluster");
    }
    if (isNew) {
      createOnLoopback(cluster, layout, mysql.readAndCheck(/* requiresAllServers= */ true));
    }
    List<NodeName> nodes;
    LocalCluster local;
    MysqlFile.Content file;
    boolean wereRunning;
    try (var _ = cluster.lock()) {
      requirePortsFree(isNew ? cluster.open() : cluster.openCurrent(), host);
      file = isNew ? null : mysql.applyTo(updateSettings(cluster.open(), layout), change);
      ClusterDirectory directory = cluster.open();
      // A machine without nodes can change the configuration too.
      nodes =
          file != null
                  && host == null
                  && directory.config().nodes().stream()
                      .noneMatch(node -> node.address().isLoopback())
              ? List.of()
              : selectNodes(directory.config(), host);
      ProgressReporter progress = new ProgressReporter();
      local = new LocalCluster(directory);
      wereRunning = nodes.stream().map(local::findProcess).allMatch(Optional::isPresent);
      AotTraining.prepareCache(local);
      local.startNodes(
          nodes, count -> progress.report("Started " + count + " of " + nodes.size() + " nodes"));
    }
    // The first machine to start cannot wait for a leader.
    if (file != null
        && (host == null
            || !MysqlChange.isApplied(local.getDirectory().config(), file.sources()))) {
      try (NettyEventLoop loop = cluster.startAdminLoop()) {
        // A router that is paused or cut off must not hold up a command that has started nothing.
        if (change.apply(loop, file) && wereRunning) {
          SourceOutput.waitUntilFollowing(
              new ControlClient(loop),
              loop.getDirectory().config(),
              Deadline.after(STARTUP_TIMEOUT),
              STARTUP_TIMEOUT);
          return;
        }
      }
    }
    if (host != null) {
      System.out.println(
          nodes.size()
              + " nodes listen on "
              + host
              + ". 'cluster wait' returns once every shard serves.");
    } else {
      waitAndReport(
          cluster,
          STARTUP_TIMEOUT,
          /* extension= */ STARTUP_TIMEOUT,
          () ->
              local.requireRunning(
                  nodes.stream().filter(cluster.open().config()::hasNode).toList()));
    }
  }

  @Command(
      name = "wait",
      description = "Waits until every shard, and every router that runs, serves.",
      footer = "%nExample:%n  schemalog cluster wait --timeout 2m")
  void waitUntilServing(
      @Mixin ClusterOption cluster,
      @Option(
              names = "--timeout",
              defaultValue = "5m",
              paramLabel = "DURATION",
              description = "When to give up (default: 5m).")
          Duration timeout) {
    waitAndReport(cluster, timeout, /* extension= */ Duration.ZERO, () -> {});
  }

  @Command(
      name = "start",
      description = "Starts one stopped node, without waiting for its recovery.",
      footer = "%nExample:%n  schemalog cluster start shard0-b")
  void startNode(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "NODE", description = "Such as shard17-a or router3.")
          NodeName node) {
    try (var _ = cluster.lock()) {
      new LocalCluster(cluster.openWithNode(node)).startNodes(List.of(node), _ -> {});
    }
    System.out.println(node + " is running.");
  }

  @Command(
      name = "stop",
      description = "Stops one node on this machine. A primary hands its role over first.",
      footer = "%nExample:%n  schemalog cluster stop shard0-b")
  void stopNode(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "NODE", description = "Such as shard17-a or router3.")
          NodeName node) {
    try (var _ = cluster.lock()) {
      ClusterDirectory directory = cluster.open();
      NodePorts.requireLocal(directory.config().getNode(node));
      new LocalCluster(directory).stop(node);
    }
    System.out.println(node + " is stopped.");
  }

  @Command(
      name = "restart",
      description = "Restarts this machine's running nodes in turn, while the cluster serves.",
      footer = "%nExample:%n  schemalog cluster restart --host db1")
  void restartAll(
      @Mixin ClusterOption cluster,
      @Option(
              names = "--host",
              paramLabel = "HOST",
              description = "This machine's name, in a cluster of several. Restart one at a time.")
          @Nullable String host,
      @Option(
              names = "--timeout",
              defaultValue = "5m",
              paramLabel = "DURATION",
              description = "How long to wait for a shard or router to serve (default: 5m).")
          Duration timeout) {
    try (var _ = ClusterLock.lockRestarts(cluster.open().path());
        NettyEventLoop loop = cluster.startAdminLoop()) {
      LocalCluster local = new LocalCluster(loop.getDirectory());
      List<NodeName> running =
          selectNodes(loop.getDirectory().config(), host).stream()
              .filter(node -> local.findProcess(node).isPresent())
              .toList();
      if (running.isEmpty()) {
        throw new LaunchException("no such node runs on this machine; use 'cluster up'");
      }
      try (var _ = cluster.lock()) {
        AotTraining.prepareCache(local);
      }
      new RollingRestart(loop, timeout, new ProgressReporter()::report).restartNodes(running);
      System.out.println("Restarted " + running.size() + " nodes.");
    }
  }

  @Command(
      name = "down",
      description = "Stops all nodes on this machine and keeps their data.",
      footer = "%nExample:%n  schemalog cluster down")
  void stopAll(@Mixin ClusterOption cluster) {
    try (var _ = cluster.lock()) {
      System.out.println("Stopped " + new LocalCluster(cluster.open()).stopAll() + " processes.");
    }
  }

  private static Zones parseZones(List<String> zoneOptions) {
    Zones zones = Zones.NONE;
    for (String option : zoneOptions) {
      String[] parts = option.split("=", 2);
      if (parts.length < 2) {
        throw new IllegalArgumentException(
            "--zone expects NAME=HOST[,HOST...], not '" + option + "'");
      }
      for (String host : parts[1].split(",", -1)) {
        zones = zones.withHost(parts[0], host.strip());
      }
    }
    return zones;
  }

  private static void requirePortsFree(ClusterDirectory directory, @Nullable String host) {
    LocalCluster local = new LocalCluster(directory);
    selectNodes(directory.config(), host).stream()
        .filter(node -> !local.isHosted(node))
        .forEach(node -> NodePorts.requireFree(directory.config().getNode(node)));
  }

  /** Writes nothing if a port is busy, so that the command can be repeated with other ports. */
  private static void createOnLoopback(
      ClusterOption cluster, LayoutOptions options, MysqlFile.@Nullable Content mysql) {
    ClusterLayout layout =
        options.createLayout(ClusterLayout.LOOPBACK, ClusterLayout.LOOPBACK, Zones.NONE, mysql);
    try {
      layout.requirePortsFree();
    } catch (LaunchException e) {
      throw new LaunchException(e.getMessage() + "; pass another --base-port");
    }
    ClusterInitializer.create(cluster.getPath(), layout, mysql);
  }

  /** Runs {@code processCheck} after each poll that finds a problem; it throws to end the wait. */
  private static void waitAndReport(
      ClusterOption cluster, Duration timeout, Duration extension, Runnable processCheck) {
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      ProgressReporter progress = new ProgressReporter();
      Deadline deadline = Deadline.after(timeout);
      List<NodeName> downRouters =
          new ReadinessProbe(loop)
              .waitUntilServing(
                  timeout,
                  problem -> {
                    processCheck.run();
                    progress.report("Waiting: " + problem);
                  });
      downRouters.forEach(router -> System.err.println("warning: " + router + " is down"));
      ClusterConfig config = loop.getDirectory().config();
      if (config.findMysql() != null) {
        SourceOutput.waitUntilFollowing(new ControlClient(loop), config, deadline, extension);
        return;
      }
      System.out.printf(
          "Serving: %d shard(s), %d router(s). Connect with:%n  mysql --defaults-file=%s %s%n",
          config.shardCount(),
          config.routerCount() - downRouters.size(),
          quoteForShell(cluster.getPath().resolve("client.cnf").toString()),
          ClusterDirectory.DATABASE);
    }
  }

  private static String quoteForShell(String word) {
    return word.matches("[\\w./-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }

  private static ClusterDirectory updateSettings(ClusterDirectory directory, LayoutOptions layout) {
    ClusterConfig config = directory.config();
    Settings settings = layout.applyTo(config);
    if (Settings.getDeclared().stream()
        .allMatch(setting -> settings.get(setting).equals(config.settings().get(setting)))) {
      return directory;
    }
    if (new LocalCluster(directory).hasProcesses()) {
      throw new LaunchException(
          "running nodes would not see the new settings; run 'cluster down' first");
    }
    return ClusterInitializer.update(directory, config.withSettings(settings));
  }

  private static List<NodeName> selectNodes(ClusterConfig config, @Nullable String host) {
    List<NodeName> nodes =
        config.nodes().stream()
            .filter(node ->
                host == null ? node.address().isLoopback() : node.address().host().equals(host))
            .map(NodeConfig::name)
            .toList();
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException(
          "pass --host with this machine's name in the cluster file: one of "
              + config.nodes().stream().map(node -> node.address().host()).distinct().toList());
    }
    return nodes;
  }
}
