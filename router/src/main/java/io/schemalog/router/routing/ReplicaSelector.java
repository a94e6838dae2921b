package io.schemalog.router.routing;

import io.schemalog.protocol.control.ServerRole;
import io.schemalog.tracker.ServerStatus;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Chooses among one shard's replicas by their heartbeats and the state of their links. */
final class ReplicaSelector {
  /** A replica with no more lag than this is as good as any other. */
  private static final long CURRENT_LAG_MILLIS = 1_000;

  private final RoutingContext context;
  private final int shard;
  private final List<ServerLink> links;
  private final long maxLagMillis;

  ReplicaSelector(RoutingContext context, int shard, List<ServerLink> links) {
    this.context = context;
    this.shard = shard;
    this.links = links;
    this.maxLagMillis = context.settings().maxReplicaLag().toMillis();
  }

  /**
   * Returns the replica with the least lag, at random among current ones, or null if none may
   * serve.
   *
   * @param excludedMembers bit N excludes member N
   */
  @Nullable ServerLink chooseReader(int excludedMembers) {
    List<ServerStatus> servers = context.view().getShardStatus(shard).servers();
    ServerLink best = null;
    long bestLag = Long.MAX_VALUE;
    for (int member = 0; member < links.size(); member++) {
      ServerStatus server = servers.get(member);
      if ((excludedMembers & (1 << member)) != 0
          || !isUsableReplica(server)
          || server.lagMillis() > maxLagMillis) {
        continue;
      }
      long lag = server.lagMillis() <= CURRENT_LAG_MILLIS ? 0 : server.lagMillis();
      if (lag < bestLag || (lag == bestLag && ThreadLocalRandom.current().nextBoolean())) {
        best = links.get(member);
        bestLag = lag;
      }
    }
    return best;
  }

  /**
   * Returns a replica that can report its term; its lag does not matter. Every router prefers the
   * same one, so that it answers several of them per wake-up.
   */
  @Nullable ServerLink chooseWitness(ServerLink primary) {
    List<ServerStatus> servers = context.view().getShardStatus(shard).servers();
    for (int distance = 1; distance < links.size(); distance++) {
      int member = (primary.getNode().member() + distance) % links.size();
      if (isUsableReplica(servers.get(member))) {
        return links.get(member);
      }
    }
    return null;
  }

  private boolean isUsableReplica(ServerStatus server) {
    return server.reachable()
        && server.role() == ServerRole.REPLICA
        && links.get(server.node().member()).isResponsive();
  }
}
