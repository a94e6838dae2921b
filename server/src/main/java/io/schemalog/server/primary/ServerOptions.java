package io.schemalog.server.primary;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.Settings;
import java.time.Duration;

/**
 * The settings that a server uses.
 *
 * @param maxStoredBytes the heap that rows and indexes may occupy before inserts are refused
 */
public record ServerOptions(
    int shardCount,
    int maxTables,
    long maxStoredBytes,
    Duration logRetention,
    long logSizeLimit,
    Duration streamBatchDelay,
    int ddlSpeed) {
  /** The remainder is for garbage collection, schema history, snapshots and index builds. */
  private static final double STORED_FRACTION_OF_HEAP = 0.5;

  public static ServerOptions of(ClusterConfig config) {
    Settings settings = config.settings();
    return new ServerOptions(
        config.shardCount(),
        settings.get(Settings.MAX_TABLES),
        (long) (settings.get(Settings.SERVER_HEAP) * STORED_FRACTION_OF_HEAP),
        settings.get(Settings.LOG_RETENTION),
        settings.get(Settings.LOG_SIZE_LIMIT),
        settings.get(Settings.STREAM_BATCH_DELAY),
        settings.get(Settings.DDL_SPEED));
  }
}
