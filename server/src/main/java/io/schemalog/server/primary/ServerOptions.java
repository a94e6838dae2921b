package io.schemalog.server.primary;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.server.memory.MemoryLimits;
import java.time.Duration;

/** The settings that a server uses. */
public record ServerOptions(
    int shardCount,
    int maxTables,
    MemoryLimits memoryLimits,
    Duration queryTimeout,
    Duration logRetention,
    long logSizeLimit,
    Duration streamBatchDelay,
    int ddlSpeed) {

  public static ServerOptions of(ClusterConfig config) {
    Settings settings = config.settings();
    return new ServerOptions(
        config.shardCount(),
        settings.get(Settings.MAX_TABLES),
        MemoryLimits.forHeap(settings.get(Settings.SERVER_HEAP)),
        settings.get(Settings.QUERY_TIMEOUT),
        settings.get(Settings.LOG_RETENTION),
        settings.get(Settings.LOG_SIZE_LIMIT),
        settings.getStreamBatchDelay(),
        settings.get(Settings.DDL_SPEED));
  }
}
