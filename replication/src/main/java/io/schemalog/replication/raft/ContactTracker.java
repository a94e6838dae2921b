package io.schemalog.replication.raft;

import static io.schemalog.replication.ReplicatedLog.NO_MEMBER;

import io.schemalog.replication.message.PeerMessage.ContactProbe;
import io.schemalog.replication.message.PeerMessage.ContactReply;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds how outdated this member's log can be. A message may have waited in a socket or a network
 * for any time, so only the reply to this member's own probe counts, from when that was sent.
 *
 * <p>A reply also renews the <em>lease</em> for quorum reads: this member has every entry that was
 * proposed before the lease began and can still commit.
 */
public final class ContactTracker {
  private static final long NEVER = Long.MIN_VALUE;

  private final RaftContext context;
  private final BitSet answeringPeers = new BitSet();
  private long confirmedMillis;
  private long leaseStartMillis = NEVER;
  private long revokedMillis = NEVER;
  private long nextProbeMillis = NEVER;
  private long probedTerm;

  /** The oldest reply whose last index is not known to be committed. */
  private @Nullable ContactReply pendingReply;

  private long suspensionStartMillis;
  private long suspensionEndMillis = NEVER;

  /** The term in which a follower has acknowledged the current suspension, or 0. */
  private long suspendedTerm;

  ContactTracker(RaftContext context) {
    this.context = context;
    confirmedMillis = context.nowMillis();
  }

  /** Implements {@link io.schemalog.replication.ReplicatedLog#getLeaseAgeMillis}. */
  public long getLeaseAgeMillis() {
    return leaseStartMillis == NEVER ? Long.MAX_VALUE : context.nowMillis() - leaseStartMillis;
  }

  /** Implements {@link io.schemalog.replication.ReplicatedLog#suspendQuorumReads}. */
  public boolean suspendQuorumReads(long durationMillis, Runnable requestAdvance) {
    long nowMillis = context.nowMillis();
    if (nowMillis > suspensionEndMillis) {
      suspensionStartMillis = nowMillis;
      suspendedTerm = 0;
      nextProbeMillis = NEVER;
      requestAdvance.run();
    }
    suspensionEndMillis = Math.max(suspensionEndMillis, nowMillis + durationMillis);
    return suspendedTerm == context.term;
  }

  /** Returns the time since the last confirmed contact, or 0 while the next is not overdue. */
  long getOverdueMillis() {
    long ageMillis = context.nowMillis() - confirmedMillis;
    return ageMillis > 2L * context.settings.electionTimeoutMillis() ? ageMillis : 0;
  }

  /** Returns when the next probe is due, unless heartbeats are frequent enough to trigger it. */
  long getDeadlineMillis() {
    int renewalMillis = context.settings.leaseRenewalMillis();
    return renewalMillis < context.settings.electionTimeoutMillis()
        ? Math.max(nextProbeMillis, confirmedMillis + renewalMillis)
        : Long.MAX_VALUE;
  }

  /** Sends the probes that are due: once per lease renewal, or per heartbeat until answered. */
  void advance(int leaderMember) {
    acceptPendingReply();
    long nowMillis = context.nowMillis();
    boolean isLeader = leaderMember == context.self;
    boolean revokesLease =
        isLeader && nowMillis <= suspensionEndMillis && suspendedTerm != context.term;
    boolean isDue =
        nowMillis >= nextProbeMillis
            && (revokesLease
                || leaseStartMillis == NEVER
                || nowMillis - confirmedMillis >= context.settings.leaseRenewalMillis());
    if (leaderMember == NO_MEMBER || (!isDue && probedTerm == context.term)) {
      return;
    }
    probedTerm = context.term;
    nextProbeMillis =
        nowMillis
            + Math.min(context.settings.heartbeatMillis(), context.settings.leaseRenewalMillis());
    for (int peer : context.peers) {
      if (isLeader || peer == leaderMember || !answeringPeers.get(peer)) {
        context.host.send(peer, new ContactProbe(nowMillis, revokesLease));
      }
    }
  }

  /** A new incarnation has forgotten that its lease was revoked. */
  void onPeerRestarted() {
    suspensionStartMillis = context.nowMillis();
    suspendedTerm = 0;
  }

  void onProbe(int peer, ContactProbe probe, long witnessTerm, boolean isLeader) {
    answeringPeers.set(peer);
    if (probe.revokesLease()) {
      leaseStartMillis = NEVER;
      revokedMillis = context.nowMillis();
    }
    context.host.send(
        peer,
        new ContactReply(
            context.peerIncarnations[peer],
            probe,
            Math.max(0, witnessTerm),
            isLeader ? context.log.lastIndex() : 0,
            context.nowMillis() > suspensionEndMillis));
  }

  /** A leader and a follower in one term are a majority, so no later term had begun. */
  void onReply(int peer, ContactReply reply, int leaderMember) {
    answeringPeers.set(peer);
    if (reply.recipientIncarnation() != context.incarnation
        || reply.term() != context.term
        || (leaderMember != peer && leaderMember != context.self)) {
      return;
    }
    if (reply.probe().revokesLease() && reply.probe().sentMillis() >= suspensionStartMillis) {
      suspendedTerm = context.term;
    }
    if (pendingReply == null || pendingReply.term() < reply.term()) {
      pendingReply = reply;
    }
    acceptPendingReply();
  }

  private void acceptPendingReply() {
    if (pendingReply == null || context.commitIndex < pendingReply.lastIndex()) {
      return;
    }
    long sentMillis = pendingReply.probe().sentMillis();
    confirmedMillis = Math.max(confirmedMillis, sentMillis);
    if (pendingReply.grantsLease() && sentMillis > revokedMillis) {
      leaseStartMillis = Math.max(leaseStartMillis, sentMillis);
    }
    pendingReply = null;
  }
}
