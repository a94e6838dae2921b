package io.schemalog.server.primary;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.Settings;
import java.time.Duration;

/** The settings that only the stand-in uses. */
public record ServerOptions(
    int shardCount, int maxTables, Duration queryTimeout, Duration maxReplicaLag, int ddlSpeed) {

  public static ServerOptions of(ClusterConfig config) {
    Settings settings = config.settings();
    return new ServerOptions(
        config.shardCount(),
        settings.get(Settings.MAX_TABLES),
        settings.get(Settings.QUERY_TIMEOUT),
        settings.get(Settings.MAX_REPLICA_LAG),
        settings.get(Settings.DDL_SPEED));
  }

  /** Returns for how long after a confirmed contact a replica takes part in quorum reads. */
  public Duration getLeaseDuration() {
    return Settings.computeLeaseDuration(queryTimeout);
  }
}
