package io.schemalog.replication.member;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;
import static io.schemalog.replication.ReplicatedLog.NO_MEMBER;

import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import io.schemalog.replication.message.Envelope;
import io.schemalog.replication.message.Generations;
import io.schemalog.replication.message.PeerMessage;
import io.schemalog.replication.message.PeerMessage.CopyNotice;
import io.schemalog.replication.message.PeerMessage.Hello;
import io.schemalog.replication.message.PeerMessage.NotRestored;
import io.schemalog.replication.message.PeerMessage.RaftMessage;
import io.schemalog.replication.message.PeerMessage.Uptime;
import io.schemalog.replication.message.PeerMessage.VoteRequest;
import io.schemalog.replication.raft.Leader;
import io.schemalog.replication.raft.RaftHost;
import io.schemalog.replication.raft.RaftNode;
import io.schemalog.replication.storage.CheckpointStore;
import io.schemalog.replication.storage.MemberFile;
import io.schemalog.replication.storage.RestoreMarker;
import io.schemalog.replication.storage.SegmentLog;
import java.time.Instant;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link RaftNode} to the member's files and peers, and fences. Event loop only. */
final class Consensus implements RaftHost, Peers {
  private static final Logger LOG = LoggerFactory.getLogger(Consensus.class);
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final MemberConfig config;
  private final MemberEnvironment environment;
  private final MemberFile memberFile;
  private final SegmentLog log;
  private final Checkpointer checkpointer;

  /** The peers whose logs have entries from after the restore of this one. */
  private final BitSet laterPeers = new BitSet();

  /** The peers that have sent {@link NotRestored}. */
  private final BitSet restoredPeers = new BitSet();

  /** The peers that have sent {@link CopyNotice}. */
  private final BitSet copiedPeers = new BitSet();

  private final UnrestoredPeers unrestoredPeers = new UnrestoredPeers();
  private final long startMillis;
  private RaftNode raft;
  private boolean replayLimited;
  private ReplicatedLog.Rebuild rebuild = new ReplicatedLog.Rebuild(() -> false, () -> {});

  /** The last index when Raft's recovery ended. Clients are answered once it is applied. */
  private long recoveredIndex = UNKNOWN;

  Consensus(
      MemberConfig config,
      MemberEnvironment environment,
      MemberFile memberFile,
      SegmentLog log,
      Checkpointer checkpointer) {
    this.config = config;
    this.environment = environment;
    this.memberFile = memberFile;
    this.log = log;
    this.checkpointer = checkpointer;
    startMillis = environment.monotonicMillis();
    RestoreMarker marker = memberFile.findRestoreMarker();
    if (marker != null && marker.isBehind(log.lastIndex(), log.lastTerm())) {
      // Release 0.4.0 has continued the restored log, and does not know the marker.
      memberFile.deleteRestoreMarker();
    }
    raft = createRaftNode();
  }

  RaftNode raft() {
    return raft;
  }

  long getMembership() {
    return memberFile.generations().toMembership();
  }

  /** Lets Raft send, then writes what it has appended and publishes what it has committed. */
  void advance() {
    log.collectSync();
    raft.advance();
    log.write();
    log.publishCommitIndex(raft.commitIndex());
    if (!replayLimited && raft.isRecovering() && raft.leaderCommitIndex() > raft.commitIndex()) {
      // Once per start: a limit that kept moving could outrun every download.
      replayLimited = true;
      checkpointer.preferDownloadThrough(
          raft.leaderCommitIndex() - config.settings().maxReplayEntryCount());
    }
    if (raft.commitIndex() > 0 && memberFile.hasCreationFlag()) {
      memberFile.deleteCreationFlag();
    }
    if (!raft.isRecovering()) {
      memberFile.clearCopyFlag();
    }
    if (raft.leaderMember() != NO_MEMBER) {
      memberFile.deleteRestoreMarker();
    }
  }

  Role computeRole(Role currentRole, long appliedIndex, long appliedTerm) {
    if (raft.isRecovering()) {
      return Role.RECOVERING;
    }
    recoveredIndex = Math.min(recoveredIndex, log.lastIndex());
    Leader leader = raft.asLeader();
    if (leader != null && appliedIndex >= leader.firstIndex()) {
      if (appliedTerm != raft.term()) {
        throw new IllegalStateException(
            "elected with a log that lacks applied entry "
                + appliedIndex
                + ": more than one member has lost data");
      }
      return Role.PRIMARY;
    }
    return currentRole == Role.RECOVERING && !hasAppliedRecoveredLog(appliedIndex)
        ? Role.RECOVERING
        : Role.REPLICA;
  }

  boolean hasAppliedRecoveredLog(long appliedIndex) {
    return appliedIndex >= recoveredIndex;
  }

  /** Gives up the log from a damaged entry onward, which is like restarting with an old disk. */
  void discardLogAndRecover(long index) {
    log.discardFromDamage(index);
    recoveredIndex = UNKNOWN;
    raft = createRaftNode();
  }

  /**
   * Learns the sender's generations durably, and returns whether the sender is not fenced. A
   * replacement cannot finish probing before both peers have done so.
   */
  boolean admit(Envelope envelope) {
    Generations known = memberFile.generations();
    if (envelope.generations().equals(known)) {
      return true;
    }
    Generations merged = known.merge(envelope.generations());
    int self = config.member();
    if (merged.get(self) > known.get(self)) {
      throw new IllegalStateException(
          "generation "
              + known.get(self)
              + " of this member has been replaced by generation "
              + merged.get(self));
    }
    if (!merged.equals(known)) {
      memberFile.saveGenerations(merged);
    }
    for (int peer = 0; peer < MEMBER_COUNT; peer++) {
      if (merged.get(peer) > known.get(peer)) {
        raft.onPeerFenced(peer);
      }
    }
    if (envelope.senderGeneration() < merged.get(envelope.sender())) {
      send(envelope.sender(), new Hello());
      return false;
    }
    return true;
  }

  Envelope createEnvelope(PeerMessage message) {
    return new Envelope(
        config.logId(), config.member(), raft.incarnation(), memberFile.generations(), message);
  }

  @Override
  public void send(int member, PeerMessage message) {
    environment.send(member, createEnvelope(message));
  }

  @Override
  public int getNextPeer(int member) {
    int next = (member + 1) % MEMBER_COUNT;
    return next == config.member() ? (next + 1) % MEMBER_COUNT : next;
  }

  @Override
  public long monotonicMillis() {
    return environment.monotonicMillis();
  }

  @Override
  public long wallClockMillis() {
    return environment.wallClockMillis();
  }

  @Override
  public void saveTerm(long term) {
    if (areAllDisksCopies()) {
      // The copies may be current, as after a move to other disks, so routers must not exit.
      memberFile.saveContinuedTerm(term);
    } else {
      memberFile.saveTerm(term);
    }
  }

  /**
   * Every machine starts with the flags of all servers, so a replacement may find an unused one.
   * Only that of an original member shows that no log exists.
   */
  @Override
  public boolean mayCreateLog() {
    return memberFile.hasCreationFlag()
        && IntStream.range(0, MEMBER_COUNT)
            .anyMatch(member -> memberFile.generations().get(member) == 0);
  }

  /**
   * All members recover after a restore, so no election is won without this one. A single peer with
   * later entries is refused whatever the clock of the restore was.
   */
  @Override
  public boolean admitCandidate(int candidate, long incarnation, VoteRequest request) {
    RestoreMarker marker = memberFile.findRestoreMarker();
    if (marker == null || !marker.isBehind(request.lastIndex(), request.lastTerm())) {
      return true;
    }
    laterPeers.set(candidate, request.lastTerm() >= marker.startTerm());
    if (laterPeers.cardinality() == MEMBER_COUNT - 1) {
      return true; // Both peers have continued after the restore, so this disk is an old copy.
    }
    LOG.warn("Member {} has entries after the restored backup, and gets no vote", candidate);
    if (request.lastTerm() < marker.startTerm()) {
      send(candidate, new NotRestored(incarnation, /* isCertain= */ false));
    }
    return false;
  }

  @Override
  public boolean mayDiscardTerm(long term, long peerTerm) {
    RestoreMarker marker = memberFile.findRestoreMarker();
    return marker != null
        && unrestoredPeers.hasPeerRecoveredSinceRestore()
        && term == marker.startTerm()
        && peerTerm >= marker.lastTerm() + RestoreMarker.TERM_GAP;
  }

  void setRebuild(ReplicatedLog.Rebuild newRebuild) {
    rebuild = newRebuild;
  }

  @Override
  public ReplicatedLog.Rebuild getRebuild() {
    return rebuild;
  }

  @Override
  public void prepareVote() {
    memberFile.deleteRestoreMarker();
  }

  void receive(int sender, long incarnation, RaftMessage message) {
    RestoreMarker marker = memberFile.findRestoreMarker();
    if (marker != null
        && unrestoredPeers.checkSender(marker, sender, incarnation, message, !raft.isProbing())) {
      LOG.warn("Member {} ran through the restore of this member, and is told to exit", sender);
      // Any other reply would let this peer, which ran through the restore, win a later term.
      send(sender, new NotRestored(incarnation, /* isCertain= */ true));
    } else {
      if (message instanceof PeerMessage.Probe
          && !raft.isRecovering()
          && memberFile.generations().get(config.member()) > 0) {
        // Every restore fences generation 0.
        send(sender, new Uptime(monotonicMillis() - startMillis));
      }
      if (message instanceof PeerMessage.Probe && memberFile.isCopy()) {
        send(sender, new CopyNotice());
      }
      raft.receive(sender, incarnation, message);
    }
  }

  void onUptime(int sender, long incarnation, Uptime uptime) {
    RestoreMarker marker = memberFile.findRestoreMarker();
    if (marker != null) {
      unrestoredPeers.addUptime(
          sender,
          incarnation,
          uptime.millis(),
          monotonicMillis() - startMillis,
          marker.time(),
          environment.readMachineTime());
    }
  }

  void onCopyNotice(int sender) {
    copiedPeers.set(sender);
  }

  @Override
  public long computeTermAfterCopy(long term) {
    return areAllDisksCopies()
        ? RestoreMarker.computeStartTerm(
            term, Instant.ofEpochMilli(wallClockMillis()), environment.random())
        : ReplicatedLog.NO_TERM;
  }

  private boolean areAllDisksCopies() {
    return memberFile.isCopy() && copiedPeers.cardinality() == MEMBER_COUNT - 1;
  }

  long getLastJumpTerm() {
    return memberFile.getLastJumpTerm();
  }

  /** One uncertain notice may come from an old or late disk, which must not stop the other two. */
  void onNotRestored(int sender, NotRestored notice) {
    if (notice.recipientIncarnation() == raft.incarnation()) {
      if (notice.isCertain()) {
        throw new IllegalStateException(
            "a restore has discarded this log on member "
                + sender
                + "; restore the same backup here, or move the data directory aside");
      }
      restoredPeers.set(sender);
    }
    if (restoredPeers.cardinality() == MEMBER_COUNT - 1) {
      throw new IllegalStateException(
          "both peers were restored from a backup that ends before this log; restore the same backup here, or move the data directory aside");
    }
  }

  @Override
  public boolean requireCheckpoint(long index) {
    return checkpointer.requireCheckpoint(index);
  }

  private RaftNode createRaftNode() {
    CheckpointStore.Description checkpoint = checkpointer.getCurrent();
    boolean checkpointInLog =
        checkpoint.index() > log.baseIndex()
            && checkpoint.index() <= log.lastIndex()
            && log.getTerm(checkpoint.index()) == checkpoint.term();
    long commitIndex = checkpointInLog ? checkpoint.index() : log.baseIndex();
    return new RaftNode(
        config.member(),
        memberFile.term(),
        commitIndex,
        config.settings(),
        log,
        this,
        environment.random());
  }
}
