package io.schemalog.replication.raft;

import static io.schemalog.replication.ReplicatedLog.NO_MEMBER;
import static io.schemalog.replication.ReplicatedLog.NO_TERM;
import static io.schemalog.replication.message.PeerMessage.NO_TOKEN;

import io.schemalog.replication.ReplicationSettings;
import io.schemalog.replication.message.PeerMessage.Append;
import io.schemalog.replication.message.PeerMessage.AppendAccepted;
import io.schemalog.replication.message.PeerMessage.AppendRejected;
import io.schemalog.replication.message.PeerMessage.ApplyLagNotice;
import io.schemalog.replication.message.PeerMessage.ContactProbe;
import io.schemalog.replication.message.PeerMessage.ContactReply;
import io.schemalog.replication.message.PeerMessage.DelayNotice;
import io.schemalog.replication.message.PeerMessage.Ping;
import io.schemalog.replication.message.PeerMessage.Probe;
import io.schemalog.replication.message.PeerMessage.ProbeReply;
import io.schemalog.replication.message.PeerMessage.RaftMessage;
import io.schemalog.replication.message.PeerMessage.RebuildNotice;
import io.schemalog.replication.message.PeerMessage.StopReply;
import io.schemalog.replication.message.PeerMessage.StopRequest;
import io.schemalog.replication.message.PeerMessage.TimeoutNow;
import io.schemalog.replication.message.PeerMessage.VoteReply;
import io.schemalog.replication.message.PeerMessage.VoteRequest;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One member's consensus state. Owned by one thread, which calls {@link #advance} after each batch
 * of inputs and at {@link #nextDeadlineMillis}.
 *
 * <pre>
 * probing   -> follower   both peers have told this incarnation their terms
 * follower  -> candidate  a silent or lost leader, or leadership transfer
 * candidate -> leader     two votes of recovered members, or all three votes
 * any       -> follower   a higher term; a leader also on losing its quorum or fencing a peer
 * </pre>
 *
 * <p>A disk cannot show that it is old, so every node starts as <em>recovering</em>. Probing
 * restores what it may have forgotten about terms and votes. It stays recovering until it holds
 * everything it may have acknowledged: see {@link Follower} and {@link Election}. Only a {@link
 * CleanStop} avoids that: one peer then vouches for the disk.
 */
public final class RaftNode {

  /**
   * Two continuations of one log share a term with a probability of 1 in this. Terms stay below
   * 2^53, and so exact as doubles, for about 260,000 unanimous elections.
   */
  public static final long TERM_STEP_RANGE = 1L << 36;

  private final RaftContext context;
  private final Election election;
  private final FailureDetector detector;
  private final TermProbe probe;
  private final ContactTracker contacts;
  private final IssuedTokens issuedTokens;
  private boolean probing = true;
  private @Nullable CleanStop stop;

  /** Exists once a leader of the current term has been heard. */
  private @Nullable Follower follower;

  private @Nullable Leader leader;
  private long lastLeaderContactMillis;
  private long followerRebuildEndMillis = Long.MIN_VALUE;
  private long rebuildWaitEndMillis = Long.MIN_VALUE;

  /** The last term in which a leader asked this node to campaign, and to keep the role. */
  private long transferTerm = NO_TERM;

  /**
   * Creates a recovering node.
   *
   * @param savedTerm the last term passed to {@link RaftHost#saveTerm}, possibly outdated
   * @param commitIndex an index of {@code log} that is known to be committed
   * @param stopToken the result of {@link #stop}, if the disk is as that left it; or NO_TOKEN
   */
  public RaftNode(
      int self,
      long savedTerm,
      long commitIndex,
      long stopToken,
      ReplicationSettings settings,
      RaftLog log,
      RaftHost host,
      RandomGenerator random) {
    context = new RaftContext(self, random.nextLong(1, Long.MAX_VALUE), settings, log, host);
    context.term = savedTerm;
    context.commitIndex = commitIndex;
    election = new Election(context, random);
    detector = new FailureDetector(settings, context.nowMillis());
    probe = new TermProbe(context, stopToken);
    issuedTokens = new IssuedTokens(random);
    contacts = new ContactTracker(context);
    lastLeaderContactMillis = context.nowMillis();
  }

  public long incarnation() {
    return context.incarnation;
  }

  public long term() {
    return context.term;
  }

  public long commitIndex() {
    return context.commitIndex;
  }

  /** Returns whether this node must not answer clients, since it is catching up or stopping. */
  public boolean isRecovering() {
    return context.catchingUp || stop != null;
  }

  /**
   * Ends all voting and acknowledging, and passes a peer's token, or NO_TOKEN, to {@code
   * tokenListener}. With it, the next incarnation needs only that peer.
   */
  public void stop(LongConsumer tokenListener) {
    dropRole();
    stop = new CleanStop(context, tokenListener);
    stop.start();
  }

  /** Returns the leader's state while this node leads, and otherwise null. */
  public @Nullable Leader asLeader() {
    return leader;
  }

  public int leaderMember() {
    if (leader != null) {
      return context.self;
    }
    return follower != null && election.hasLiveLeader() ? follower.leaderMember() : NO_MEMBER;
  }

  /** Returns the highest commit index heard of, which may be beyond the local log. */
  public long leaderCommitIndex() {
    return Math.max(context.commitIndex, follower == null ? 0 : follower.leaderCommitIndex());
  }

  public long leaderAppliedIndex() {
    return context.leaderAppliedIndex;
  }

  public void onApplied(long index) {
    context.appliedIndex = index;
    context.applyLag.update(index, context.commitIndex, context.nowMillis());
    if (leader != null) {
      context.leaderAppliedIndex = Math.max(context.leaderAppliedIndex, index);
    }
  }

  /** Returns the index through which no follower is waiting for entries from this node. */
  public long sentIndex() {
    return leader == null ? context.log.lastIndex() : leader.sentIndex();
  }

  /** Implements {@link ReplicatedLog#expediteFollowerRebuilds}. */
  public boolean expediteFollowerRebuilds() {
    rebuildWaitEndMillis = context.nowMillis() + context.settings.heartbeatMillis();
    return context.nowMillis() < followerRebuildEndMillis;
  }

  public ContactTracker getContacts() {
    return contacts;
  }

  public long millisWithoutLeader() {
    long silenceMillis = context.nowMillis() - lastLeaderContactMillis;
    // During a long transfer the leader is live, but its commit index is unknown.
    boolean outdated = leader == null && silenceMillis > context.settings.electionTimeoutMillis();
    return Math.max(
        contacts.getOverdueMillis(), leaderMember() == NO_MEMBER || outdated ? silenceMillis : 0);
  }

  /**
   * Implements {@link ReplicatedLog#witnessTerm}. A term counts only once its leader was heard, so
   * that a replaced member cannot vouch for a leader elected after it was fenced.
   */
  public long witnessTerm() {
    return !context.recovering && (leader != null || follower != null) ? context.term : NO_TERM;
  }

  public void receive(int sender, long incarnation, RaftMessage message) {
    if (context.peerIncarnations[sender] != incarnation) {
      context.peerIncarnations[sender] = incarnation;
      contacts.onPeerRestarted();
      if (leader != null) {
        leader.forgetFollower(sender);
      }
    }
    boolean isIgnored =
        stop != null
            ? !(message instanceof StopRequest || message instanceof StopReply)
            : probing && !(message instanceof Probe || message instanceof ProbeReply);
    if (!isIgnored) {
      adoptTerm(findTermToAdopt(message), () -> dispatch(sender, incarnation, message));
    }
  }

  /** Returns the term that this node must have reached before it handles {@code message}. */
  private long findTermToAdopt(RaftMessage message) {
    return switch (message) {
      case Append append -> append.term();
      case AppendAccepted reply -> reply.term();
      case AppendRejected reply -> reply.term();
      case VoteRequest request when !request.preVote() -> request.term();
      case VoteReply reply -> reply.term();
      case TimeoutNow request -> request.term();
      case ProbeReply reply when isAwaited(reply) -> Math.max(reply.term(), context.log.lastTerm());
      default -> NO_TERM;
    };
  }

  private void dispatch(int sender, long incarnation, RaftMessage message) {
    switch (message) {
      case StopRequest _ -> {
        long token =
            stop == null && !context.mustAbstain()
                ? issuedTokens.issueToken(sender, incarnation)
                : NO_TOKEN;
        context.host.send(sender, new StopReply(incarnation, token));
      }
      case StopReply reply -> {
        if (stop != null) {
          stop.onReply(sender, reply);
        }
      }
      case Probe(long token) -> {
        boolean acceptsToken = issuedTokens.redeemToken(sender, incarnation, token);
        if (!context.mustAbstain()) {
          context.host.send(sender, new ProbeReply(incarnation, context.term, acceptsToken));
        }
        suspectIfLeader(sender);
      }
      case ProbeReply reply -> onProbeReply(sender, reply);
      case Ping _ -> {
        if (leader != null) {
          leader.sendHeartbeat(sender);
        }
      }
      case DelayNotice _ -> detector.expectDelay(context.nowMillis());
      case RebuildNotice notice -> onRebuildNotice(sender, notice);
      case ApplyLagNotice _ -> {
        if (leader != null) {
          leader.onApplyLagNotice(sender);
        }
      }
      case ContactProbe request -> contacts.onProbe(sender, request, witnessTerm(), leader != null);
      case ContactReply reply -> contacts.onReply(sender, reply, leaderMember());
      case VoteRequest request -> onVoteRequest(sender, incarnation, request);
      case VoteReply reply -> onElectionOutcome(election.countVote(sender, reply));
      case Append append -> onAppend(sender, append);
      case AppendAccepted reply -> {
        if (reply.term() == context.term && leader != null) {
          leader.onAccepted(sender, reply);
        }
      }
      case AppendRejected reply -> {
        if (reply.term() == context.term && leader != null) {
          leader.onRejected(sender, reply);
        }
      }
      case TimeoutNow request -> {
        if (request.term() == context.term && follower != null) {
          transferTerm = request.keepsRole() ? context.term + 1 : NO_TERM;
          onElectionOutcome(Election.Outcome.PRE_VOTE_WON);
        }
      }
    }
  }

  /** Repeats at once what {@code peer} may have missed while it had no connection. */
  public void onPeerConnected(int peer) {
    if (probing) {
      probe.retryNow();
    } else if (leader != null) {
      leader.sendHeartbeat(peer);
    } else if (stop == null) {
      election.onPeerConnected(peer);
    }
  }

  /** Returns how long a request may be unanswered on a working connection. */
  public long getAnswerTimeoutMillis() {
    // Both this member and its peer read nothing while they save a term or start a segment.
    return 2L * context.settings.electionTimeoutMillis() + 3 * context.termSaveMillis;
  }

  /** Treats the bytes of the leader's unfinished message as the heartbeats that wait behind it. */
  public void onPartialMessage(int peer) {
    if (follower != null && follower.leaderMember() == peer) {
      detector.onPartialMessage(context.nowMillis());
      follower.repeatReply();
    }
  }

  /** Implements {@link ReplicatedLog#checkLeader}. */
  public void checkLeader() {
    detector.onClientWaiting(context.nowMillis());
  }

  /** Implements {@link ReplicatedLog#announcePause}. */
  public void announcePause() {
    if (leader != null) {
      for (int peer : context.peers) {
        context.host.send(peer, new DelayNotice());
      }
    }
  }

  /** Treats a closed connection as a sign that {@code peer} has stopped. */
  public void onPeerDisconnected(int peer) {
    if (stop != null) {
      stop.onPeerUnavailable(peer);
    }
    election.onPeerDisconnected(peer);
    suspectIfLeader(peer);
  }

  /**
   * Discards what the former generation of {@code peer} has said. That process may still run and
   * answer clients, as a primary or as a witness, so this node neither leads nor vouches for a term
   * on the strength of anything that happened before the fence.
   */
  public void onPeerFenced(int peer) {
    probe.discardReply(peer);
    dropRole();
    election.suspectLeader();
  }

  /** Acts on elapsed timeouts, new entries and a new durable index. */
  public void advance() {
    context.applyLag.update(context.appliedIndex, context.commitIndex, context.nowMillis());
    if (stop != null) {
      stop.advance();
      return;
    }
    if (probing) {
      probe.sendIfDue();
      return;
    }
    contacts.advance(leaderMember());
    if (leader != null) {
      if (!leader.advance()) {
        dropRole();
        election.suspectLeader();
      }
      return;
    }
    if (follower != null) {
      follower.advance();
      pingLeaderIfDue();
    }
    if (!election.hasLiveLeader()) {
      election.startPreVoteIfDue();
    }
  }

  public long nextDeadlineMillis() {
    if (stop != null) {
      return stop.getDeadlineMillis();
    }
    if (probing) {
      return probe.getDeadlineMillis();
    }
    long probeMillis = leaderMember() == NO_MEMBER ? Long.MAX_VALUE : contacts.getDeadlineMillis();
    if (leader != null) {
      return Math.min(probeMillis, leader.nextDeadlineMillis());
    }
    return Math.min(
        probeMillis,
        election.hasLiveLeader() ? detector.getDeadlineMillis() : election.getDeadlineMillis());
  }

  private void pingLeaderIfDue() {
    long nowMillis = context.nowMillis();
    if (!election.hasLiveLeader() || nowMillis < detector.getDeadlineMillis()) {
      return;
    }
    boolean mayBeStartingTerm =
        !context.hasCommittedInTerm()
            && nowMillis - lastLeaderContactMillis
                < context.getVoterTimeoutMillis() - context.settings.electionTimeoutMillis();
    if (detector.hasExpired(nowMillis) && !mayBeStartingTerm) {
      election.suspectLeader();
    } else {
      detector.onPingSent(nowMillis);
      context.host.send(leaderMember(), new Ping());
    }
  }

  /**
   * Every term in which an earlier incarnation voted or acknowledged is known to the peer that
   * asked it to, so after both replies this node's term is at least as high. An accepted token
   * shows that it has forgotten nothing but its last vote.
   */
  private void onProbeReply(int sender, ProbeReply reply) {
    if (isAwaited(reply) && (probe.recordReply(sender) || reply.acceptsToken())) {
      context.recovering = !reply.acceptsToken();
      probing = false;
      election.abstainInCurrentTerm();
      election.suspectLeader();
    }
  }

  private boolean isAwaited(ProbeReply reply) {
    return probing && reply.recipientIncarnation() == context.incarnation;
  }

  private void onRebuildNotice(int sender, RebuildNotice notice) {
    if (sender == leaderMember()) {
      context.host.getRebuild().expedite();
    } else if (leader != null) {
      followerRebuildEndMillis = context.nowMillis() + context.settings.electionTimeoutMillis();
      if (context.nowMillis() < rebuildWaitEndMillis) {
        context.host.send(sender, notice);
      }
    }
  }

  private void onVoteRequest(int sender, long incarnation, VoteRequest request) {
    if (request.preVote() && leader != null) {
      leader.sendHeartbeat(sender);
      return;
    }
    if (request.term() > context.term) {
      suspectIfLeader(sender);
      // The candidate may be the only one that a waiting client can reach.
      checkLeader();
    }
    election.answerVoteRequest(sender, incarnation, request);
  }

  private void onElectionOutcome(Election.Outcome outcome) {
    switch (outcome) {
      case UNDECIDED -> {}
      case PRE_VOTE_WON -> adoptTerm(context.term + 1, election::startVote);
      case PRE_VOTE_WON_UNANIMOUSLY -> {
        // The first election on new, restored or rolled back disks is unanimous. A lost
        // continuation of the log may have used the next terms, and its positions must stay unique.
        // The incarnation is random.
        adoptTerm(context.term + 1 + context.incarnation % TERM_STEP_RANGE, election::startVote);
      }
      case VOTE_WON -> {
        // A recovering candidate wins only unanimously, so no member has a more complete log.
        context.recovering = false;
        context.catchingUp = false;
        leader = new Leader(context, /* keepsRoleWithBacklog= */ transferTerm == context.term);
      }
    }
  }

  private void onAppend(int sender, Append append) {
    if (append.term() < context.term) {
      context.host.send(sender, new AppendRejected(context.term, append.previousIndex(), 0, 0));
      return;
    }
    if (leader != null) {
      throw new IllegalStateException("member " + sender + " also leads term " + context.term);
    }
    if (follower == null) {
      follower = new Follower(context, sender);
    }
    lastLeaderContactMillis = context.nowMillis();
    election.onLeaderContact();
    detector.onContact(lastLeaderContactMillis);

    follower.onAppend(append);
  }

  private void suspectIfLeader(int peer) {
    if (leaderMember() == peer) {
      election.suspectLeader();
    }
  }

  /** Moves durably to {@code term} if it is higher, and then runs {@code continuation}. */
  private void adoptTerm(long term, Runnable continuation) {
    if (term <= context.term) {
      continuation.run();
      return;
    }
    boolean hadLeader = leaderMember() != NO_MEMBER;
    dropRole();
    context.enterTerm(
        term,
        () -> {
          election.onNewTerm(hadLeader);
          detector.onNewTerm();
          continuation.run();
        });
  }

  private void dropRole() {
    if (leader != null) {
      lastLeaderContactMillis = leader.getLastReplyMillis();
    }
    leader = null;
    follower = null;
  }
}
