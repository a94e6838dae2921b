package io.schemalog.replication.raft;

import static io.schemalog.replication.ReplicatedLog.NO_MEMBER;

import io.schemalog.replication.message.PeerMessage.VoteReply;
import io.schemalog.replication.message.PeerMessage.VoteRequest;
import java.util.random.RandomGenerator;

/**
 * Votes, campaigns and the election timer of one {@link RaftNode}.
 *
 * <p>A recovering member's log may lack entries that it once acknowledged, so its vote says nothing
 * about them and is no part of a majority. It counts only in a unanimous election, whose winner has
 * the most complete of all three logs.
 *
 * <p>Votes are not stored: a member never votes in the term that it has after a start.
 */
final class Election {
  enum Outcome {
    UNDECIDED,
    PRE_VOTE_WON,
    /** The election depends on members that have restarted, perhaps from old disks. */
    PRE_VOTE_WON_UNANIMOUSLY,
    VOTE_WON
  }

  private enum Phase {
    IDLE,
    PRE_VOTE,
    VOTE
  }

  /**
   * Pre-votes sent at short intervals once the leader is suspected. They disturb no live leader.
   */
  private static final int FAST_ATTEMPT_COUNT = 8;

  private static final int FAST_ATTEMPTS_PER_TIMEOUT = 30;

  /** Doublings of the interval between pre-votes, which bounds the wait after a partition. */
  private static final int MAX_RETRY_EXPONENT = 2;

  private final RaftContext context;
  private final RandomGenerator random;
  private Phase phase = Phase.IDLE;
  private int votedFor = NO_MEMBER;
  private int firstGranter = NO_MEMBER;
  private long deadlineMillis;
  private int remainingFastAttempts;
  private boolean liveLeader;

  Election(RaftContext context, RandomGenerator random) {
    this.context = context;
    this.random = random;
  }

  long getDeadlineMillis() {
    return deadlineMillis;
  }

  boolean hasLiveLeader() {
    return liveLeader;
  }

  void onLeaderContact() {
    phase = Phase.IDLE;
    liveLeader = true;
  }

  /** Forgets the old term's vote. A member that had no leader keeps its running timer. */
  void onNewTerm(boolean hadLeader) {
    phase = Phase.IDLE;
    votedFor = NO_MEMBER;
    liveLeader = false;
    if (hadLeader) {
      restartTimer(context.getVoterTimeoutMillis());
    }
  }

  /** A peer closes a connection that is silent while this member saves its term. */
  void onPeerConnected(int peer) {
    if (phase == Phase.VOTE) {
      requestVote(peer);
    }
  }

  void onPeerDisconnected(int peer) {
    if (!liveLeader && votedFor == peer) {
      suspectLeader();
    }
  }

  void abstainInCurrentTerm() {
    votedFor = context.self;
  }

  /** Campaigns now, without waiting for the election timeout. */
  void suspectLeader() {
    phase = Phase.IDLE;
    liveLeader = false;
    remainingFastAttempts = FAST_ATTEMPT_COUNT;
    deadlineMillis = context.nowMillis();
  }

  /** Called only without a live leader. */
  void startPreVoteIfDue() {
    if (context.nowMillis() < deadlineMillis) {
      return;
    }
    if (remainingFastAttempts > 0) {
      remainingFastAttempts--;
      deadlineMillis = drawFastDeadline();
    } else {
      restartTimer(
          (long) context.settings.electionTimeoutMillis()
              << Math.min(context.getBackoffExponent(), MAX_RETRY_EXPONENT));
    }
    if (!context.mustAbstain() && (context.log.lastIndex() > 0 || context.host.mayCreateLog())) {
      requestVotes(Phase.PRE_VOTE);
    }
  }

  /** Campaigns in the current term, which the caller has just entered. */
  void startVote() {
    votedFor = context.self;
    restartTimer();
    requestVotes(Phase.VOTE);
  }

  void answerVoteRequest(int candidate, long incarnation, VoteRequest request) {
    int comparison = compareWithOwnLog(request);
    boolean eligible =
        !context.mustAbstain()
            && comparison >= 0
            && (request.lastIndex() > 0 || context.host.mayCreateLog());
    boolean granted =
        request.preVote()
            ? decidePreVote(candidate, request, eligible, comparison)
            : decideVote(candidate, request, eligible);
    context.host.send(
        candidate,
        new VoteReply(
            incarnation,
            context.term,
            request.term(),
            request.preVote(),
            granted,
            context.recovering));
  }

  Outcome countVote(int voter, VoteReply reply) {
    if (phase != (reply.preVote() ? Phase.PRE_VOTE : Phase.VOTE)
        || !reply.granted()
        || reply.requestedTerm() != getCampaignTerm()
        || reply.recipientIncarnation() != context.incarnation) {
      return Outcome.UNDECIDED;
    }
    boolean majority = !context.recovering && !reply.recovering();
    boolean unanimous = firstGranter != NO_MEMBER && firstGranter != voter;
    if (!majority && !unanimous) {
      firstGranter = voter;
      return Outcome.UNDECIDED;
    }
    phase = Phase.IDLE;
    if (!reply.preVote()) {
      return Outcome.VOTE_WON;
    }
    return majority ? Outcome.PRE_VOTE_WON : Outcome.PRE_VOTE_WON_UNANIMOUSLY;
  }

  private boolean decidePreVote(
      int candidate, VoteRequest request, boolean eligible, int comparison) {
    if (liveLeader) {
      return false;
    }
    boolean isBetterCandidate = comparison < 0 || (comparison == 0 && hasBetterDisk(request));
    if (isBetterCandidate && phase != Phase.VOTE) {
      // The candidate has no leader either and cannot win, so this member need not wait. While it
      // recovers it may not win either, and an immediate request would cancel every pre-vote.
      deadlineMillis =
          context.recovering ? Math.min(deadlineMillis, drawFastDeadline()) : context.nowMillis();
    }
    boolean granted = eligible && !isBetterCandidate && request.term() > context.term;
    if (granted && phase != Phase.VOTE && (comparison > 0 || candidate < context.self)) {
      // Both followers see the leader's connection close at once; yielding avoids a split vote.
      // An early retry would count the candidate's reply to the abandoned request.
      phase = Phase.IDLE;
      deadlineMillis =
          Math.max(deadlineMillis, context.nowMillis() + context.settings.heartbeatMillis());
    }
    return granted;
  }

  /** With equal logs, the candidate's vote elects this member if this member's would elect it. */
  private boolean hasBetterDisk(VoteRequest request) {
    return !context.recovering
        && !context.applyLag.isLagging()
        && RaftContext.isMuchSlower(request.syncMillis(), context.host.estimateSyncMillis());
  }

  private boolean decideVote(int candidate, VoteRequest request, boolean eligible) {
    if (request.term() != context.term) {
      return false;
    }
    if (eligible && (votedFor == NO_MEMBER || votedFor == candidate)) {
      votedFor = candidate;
      phase = Phase.IDLE;
      restartTimer(context.getVoterTimeoutMillis());
      return true;
    }
    if (phase == Phase.VOTE && (!eligible || candidate > context.self)) {
      // A split vote. Exactly one of the two candidates retries early, but not before the third
      // member can have saved the term and voted.
      deadlineMillis = Math.min(deadlineMillis, drawFastDeadline() + 3 * context.termSaveMillis);
    }
    return false;
  }

  private int compareWithOwnLog(VoteRequest request) {
    int comparison = Long.compare(request.lastTerm(), context.log.lastTerm());
    return comparison != 0
        ? comparison
        : Long.compare(request.lastIndex(), context.log.lastIndex());
  }

  private void requestVotes(Phase newPhase) {
    phase = newPhase;
    firstGranter = NO_MEMBER;
    for (int peer : context.peers) {
      requestVote(peer);
    }
  }

  private void requestVote(int peer) {
    context.host.send(
        peer,
        new VoteRequest(
            getCampaignTerm(),
            phase == Phase.PRE_VOTE,
            context.log.lastIndex(),
            context.log.lastTerm(),
            context.recovering ? 0 : context.host.estimateSyncMillis()));
  }

  private long getCampaignTerm() {
    return phase == Phase.PRE_VOTE ? context.term + 1 : context.term;
  }

  private void restartTimer() {
    restartTimer(context.getTermStartTimeoutMillis());
  }

  private void restartTimer(long timeout) {
    remainingFastAttempts = 0;
    deadlineMillis = context.nowMillis() + timeout + random.nextLong(timeout / 2);
  }

  private long drawFastDeadline() {
    int interval = context.settings.electionTimeoutMillis() / FAST_ATTEMPTS_PER_TIMEOUT;
    return context.nowMillis() + interval + random.nextInt(interval);
  }
}
