package io.schemalog.agent.replica;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeName;
import java.util.List;
import java.util.stream.IntStream;

/** Which of a shard's servers should be its leader. Every server computes the same ranking. */
public final class LeaderRanking {
  private LeaderRanking() {}

  /**
   * Returns the members, best first, or none if two share a host and so have no load to spread. The
   * first is member 0, which a new cluster has evenly on all hosts. The shards of one such host
   * alternate their second choice, so that two hosts share its load when it is lost.
   */
  public static List<Integer> rankMembers(ClusterConfig config, int shard) {
    long hostCount =
        NodeName.serversOf(shard).stream()
            .map(server -> getHost(config, server))
            .distinct()
            .count();
    if (hostCount < NodeName.MEMBER_COUNT) {
      return List.of();
    }
    String host = getHost(config, NodeName.server(shard, 0));
    long ordinal =
        IntStream.range(0, shard)
            .filter(other -> getHost(config, NodeName.server(other, 0)).equals(host))
            .count();
    return ordinal % 2 == 0 ? List.of(0, 1, 2) : List.of(0, 2, 1);
  }

  private static String getHost(ClusterConfig config, NodeName server) {
    return config.getNode(server).address().host();
  }
}
