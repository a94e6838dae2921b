package io.schemalog.cli.backup;

import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.launcher.NodePorts;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.RestoreIds;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.transport.HandshakeException;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code restore}: gives a new or stopped cluster directory the data of a backup. */
@Command(
    name = "restore",
    description = {
      "Restores a backup into a new or stopped cluster directory. Starts nothing.",
      "Data that the directory has is moved aside, not deleted."
    },
    footer = "%nExample:%n  schemalog restore backups/monday --cluster restored --base-port 14300")
public final class RestoreCommand implements Runnable {
  private static final int MAX_CONCURRENT_PROBES = 256;
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Parameters(paramLabel = "DIR", description = "The backup.")
  private Path backup = Path.of("");

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "Restores only this machine's servers. Repeat the command on each machine.")
  private @Nullable String host;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "With --host: the id that this restore has printed on its first machine.")
  private @Nullable String restoreId;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first port of a new directory (default: as in the backup).")
  private @Nullable Integer basePort;

  @Override
  public void run() {
    if (restoreId != null) {
      var _ = RestoreIds.checkId(restoreId);
    }
    try {
      Manifest manifest = Manifest.read(backup);
      manifest.verifyFiles(backup);
      ClusterDirectory source = ClusterDirectory.open(backup);
      boolean isNew = Files.notExists(ClusterDirectory.getClusterFile(cluster.getPath()));
      if (isNew) {
        createDirectory(source);
      }
      try (var _ = cluster.lock()) {
        restoreServers(
            manifest, source, isNew ? cluster.open() : openStoppedDirectory(source), isNew);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot restore " + backup + ": " + e, e);
    }
  }

  private void restoreServers(
      Manifest manifest, ClusterDirectory source, ClusterDirectory target, boolean isNew)
      throws IOException {
    DataRestore data = new DataRestore(source.path(), manifest, target);
    ClusterConfig config = createConfig(source.config(), target.config(), data.hasExistingData());
    List<NodeName> servers = selectServers(config);
    boolean isPartial = servers.size() < config.servers().size();
    RestoreIds ids =
        new RestoreIdentity(manifest, source.config().restoreIds(), target, servers)
            .chooseIds(restoreId, isPartial && !isNew);
    for (Path previousData : data.restoreServers(config.withRestoreIds(ids), servers)) {
      System.err.println("The previous data is kept in " + previousData + ".");
    }
    System.out.printf(
        "Restored %d server(s) in %s to %s. Start them with 'cluster up'.%n",
        servers.size(), target.path(), manifest.time());
    if (isPartial) {
      System.out.println(
          "First restore every other machine that has servers, with --id " + ids.current());
    }
  }

  private void createDirectory(ClusterDirectory source) {
    ClusterConfig config = source.config();
    int shift = basePort == null ? 0 : basePort - config.routers().getFirst().address().port();
    for (NodeConfig node : config.nodes()) {
      Address address = new Address(node.address().host(), node.address().port() + shift);
      config = config.withNode(new NodeConfig(node.name(), address, node.generation()));
    }
    var _ = selectServers(config); // Refuses an unknown --host before anything is written.
    Map<Credential, String> secrets = new EnumMap<>(Credential.class);
    for (Credential credential : Credential.values()) {
      if (Files.exists(ClusterDirectory.getSecretFile(source.path(), credential))) {
        secrets.put(credential, source.getSecret(credential));
      }
    }
    if (!config.usesTls()) {
      // Only this secret keeps the new directory's commands from the original or another copy.
      secrets.remove(Credential.ADMIN);
    }
    ClusterInitializer.createWithoutData(cluster.getPath(), config, secrets);
  }

  private ClusterDirectory openStoppedDirectory(ClusterDirectory source) {
    ClusterDirectory target = cluster.open();
    if (target.config().findMysql() != null) {
      throw new CommandException(ExitStatus.FAILURE, MysqlSources.describeRefusal("restores"));
    }
    if (target.path().startsWith(source.path())
        || source.path().startsWith(target.path().resolve("data"))) {
      throw new IllegalArgumentException("--cluster " + target.path() + " overlaps the backup");
    }
    if (basePort != null && basePort != target.config().routers().getFirst().address().port()) {
      throw new IllegalArgumentException("--base-port applies only to a new cluster directory");
    }
    if (new LocalCluster(target).hasProcesses()) {
      throw createRefusal("nodes of " + target.path() + " are running; run 'cluster down' first");
    }
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      var rpc = new RpcClient<>(loop, ControlRequest.PROTOCOL);
      boolean isSameCluster = source.config().clusterId().equals(target.config().clusterId());
      Futures.forEachConcurrently(
          target.config().nodes(),
          MAX_CONCURRENT_PROBES,
          node -> {
            // A node that is paused, or has other secrets or certificates, completes no handshake.
            if (NodePorts.isListening(node) && (isSameCluster || isOwnServer(rpc, node.name()))) {
              throw createRefusal(
                  "%s is running, or another process listens at %s; run 'cluster down' on every machine first"
                      .formatted(node.name(), node.transportAddress()));
            }
          });
    }
    return target;
  }

  private static boolean isOwnServer(RpcClient<?, ?> rpc, NodeName node) {
    try {
      Futures.await(rpc.connect(node, HANDSHAKE_TIMEOUT));
      return true;
    } catch (HandshakeException e) {
      if (e.isReleaseMismatch()) {
        throw e;
      }
      return false; // The address belongs to another cluster, such as that of the backup.
    } catch (UncheckedIOException _) {
      return false;
    }
  }

  /**
   * Returns the target's settings and addresses under the backup's cluster id. The generations are
   * above 0, so that no machine's unused creation flags can start an empty log.
   */
  private static ClusterConfig createConfig(
      ClusterConfig source, ClusterConfig target, boolean hasExistingData) {
    if (source.shardCount() != target.shardCount()) {
      throw createRefusal(
          "the backup has %d shard(s), and the cluster directory %d"
              .formatted(source.shardCount(), target.shardCount()));
    }
    if (hasExistingData && !source.clusterId().equals(target.clusterId())) {
      throw createRefusal("the directory holds another cluster's data; pass another --cluster DIR");
    }
    ClusterConfig config =
        new ClusterConfig(source.clusterId(), target.settings(), target.nodes())
            .withZones(target.zones());
    for (NodeConfig server : target.servers()) {
      int generation =
          Math.max(source.getNode(server.name()).generation() + 1, server.generation());
      config = config.withNode(new NodeConfig(server.name(), server.address(), generation));
    }
    return config;
  }

  private List<NodeName> selectServers(ClusterConfig config) {
    List<String> hosts =
        config.nodes().stream().map(node -> node.address().host()).distinct().toList();
    if (host != null && !hosts.contains(host)) {
      throw new IllegalArgumentException("--host " + host + " is not one of " + hosts);
    }
    return config.servers().stream()
        .filter(server -> host == null || server.address().host().equals(host))
        .map(NodeConfig::name)
        .toList();
  }

  private static CommandException createRefusal(String message) {
    return new CommandException(ExitStatus.FAILURE, message);
  }
}
