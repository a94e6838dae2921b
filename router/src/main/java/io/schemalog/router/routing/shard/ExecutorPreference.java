package io.schemalog.router.routing.shard;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.query.QueryResponse;
import java.util.List;

/**
 * Which of a shard's members one loop asks first to execute statements on MySQL: the one in the
 * router's zone, or else the one on the machine of the MySQL server, or else a fixed one. See
 * journal/mysql-on-separate-machines.md.
 */
final class ExecutorPreference {
  private static final int ALL_MEMBERS = (1 << NodeName.MEMBER_COUNT) - 1;

  private final boolean isZoneLocal;
  private final int defaultMember;
  private int member;
  private int announcedMember;
  private int replicaMembers;
  private int latestReplicaMember;

  /** {@code localMember} is in the router's zone, or is -1. */
  ExecutorPreference(int shard, int localMember) {
    isZoneLocal = localMember >= 0;
    defaultMember = isZoneLocal ? localMember : shard % NodeName.MEMBER_COUNT;
    member = defaultMember;
    announcedMember = defaultMember;
  }

  void update(QueryResponse.Colocation colocation) {
    if (!isZoneLocal) {
      int primaryMembers = colocation.primaryMembers() & ALL_MEMBERS;
      announcedMember =
          Integer.bitCount(primaryMembers) == 1
              ? Integer.numberOfTrailingZeros(primaryMembers)
              : defaultMember;
      replicaMembers = colocation.replicaMembers() & ALL_MEMBERS;
    }
  }

  /** An idle link may be cut, so the announced member gets no write until it has answered. */
  void adoptVerifiedMember(List<ServerLink> links) {
    if (announcedMember != member) {
      ServerLink link = links.get(announcedMember);
      if (link.isResponsive() && link.verifyLiveness()) {
        member = announcedMember;
      }
    }
  }

  int getMember() {
    return member;
  }

  /**
   * Returns the member beside a replica that owes the fewest responses, which spares a saturated
   * machine, or else {@link #getMember}. Equal ones take turns.
   */
  int chooseReplicaMember(List<ServerLink> links) {
    if (replicaMembers == 0) {
      return member;
    }
    ServerLink best = null;
    for (int distance = 1; distance <= links.size(); distance++) {
      ServerLink link = links.get((latestReplicaMember + distance) % links.size());
      if ((replicaMembers & link.getMemberBit()) != 0
          && (best == null || link.getReceiverCount() < best.getReceiverCount())) {
        best = link;
      }
    }
    latestReplicaMember = requireNonNull(best).getMember();
    return latestReplicaMember;
  }
}
