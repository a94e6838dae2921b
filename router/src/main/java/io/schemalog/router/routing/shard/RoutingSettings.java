package io.schemalog.router.routing.shard;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import java.time.Duration;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/**
 * The cluster's settings that routing reads for every query, parsed once.
 *
 * @param localMembers gives the member of a shard that is in this router's zone, or -1
 * @param processes gives the node that identifies a server's process
 */
public record RoutingSettings(
    String database,
    ShardCounts shardCounts,
    Duration queryTimeout,
    Duration maxReplicaLag,
    Duration maxPollInterval,
    boolean usesDatagrams,
    boolean allowsMultiShardWrites,
    IntUnaryOperator localMembers,
    UnaryOperator<NodeName> processes) {
  /** The numbers of shards, which change with one loop's rules. Other threads may read them. */
  public static final class ShardCounts {
    private volatile int routedCount;
    private volatile int joinedCount;

    private ShardCounts(int count) {
      set(count, count);
    }

    public void set(int newRoutedCount, int newJoinedCount) {
      routedCount = newRoutedCount;
      joinedCount = newJoinedCount;
    }
  }

  /** Returns how many shards, from 0, may have routed rows. */
  public int shardCount() {
    return shardCounts.routedCount;
  }

  /** Returns how many a session can name, which includes those being added or retired. */
  public int getJoinedShardCount() {
    return shardCounts.joinedCount;
  }

  public static RoutingSettings of(
      String database,
      int shardCount,
      Settings settings,
      IntUnaryOperator localMembers,
      UnaryOperator<NodeName> processes) {
    return new RoutingSettings(
        database,
        new ShardCounts(shardCount),
        settings.get(Settings.QUERY_TIMEOUT),
        settings.get(Settings.MAX_REPLICA_LAG),
        settings.get(Settings.ROUTER_POLL_BATCHING) == Settings.PollBatchingMode.AUTO
            ? PollInterval.DEFAULT_MAXIMUM
            : Duration.ZERO,
        settings.usesDatagrams(),
        settings.get(Settings.TRANSACTION_MODE) == Settings.TransactionMode.MULTI,
        localMembers,
        processes);
  }
}
