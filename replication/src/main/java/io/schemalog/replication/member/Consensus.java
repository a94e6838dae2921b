package io.schemalog.replication.member;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;
import static io.schemalog.replication.message.PeerMessage.NO_TOKEN;

import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import io.schemalog.replication.message.Envelope;
import io.schemalog.replication.message.Generations;
import io.schemalog.replication.message.PeerMessage;
import io.schemalog.replication.message.PeerMessage.Hello;
import io.schemalog.replication.raft.Leader;
import io.schemalog.replication.raft.RaftHost;
import io.schemalog.replication.raft.RaftNode;
import io.schemalog.replication.storage.CheckpointStore;
import io.schemalog.replication.storage.FileOperations;
import io.schemalog.replication.storage.MemberFile;
import io.schemalog.replication.storage.SegmentLog;
import io.schemalog.replication.storage.StopRecord;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Connects a {@link RaftNode} to the member's files and peers, and fences. Event loop only. */
final class Consensus implements RaftHost, Peers {
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final MemberConfig config;
  private final MemberEnvironment environment;
  private final FileOperations fileOperations;
  private final MemberFile memberFile;
  private final SegmentLog log;
  private final Checkpointer checkpointer;

  private final LongSupplier syncMillis;
  private RaftNode raft;
  private boolean replayLimited;
  private boolean stopping;
  private ReplicatedLog.Rebuild rebuild = new ReplicatedLog.Rebuild(() -> false, () -> {});

  /** The last index when Raft's recovery ended. Clients are answered once it is applied. */
  private long recoveredIndex = UNKNOWN;

  Consensus(
      MemberConfig config,
      MemberEnvironment environment,
      FileOperations fileOperations,
      MemberFile memberFile,
      SegmentLog log,
      Checkpointer checkpointer,
      LongSupplier syncMillis,
      @Nullable StopRecord lastStop) {
    this.syncMillis = syncMillis;
    this.config = config;
    this.environment = environment;
    this.fileOperations = fileOperations;
    this.memberFile = memberFile;
    this.log = log;
    this.checkpointer = checkpointer;
    long stopToken =
        lastStop != null
                && lastStop.matches(memberFile, log)
                && checkpointer.getCurrent().index() >= log.baseIndex()
            ? lastStop.token()
            : NO_TOKEN;
    raft = createRaftNode(stopToken);
  }

  /** Stops the node, and passes what to save, or null, to {@code listener}. */
  void stop(Consumer<@Nullable StopRecord> listener) {
    if (stopping) {
      return;
    }
    stopping = true;
    raft.stop(token -> {
      long index = log.durableIndex();
      listener.accept(
          token == NO_TOKEN
              ? null
              : new StopRecord(
                  token, raft.term(), memberFile.generations(), index, log.getTerm(index)));
    });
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
      fileOperations.submit(memberFile::deleteCreationFlag);
    } else if (!raft.isRecovering() && memberFile.hasNonVoterFlag()) {
      fileOperations.submit(memberFile::deleteNonVoterFlag);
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
    if (stopping) {
      return;
    }
    log.discardFromDamage(index);
    recoveredIndex = UNKNOWN;
    raft = createRaftNode(NO_TOKEN);
  }

  /**
   * Learns the sender's generations durably, and then runs {@code handler} unless the sender is
   * fenced. A replacement cannot finish probing before both peers have done so.
   */
  void admit(Envelope envelope, Runnable handler) {
    Generations known = memberFile.generations();
    if (envelope.generations().equals(known)) {
      handler.run();
      return;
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
    for (int peer = 0; peer < MEMBER_COUNT; peer++) {
      if (merged.get(peer) > known.get(peer)) {
        raft.onPeerFenced(peer);
      }
    }
    if (!merged.equals(known)) {
      fileOperations.submit(
          () -> memberFile.saveGenerations(merged), () -> admit(envelope, handler));
    } else if (envelope.senderGeneration() < known.get(envelope.sender())) {
      send(envelope.sender(), new Hello());
    } else {
      handler.run();
    }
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
  public void saveTerm(long term, Runnable continuation) {
    fileOperations.submit(() -> memberFile.saveTerm(term), continuation);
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

  @Override
  public boolean isNonVoter() {
    return memberFile.hasNonVoterFlag();
  }

  @Override
  public long estimateSyncMillis() {
    return syncMillis.getAsLong();
  }

  void setRebuild(ReplicatedLog.Rebuild newRebuild) {
    rebuild = newRebuild;
  }

  @Override
  public ReplicatedLog.Rebuild getRebuild() {
    return rebuild;
  }

  @Override
  public boolean requireCheckpoint(long index) {
    return checkpointer.requireCheckpoint(index);
  }

  private RaftNode createRaftNode(long stopToken) {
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
        stopToken,
        config.settings(),
        log,
        this,
        environment.random());
  }
}
