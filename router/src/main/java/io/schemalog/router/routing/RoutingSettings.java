package io.schemalog.router.routing;

import io.schemalog.protocol.cluster.Settings;
import java.time.Duration;
import java.util.function.IntUnaryOperator;

/**
 * The cluster's settings that routing reads for every query, parsed once.
 *
 * @param localMembers gives the member of a shard that is in this router's zone, or -1
 */
public record RoutingSettings(
    String database,
    int shardCount,
    Duration queryTimeout,
    Duration maxReplicaLag,
    Duration maxPollInterval,
    boolean usesDatagrams,
    boolean allowsMultiShardWrites,
    IntUnaryOperator localMembers) {
  public static RoutingSettings of(
      String database, int shardCount, Settings settings, IntUnaryOperator localMembers) {
    return new RoutingSettings(
        database,
        shardCount,
        settings.get(Settings.QUERY_TIMEOUT),
        settings.get(Settings.MAX_REPLICA_LAG),
        settings.get(Settings.ROUTER_POLL_BATCHING) == Settings.PollBatchingMode.AUTO
            ? PollInterval.DEFAULT_MAXIMUM
            : Duration.ZERO,
        settings.usesDatagrams(),
        settings.get(Settings.TRANSACTION_MODE) == Settings.TransactionMode.MULTI,
        localMembers);
  }
}
