package io.schemalog.router.routing.shard;

import io.schemalog.protocol.control.ServerRole;
import io.schemalog.tracker.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among one shard's replicas by their heartbeats and the state of their links.
 *
 * <p>A router prefers the replica in its own zone. Otherwise every router sends its cheap requests
 * to the member after the leader, unless that is slow. The replica then answers several of them per
 * wake-up, and a request more often carries the TCP acknowledgement of the previous response. Each
 * {@code excludedMembers} is a set of {@link ServerLink#getMemberBit}s.
 */
public final class ReplicaSelector {
  /** A replica with no more lag than this is as good as any other. */
  private static final long CURRENT_LAG_MILLIS = 1_000;

  public static final Duration SLOW_DURATION = Duration.ofSeconds(1);
  public static final Duration WARM_UP_DURATION = Duration.ofSeconds(30);

  private final RoutingContext context;
  private final int shard;
  private final List<ServerLink> links;
  private final long maxLagMillis;
  private final int localMember;
  private int leaderMember;
  private @Nullable ServerLink slowLink;
  private long slowUntilNanos;
  private @Nullable ServerLink coldLink;
  private long warmUpStartNanos;

  ReplicaSelector(RoutingContext context, int shard, List<ServerLink> links) {
    this.context = context;
    this.shard = shard;
    this.links = links;
    this.localMember = context.settings().localMembers().applyAsInt(shard);
    this.maxLagMillis = context.settings().maxReplicaLag().toMillis();
  }

  void setPrimaryMember(int member) {
    leaderMember = member;
  }

  /** Gives the server of {@code link}, which has probably restarted, a growing share of reads. */
  void startWarmUp(ServerLink link) {
    coldLink = link;
    warmUpStartNanos = context.loop().nanoTime();
  }

  /** Makes {@code link} the last choice for {@link #SLOW_DURATION}. */
  public void markSlow(ServerLink link) {
    slowLink = link;
    slowUntilNanos = context.loop().nanoTime() + SLOW_DURATION.toNanos();
  }

  /**
   * Returns the replica with the least lag, or null if none may serve. Reads other than point
   * lookups may be expensive, so they are spread over the current replicas at random.
   */
  public @Nullable ServerLink chooseReader(int excludedMembers, boolean isPointLookup) {
    int lastMember = getLastChoiceMember();
    if (!isPointLookup && !hasLocalReplica()) {
      lastMember = leaderMember + ThreadLocalRandom.current().nextInt(links.size() - 1);
    }
    return chooseReplica(lastMember, excludedMembers, CURRENT_LAG_MILLIS, maxLagMillis);
  }

  /** Returns a current replica, since a hedge must not trade freshness for latency. */
  public @Nullable ServerLink chooseHedgeReader(int excludedMembers) {
    return chooseReplica(
        leaderMember,
        excludedMembers,
        CURRENT_LAG_MILLIS,
        Math.min(CURRENT_LAG_MILLIS, maxLagMillis));
  }

  /** Returns a replica that can report its term, which it can at any lag. */
  public @Nullable ServerLink chooseWitness(int excludedMembers) {
    return chooseReplica(getLastChoiceMember(), excludedMembers, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /** Returns {@code replica}, or a current one if that is not stalled and {@code replica} is. */
  public ServerLink replaceIfStalled(ServerLink replica, int excludedMembers, long nowNanos) {
    ServerLink other =
        replica.isStalled(nowNanos)
            ? chooseHedgeReader(excludedMembers | replica.getMemberBit())
            : null;
    return other == null || other.isStalled(nowNanos) || !other.isWritable() ? replica : other;
  }

  /** Returns whether a two-replica read is likely to succeed at once. */
  public boolean areBothPrompt(long nowNanos) {
    ServerLink first = chooseHedgeReader(0);
    ServerLink second = first == null ? null : chooseHedgeReader(first.getMemberBit());
    return first != null
        && second != null
        && !first.isStalled(nowNanos)
        && !second.isStalled(nowNanos);
  }

  private int getLastChoiceMember() {
    if (slowLink != null && context.loop().nanoTime() - slowUntilNanos >= 0) {
      slowLink = null;
    }
    if (slowLink != null) {
      return slowLink.getMember();
    }
    if (hasLocalReplica()) {
      return localMember + links.size() - 1;
    }
    return coldLink == null ? leaderMember : drawLastChoiceMember(coldLink.getMember());
  }

  private boolean hasLocalReplica() {
    return localMember >= 0 && localMember != leaderMember;
  }

  private int drawLastChoiceMember(int coldMember) {
    long elapsedNanos = context.loop().nanoTime() - warmUpStartNanos;
    if (elapsedNanos >= WARM_UP_DURATION.toNanos() || coldMember == leaderMember) {
      coldLink = null;
      return leaderMember;
    }
    // It also warms a server that would get no reads as a replica, before it becomes the leader.
    boolean chosen =
        ThreadLocalRandom.current().nextLong(WARM_UP_DURATION.toNanos()) < elapsedNanos;
    return chosen ? coldMember + links.size() - 1 : coldMember;
  }

  /**
   * Returns the first replica after {@code lastMember} within {@code goodLagMillis}, or else the
   * least lagging.
   */
  private @Nullable ServerLink chooseReplica(
      int lastMember, int excludedMembers, long goodLagMillis, long lagLimitMillis) {
    List<ServerStatus> servers = context.view().getShardStatus(shard).servers();
    ServerLink best = null;
    long bestLag = Long.MAX_VALUE;
    for (int distance = 1;
        distance <= links.size() && (best == null || bestLag > goodLagMillis);
        distance++) {
      int member = (lastMember + distance) % links.size();
      ServerStatus server = servers.get(member);
      if ((excludedMembers & (1 << member)) == 0
          && server.reachable()
          && server.role() == ServerRole.REPLICA
          && server.lagMillis() <= lagLimitMillis
          && (best == null || server.lagMillis() < bestLag)
          && links.get(member).isResponsive()) {
        best = links.get(member);
        bestLag = server.lagMillis();
      }
    }
    return best;
  }
}
