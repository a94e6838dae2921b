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
  /**
   * A witness saves a round trip but adds half to a router's packets, on connections that are more
   * idle the more shards there are. The modes tie at 64 shards, and the read index wins at 256; see
   * journal/linearizable-reads.md.
   */
  private static final int MIN_SHARD_COUNT_FOR_READ_INDEX = 128;

  public static RoutingSettings of(int shardCount, Settings settings) {
    return new RoutingSettings(
        shardCount,
        settings.get(Settings.QUERY_TIMEOUT),
        settings.get(Settings.MAX_REPLICA_LAG),
        switch (settings.get(Settings.PRIMARY_READ_MODE)) {
          case AUTO -> shardCount < MIN_SHARD_COUNT_FOR_READ_INDEX;
          case TERM_WITNESS -> true;
          case READ_INDEX -> false;
        },
        settings.get(Settings.TRANSACTION_MODE) == Settings.TransactionMode.MULTI);
  }
}
