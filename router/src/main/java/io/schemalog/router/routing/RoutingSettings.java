package io.schemalog.router.routing;

import io.schemalog.protocol.cluster.Settings;
import java.time.Duration;

/** The cluster's settings that routing reads for every query, parsed once. */
public record RoutingSettings(
    int shardCount,
    Duration queryTimeout,
    Duration maxReplicaLag,
    boolean usesTermWitness,
    boolean allowsMultiShardWrites) {
  public static RoutingSettings of(int shardCount, Settings settings) {
    return new RoutingSettings(
        shardCount,
        settings.get(Settings.QUERY_TIMEOUT),
        settings.get(Settings.MAX_REPLICA_LAG),
        settings.get(Settings.PRIMARY_READ_MODE) == Settings.PrimaryReadMode.TERM_WITNESS,
        settings.get(Settings.TRANSACTION_MODE) == Settings.TransactionMode.MULTI);
  }
}
