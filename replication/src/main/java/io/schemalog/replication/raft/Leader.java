package io.schemalog.replication.raft;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;
import static io.schemalog.replication.ReplicatedLog.NO_MEMBER;

import io.schemalog.replication.LogEntry;
import io.schemalog.replication.message.PeerMessage.Append;
import io.schemalog.replication.message.PeerMessage.AppendAccepted;
import io.schemalog.replication.message.PeerMessage.AppendRejected;
import io.schemalog.replication.message.PeerMessage.DelayNotice;
import io.schemalog.replication.message.PeerMessage.TimeoutNow;
import java.util.Arrays;
import java.util.List;

/**
 * Replicates and commits entries, and confirms reads, for one term.
 *
 * <p>A majority needs only one follower, and at low rates a message and a sync cost far more than
 * the entries in them. So the <em>active</em> follower gets everything at once, and the
 * <em>standby</em> gets batches, or everything as soon as the hedge delay passes without a
 * majority. The follower that is further ahead becomes the active one.
 *
 * <p>A read round starts with the first message after a read arrives, and its answer confirms all
 * earlier rounds too. While rounds take longer than the configured hedge delay, they overlap and
 * alternate between the followers, so each is also the hedge of the one before.
 */
public final class Leader {
  static final long NO_DEADLINE = Long.MAX_VALUE;

  /**
   * Check-quorum counts unanswered heartbeats rather than time, so a leader that was itself paused
   * or starved of CPU does not blame its followers.
   */
  private static final int MAX_SILENT_HEARTBEAT_COUNT = 5;

  private static final int MAX_DEFERRED_ENTRY_COUNT = 256;
  private static final byte[] NO_OP_PAYLOAD = {};

  private final RaftContext context;
  private final RaftLog log;
  private final FollowerProgress[] followers = new FollowerProgress[MEMBER_COUNT];
  private final long firstIndex;
  private final HedgeTimer hedgeTimer;
  private final boolean keepsRoleWithBacklog;

  /** Times how long committed entries take to reach this member's own disk. */
  private final ApplyLag syncLag;

  private long heartbeatDeadlineMillis;
  private long lastReplyMillis;
  private int activePeer;
  private int standbyPeer;
  private long requestedReadRound;
  private long startedReadRound;
  private long confirmedReadRound;
  private long readRoundSentMillis;
  private int lastConfirmingPeer;
  private int transferTarget = NO_MEMBER;
  private boolean transferring;
  private boolean blockedByCheckpoint;

  /** A {@link TimeoutNow} may be lost, so another may follow after an election timeout. */
  private long nextTimeoutNowMillis = Long.MIN_VALUE;

  private long backlogDeadlineMillis = NO_DEADLINE;

  Leader(RaftContext context, boolean keepsRoleWithBacklog) {
    this.keepsRoleWithBacklog = keepsRoleWithBacklog;
    this.context = context;
    this.log = context.log;
    syncLag = new ApplyLag(3 * context.settings.electionTimeoutMillis());
    activePeer = context.peers[0];
    standbyPeer = context.peers[1];
    lastConfirmingPeer = activePeer;
    hedgeTimer =
        new HedgeTimer(context.settings.hedgeDelayMillis(), context.settings.flushDelayMillis());
    firstIndex = propose(NO_OP_PAYLOAD);
    Arrays.setAll(followers, _ -> new FollowerProgress(firstIndex, true));
    heartbeatDeadlineMillis = context.nowMillis() + context.settings.heartbeatMillis();
    lastReplyMillis = context.nowMillis();
  }

  /** Returns when a follower last replied in this term. */
  long getLastReplyMillis() {
    return lastReplyMillis;
  }

  /** Returns the index of this term's no-op. */
  public long firstIndex() {
    return firstIndex;
  }

  /** Appends an entry, which the next {@link RaftNode#advance} sends, and returns its index. */
  public long propose(byte[] payload) {
    long index = log.lastIndex() + 1;
    long timestampMillis = Math.max(context.host.wallClockMillis(), log.lastTimestampMillis());
    log.append(new LogEntry(context.term, index, timestampMillis, payload));
    return index;
  }

  /** Returns the number of a confirmation round that starts after this call. */
  public long requestReadRound() {
    requestedReadRound = startedReadRound + 1;
    return requestedReadRound;
  }

  public long confirmedReadRound() {
    return confirmedReadRound;
  }

  /** Returns whether a follower has acknowledged entries that this member has yet to sync. */
  public boolean isAwaitingOwnSync() {
    return followers[activePeer].acknowledgedIndex > log.durableIndex();
  }

  /** Makes the next {@link RaftNode#advance} send all entries and the commit index. */
  public void announceCommit() {
    for (int peer : context.peers) {
      followers[peer].flushDeadlineMillis = context.nowMillis();
    }
  }

  /**
   * Hands over to {@code target}, or to any follower, once it holds the whole log. The caller stops
   * proposing.
   */
  public void startTransfer(int target) {
    transferTarget = target;
    transferring = true;
    nextTimeoutNowMillis = Long.MIN_VALUE;
  }

  public void cancelTransfer() {
    transferring = false;
  }

  public void setBlockedByCheckpoint(boolean blocked) {
    blockedByCheckpoint = blocked;
  }

  /** Sends what is due, and returns false if this leader has lost its quorum. */
  boolean advance() {
    advanceCommitIndex();
    long nowMillis = context.nowMillis();
    boolean heartbeatDue = nowMillis >= heartbeatDeadlineMillis;
    if (heartbeatDue) {
      heartbeatDeadlineMillis = nowMillis + context.settings.heartbeatMillis();
    }
    hedgeTimer.update(nowMillis, context.commitIndex, log.lastIndex());
    if (followers[standbyPeer].acknowledgedIndex > followers[activePeer].acknowledgedIndex) {
      int formerActivePeer = activePeer;
      activePeer = standbyPeer;
      standbyPeer = formerActivePeer;
    }
    boolean hasQuorum = false;
    for (int peer : context.peers) {
      FollowerProgress follower = followers[peer];
      if (heartbeatDue) {
        follower.silentHeartbeatCount++;
      }
      updateFollower(peer, nowMillis, heartbeatDue);
      hasQuorum |= follower.silentHeartbeatCount <= getSilentHeartbeatLimit();
    }
    sendReadRound(nowMillis);
    continueTransfer();
    return hasQuorum;
  }

  private long getSilentHeartbeatLimit() {
    return context.commitIndex >= firstIndex
        ? MAX_SILENT_HEARTBEAT_COUNT
        : 1 + context.getTermStartTimeoutMillis() / context.settings.heartbeatMillis();
  }

  long sentIndex() {
    long index = log.lastIndex();
    for (int peer : context.peers) {
      if (followers[peer].pipelining) {
        index = Math.min(index, followers[peer].nextIndex - 1);
      }
    }
    return index;
  }

  long nextDeadlineMillis() {
    // A step that runs anyway usually sends the read hedge before this later timer expires.
    long hedgeDeadlineMillis =
        Math.min(
            hedgeTimer.nextDeadlineMillis(),
            computeReadHedgeMillis(context.settings.hedgeDelayMillis() * 3L / 2));
    return Math.min(
        Math.min(heartbeatDeadlineMillis, hedgeDeadlineMillis),
        Math.min(
            followers[activePeer].flushDeadlineMillis, followers[standbyPeer].flushDeadlineMillis));
  }

  /** Discards what another incarnation of {@code peer} acknowledged. */
  void forgetFollower(int peer) {
    followers[peer] = new FollowerProgress(log.lastIndex() + 1, false);
  }

  void onAccepted(int peer, AppendAccepted reply) {
    followers[peer].silentHeartbeatCount = 0;
    lastReplyMillis = context.nowMillis();
    followers[peer].recordAccepted(reply);
    if (followers[peer].acknowledgedRound > confirmedReadRound) {
      confirmedReadRound = followers[peer].acknowledgedRound;
      lastConfirmingPeer = peer;
    }
  }

  void onApplyLagNotice(int peer) {
    followers[peer].applyLagEndMillis =
        context.nowMillis() + context.settings.electionTimeoutMillis();
  }

  void onRejected(int peer, AppendRejected reply) {
    FollowerProgress follower = followers[peer];
    follower.silentHeartbeatCount = 0;
    lastReplyMillis = context.nowMillis();
    boolean outdated =
        follower.pipelining
            ? reply.previousIndex() <= follower.matchIndex
            : reply.previousIndex() != follower.nextIndex - 1;
    if (outdated) {
      return;
    }
    long candidateIndex = log.findLastIndexWithin(reply.hintIndex(), reply.hintTerm());
    follower.restartSearchAfter(Math.max(candidateIndex, follower.matchIndex));
    // Without a lower index to try, the follower is fetching a checkpoint; heartbeats retry.
    if (follower.nextIndex <= reply.previousIndex()) {
      sendHeartbeat(peer);
    }
  }

  void sendHeartbeat(int peer) {
    skipDeletedEntries(followers[peer]);
    sendAppend(peer, List.of());
  }

  /** Sends {@code peer} what cannot wait, and sets the deadline for the rest. */
  private void updateFollower(int peer, long nowMillis, boolean heartbeatDue) {
    FollowerProgress follower = followers[peer];
    int delayMillis = context.settings.flushDelayMillis();
    // A standby is flushed a little early by a step that runs anyway, which saves a wake-up.
    boolean flushDue =
        heartbeatDue
            || nowMillis + (peer == standbyPeer ? delayMillis / 3 : 0)
                >= follower.flushDeadlineMillis;
    boolean urgent = flushDue || peer == activePeer || hedgeTimer.hasExpired() || transferring;
    if (urgent
        || follower.backlogged
        || log.lastIndex() - follower.nextIndex >= MAX_DEFERRED_ENTRY_COUNT) {
      sendEntries(peer);
      follower.backlogged = follower.nextIndex <= log.lastIndex();
    }
    boolean commitUnsent = follower.sentCommitIndex < context.commitIndex;
    if (heartbeatDue || (follower.pipelining && flushDue && commitUnsent)) {
      sendHeartbeat(peer);
    }
    // A read round may have carried the commit index without the deferred entries.
    boolean defersCommittedEntry =
        !follower.backlogged && follower.nextIndex <= context.commitIndex;
    if (follower.pipelining
        && (follower.sentCommitIndex < context.commitIndex || defersCommittedEntry)) {
      follower.flushDeadlineMillis =
          Math.min(follower.flushDeadlineMillis, nowMillis + delayMillis);
    } else {
      follower.flushDeadlineMillis = NO_DEADLINE;
    }
  }

  /** Sends a message for the waiting reads, unless another one has carried their round. */
  private void sendReadRound(long nowMillis) {
    if (requestedReadRound > startedReadRound && confirmedReadRound >= startedReadRound) {
      sendHeartbeat(lastConfirmingPeer);
    }
    while (nowMillis >= computeReadHedgeMillis(context.settings.hedgeDelayMillis())) {
      sendHeartbeat(findReadHedgePeer());
    }
  }

  /** Returns the time of the next read hedge, if a waiting read's round has yet to reach a peer. */
  private long computeReadHedgeMillis(long delayMillis) {
    long coveredRound = Math.max(confirmedReadRound, followers[findReadHedgePeer()].sentReadRound);
    return requestedReadRound > coveredRound ? readRoundSentMillis + delayMillis : NO_DEADLINE;
  }

  private int findReadHedgePeer() {
    return followers[standbyPeer].sentReadRound < followers[activePeer].sentReadRound
        ? standbyPeer
        : activePeer;
  }

  /** The leader's own sync runs in parallel with its followers', and is just one of three. */
  private void advanceCommitIndex() {
    long first = followers[context.peers[0]].acknowledgedIndex;
    long second = followers[context.peers[1]].acknowledgedIndex;
    long median = Math.clamp(log.durableIndex(), Math.min(first, second), Math.max(first, second));
    if (median >= firstIndex && median > context.commitIndex) {
      context.commitIndex = median;
    }
  }

  private void sendEntries(int peer) {
    FollowerProgress follower = followers[peer];
    skipDeletedEntries(follower);
    while (follower.pipelining
        && follower.nextIndex <= log.lastIndex()
        && follower.inFlightBytes() < context.settings.maxInFlightBytes()) {
      List<LogEntry> entries = log.readEntries(follower.nextIndex, context.settings.batchBytes());
      if (entries.isEmpty()) {
        return;
      }
      if (entries.getLast().footprintBytes() > context.settings.maxInFlightBytes()) {
        context.host.send(peer, new DelayNotice());
      }
      sendAppend(peer, entries);
      follower.recordSent(entries);
    }
  }

  private void skipDeletedEntries(FollowerProgress follower) {
    if (follower.nextIndex <= log.baseIndex()) {
      follower.restartSearchAfter(log.baseIndex());
    }
  }

  private void sendAppend(int peer, List<LogEntry> entries) {
    FollowerProgress follower = followers[peer];
    long previousIndex = follower.nextIndex - 1;
    follower.sentCommitIndex = context.commitIndex;
    startedReadRound = requestedReadRound;
    // More rounds to a follower that has yet to answer must not postpone the hedge to the other.
    if (follower.sentReadRound < startedReadRound
        && (follower.sentReadRound <= confirmedReadRound || peer == findReadHedgePeer())) {
      readRoundSentMillis = context.nowMillis();
    }
    follower.sentReadRound = startedReadRound;
    context.host.send(
        peer,
        new Append(
            context.peerIncarnations[peer],
            context.term,
            previousIndex,
            log.getTerm(previousIndex),
            previousIndex == log.baseIndex() ? log.baseTimestampMillis() : Append.NOT_BASE,
            log.lastIndex(),
            context.commitIndex,
            context.leaderAppliedIndex,
            startedReadRound,
            entries));
  }

  /**
   * Returns whether this leader's own backlog keeps it from serving, and its followers have had
   * time to report theirs. A leader that its predecessor chose keeps its role.
   */
  private boolean hasBacklogTimedOut() {
    if (keepsRoleWithBacklog
        || context.appliedIndex >= firstIndex
        || context.commitIndex < firstIndex
        || !context.applyLag.isLagging()) {
      return false;
    }
    backlogDeadlineMillis =
        Math.min(
            backlogDeadlineMillis, context.nowMillis() + 3L * context.settings.heartbeatMillis());
    return context.nowMillis() >= backlogDeadlineMillis;
  }

  /** A checkpoint that hangs in a sync eventually keeps the state machine from applying entries. */
  private boolean isBlockedByDisk() {
    return blockedByCheckpoint || (syncLag.isLagging() && context.applyLag.isLagging());
  }

  /** Returns whether {@code peer} answers, has recovered, and reports no backlog. */
  private boolean canServeAtOnce(int peer) {
    FollowerProgress follower = followers[peer];
    return follower.silentHeartbeatCount <= 1
        && follower.acknowledgedIndex >= Math.max(firstIndex, log.baseIndex())
        && context.nowMillis() >= follower.applyLagEndMillis;
  }

  private boolean isAcceptableSuccessor(int peer) {
    if (transferring && transferTarget != NO_MEMBER) {
      return transferTarget == peer;
    }
    int other = peer == activePeer ? standbyPeer : activePeer;
    if (canServeAtOnce(other)
        && RaftContext.isMuchSlower(followers[peer].syncMillis, followers[other].syncMillis)) {
      return false;
    }
    return (transferring && !canServeAtOnce(activePeer) && !canServeAtOnce(standbyPeer))
        ? followers[peer].silentHeartbeatCount <= 1
        : canServeAtOnce(peer);
  }

  private void continueTransfer() {
    syncLag.update(log.durableIndex(), context.commitIndex, context.nowMillis());
    if (!(transferring || hasBacklogTimedOut() || isBlockedByDisk())
        || context.nowMillis() < nextTimeoutNowMillis
        || context.commitIndex < log.lastIndex()) {
      return;
    }
    for (int peer : context.peers) {
      if (isAcceptableSuccessor(peer) && followers[peer].acknowledgedIndex == log.lastIndex()) {
        nextTimeoutNowMillis = context.nowMillis() + context.getTermStartTimeoutMillis();
        boolean keepsRole = (transferring && transferTarget == peer) || canServeAtOnce(peer);
        context.host.send(peer, new TimeoutNow(context.term, keepsRole));
        return;
      }
    }
  }
}
