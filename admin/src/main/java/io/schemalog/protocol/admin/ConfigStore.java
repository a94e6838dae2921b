package io.schemalog.protocol.admin;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterConfigException;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.ClusterFile;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.SystemRecord;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and changes the configuration that the cluster stores. A change takes effect by a
 * compare-and-set on shard 0, and is then copied to the other shards. Blocks; not for the loop.
 */
public final class ConfigStore {
  private static final int MAX_CONCURRENT_SHARDS = 64;
  private static final Duration ADDRESS_TIMEOUT = Duration.ofSeconds(5);

  /** {@code config} is null if the shard has none of this cluster. */
  private record Entry(long recordVersion, @Nullable ClusterConfig config) {
    int getVersion() {
      return config == null ? 0 : config.revision().version();
    }
  }

  private final ClusterDirectory directory;
  private final ControlClient control;

  public ConfigStore(NettyEventLoop loop) {
    directory = loop.getDirectory();
    control = new ControlClient(loop);
  }

  /** Returns whether the cluster has stored a configuration, which the directory then has. */
  public boolean readConfig() {
    return readEntry(0).config != null;
  }

  /**
   * Stores {@code changed} on shard 0 as the successor of the version that it was derived from, and
   * returns it. Throws a {@link ClusterConfigException} if that is no longer the latest.
   */
  public ClusterConfig writeConfig(ClusterConfig changed) {
    int baseVersion = changed.revision().version();
    // A name that is new may have been that of a retired shard's replaced server.
    List<NodeConfig> nodes =
        changed.nodes().stream()
            .map(node ->
                directory.config().hasNode(node.name())
                    ? directory.getLearnedAddresses().getCurrent(node)
                    : node)
            .toList();
    ClusterConfig next =
        changed
            .withNodes(nodes, changed.findMysql())
            .withRevision(changed.revision().withVersion(baseVersion + 1));
    String text = ClusterFile.format(next);
    var _ =
        ClusterFile.parse(
            "the configuration after this change", text.getBytes(StandardCharsets.UTF_8));
    Entry entry = readEntry(0);
    if (entry.getVersion() <= baseVersion) {
      // A conflict can be with an earlier attempt of the same write, so the content decides.
      var _ = control.callLeader(0, ConfigRecords.createWrite(next, entry.recordVersion));
      entry = readEntry(0);
    }
    if (entry.config == null || !ClusterFile.format(entry.config).equals(text)) {
      throw new ClusterConfigException(
          "another command has changed the configuration meanwhile; repeat this one");
    }
    directory.saveStoredConfig();
    return next;
  }

  /**
   * Gives each joined shard at least the version of {@code stored}, and returns those that have no
   * leader in reach.
   */
  public List<Integer> copyToShards(ClusterConfig stored) {
    List<Integer> shards = IntStream.range(0, stored.getJoinedShardCount()).boxed().toList();
    List<Boolean> results =
        Futures.mapConcurrently(shards, MAX_CONCURRENT_SHARDS, shard -> tryCopy(stored, shard));
    return shards.stream().filter(shard -> !results.get(shard)).toList();
  }

  /**
   * Stores the addresses of replaced servers, so that every machine keeps them. Gives up after a
   * timeout, since handshakes spread each shard's addresses too.
   */
  public void tryStoreAddresses() {
    Runnable store =
        () -> {
          var _ = readConfig();
          ClusterConfig stored = writeConfig(directory.reloadConfig());
          if (stored.findMysql() != null) {
            var _ = copyToShards(stored);
          }
        };
    var _ =
        Futures.awaitCompletion(
            CompletableFuture.runAsync(store, Thread::startVirtualThread), ADDRESS_TIMEOUT);
  }

  /** Returns false if {@code shard} has no leader in reach. */
  public boolean tryCopy(ClusterConfig stored, int shard) {
    try {
      for (Entry entry = readEntry(shard);
          entry.getVersion() < stored.revision().version();
          entry = readEntry(shard)) {
        var _ = control.callLeader(shard, ConfigRecords.createWrite(stored, entry.recordVersion));
      }
      return true;
    } catch (UncheckedIOException _) {
      return false;
    }
  }

  private Entry readEntry(int shard) {
    List<SystemRecord> records =
        control
            .callLeader(
                shard,
                new ControlRequest.ReadRecords(ConfigRecords.CONTENT_KEY),
                ControlResponse.Records.class)
            .records();
    if (records.isEmpty()) {
      return new Entry(SystemRecord.ABSENT, null);
    }
    ClusterConfig config = ConfigRecords.parseContent(records.getFirst());
    directory.adoptStoredConfig(config);
    return new Entry(
        records.getFirst().version(), config.hasIdentityOf(directory.config()) ? config : null);
  }
}
