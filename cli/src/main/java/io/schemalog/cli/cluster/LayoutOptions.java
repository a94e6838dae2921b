package io.schemalog.cli.cluster;

import io.schemalog.launcher.ClusterLayout;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.MysqlFile;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.cluster.Zones;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a new cluster. On an existing one, they must agree or are settings. */
final class LayoutOptions {
  private static final int DEFAULT_SHARD_COUNT = 4;
  private static final int DEFAULT_ROUTER_COUNT = 2;

  /** Up to this size, a process for each server is affordable, and isolates failures best. */
  private static final int MAX_UNPACKED_SHARD_COUNT = 8;

  private static final int DEFAULT_BASE_PORT = 13300;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Shards, of three servers each (default: " + DEFAULT_SHARD_COUNT + ").")
  private @Nullable Integer shardCount;

  @Option(
      names = "--routers",
      paramLabel = "R",
      description = "Routers (default: " + DEFAULT_ROUTER_COUNT + ").")
  private @Nullable Integer routerCount;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first port on each machine (default: " + DEFAULT_BASE_PORT + ").")
  private @Nullable Integer basePort;

  @Option(
      names = "--servers-per-process",
      paramLabel = "K",
      description =
          "Runs up to K servers of a machine in each process (default: 1 for up to "
              + MAX_UNPACKED_SHARD_COUNT
              + " shards, and otherwise the number of shards).")
  private @Nullable String serversPerProcess;

  @Option(
      names = "--log-retention",
      paramLabel = "DURATION",
      description = "How long log and history are kept (default: 24h).")
  private @Nullable String logRetention;

  @Option(
      names = "--transaction-mode",
      paramLabel = "single|multi",
      description = "multi allows non-atomic writes across shards, for bulk loads.")
  private @Nullable String transactionMode;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Any setting that cluster.yaml lists.")
  private Map<String, String> otherSettings = new LinkedHashMap<>();

  ClusterLayout createLayout(
      List<String> hosts,
      List<String> routerHosts,
      Zones zones,
      MysqlFile.@Nullable Content mysql) {
    int defaultShardCount = mysql == null ? DEFAULT_SHARD_COUNT : mysql.sources().shards().size();
    if (mysql != null && shardCount != null && shardCount != defaultShardCount) {
      throw new IllegalArgumentException(
          "--mysql lists "
              + defaultShardCount
              + " shard(s), not "
              + shardCount
              + "; omit --shards");
    }
    int newShardCount = Objects.requireNonNullElse(shardCount, defaultShardCount);
    Settings defaults =
        newShardCount <= MAX_UNPACKED_SHARD_COUNT
                && (mysql == null || !mysql.sources().sharesServers())
            ? Settings.DEFAULTS
            : Settings.DEFAULTS.with(
                Settings.SERVERS_PER_PROCESS.key(), Integer.toString(newShardCount));
    return new ClusterLayout(
        newShardCount,
        Objects.requireNonNullElse(routerCount, DEFAULT_ROUTER_COUNT),
        hosts,
        routerHosts,
        Objects.requireNonNullElse(basePort, DEFAULT_BASE_PORT),
        applyTo(defaults),
        zones);
  }

  /** Refuses options that an existing cluster cannot take, and returns its updated settings. */
  Settings applyTo(ClusterConfig config) {
    requireUnchanged("--shards", shardCount, config.shardCount());
    if (routerCount != null && routerCount != config.routerCount()) {
      throw new IllegalArgumentException(
          "the existing cluster has --routers %d, not %d; omit the option, and use 'cluster add-router' or 'cluster remove-router'"
              .formatted(config.routerCount(), routerCount));
    }
    requireUnchanged("--base-port", basePort, config.routers().getFirst().address().port());
    return applyTo(config.settings());
  }

  private Settings applyTo(Settings base) {
    Map<String, @Nullable String> values = new LinkedHashMap<>();
    values.put(Settings.SERVERS_PER_PROCESS.key(), serversPerProcess);
    values.put(Settings.LOG_RETENTION.key(), logRetention);
    values.put(Settings.TRANSACTION_MODE.key(), transactionMode);
    values.putAll(otherSettings);
    Settings settings = base;
    for (Map.Entry<String, @Nullable String> entry : values.entrySet()) {
      String value = entry.getValue();
      settings = value == null ? settings : settings.with(entry.getKey(), value);
    }
    return settings;
  }

  private static void requireUnchanged(String option, @Nullable Integer given, int existing) {
    if (given != null && given != existing) {
      throw new IllegalArgumentException(
          "the existing cluster has "
              + option
              + " "
              + existing
              + ", not "
              + given
              + "; omit the option, or pass another --cluster DIR");
    }
  }
}
