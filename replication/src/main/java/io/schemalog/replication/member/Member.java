package io.schemalog.replication.member;

import io.schemalog.replication.LogEntry;
import io.schemalog.replication.LogReader;
import io.schemalog.replication.LogTail;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.ReplicationSettings;
import io.schemalog.replication.Role;
import io.schemalog.replication.StateMachine;
import io.schemalog.replication.message.Envelope;
import io.schemalog.replication.message.PeerMessage;
import io.schemalog.replication.message.PeerMessage.BackfillReply;
import io.schemalog.replication.message.PeerMessage.BackfillRequest;
import io.schemalog.replication.message.PeerMessage.CheckpointChunk;
import io.schemalog.replication.message.PeerMessage.CheckpointRequest;
import io.schemalog.replication.message.PeerMessage.ClockMessage;
import io.schemalog.replication.message.PeerMessage.Hello;
import io.schemalog.replication.message.PeerMessage.RaftMessage;
import io.schemalog.replication.message.PeerMessage.RepairReply;
import io.schemalog.replication.message.PeerMessage.RepairRequest;
import io.schemalog.replication.raft.Leader;
import io.schemalog.replication.raft.RaftNode;
import io.schemalog.replication.storage.CheckpointStore;
import io.schemalog.replication.storage.Disk;
import io.schemalog.replication.storage.MemberFile;
import io.schemalog.replication.storage.SegmentLog;
import io.schemalog.replication.storage.StopRecord;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One member of a replicated log. Owned by the event loop. It has no threads, clock or sockets of
 * its own, so the same code runs in a server and in the simulator.
 */
public final class Member implements ReplicatedLog {
  private static final long CHECKPOINT_STALL_TIMEOUT_COUNT = 6;

  /** Proposals that may be logged but unapplied before {@link #isOverloaded}. */
  public static final int MAX_UNAPPLIED_BYTES = 16 << 20;

  private final MemberConfig config;
  private final Disk disk;
  private final MemberRuntime runtime;
  private final SegmentLog log;
  private final Applier applier;
  private final Checkpointer checkpointer;
  private final Consensus consensus;
  private final CheckpointTransfer transfer;
  private final LogRepair repair;
  private final LogBackfill backfill;
  private final Scrubber scrubber;
  private final LeaderRequests requests;
  private final LogTailReader tailReader;
  private final ProgressTimer syncProgress = new ProgressTimer();
  private final ProgressTimer commitProgress = new ProgressTimer();
  private final ProgressTimer applyProgressInCheckpoint = new ProgressTimer();
  private @Nullable StateMachine stateMachine;
  private Role role = Role.RECOVERING;
  private long term;
  private int leader = NO_MEMBER;
  private long applyDelayMillis;

  /** The value of {@link Applier#appliedBytes} once every proposal is applied. */
  private long proposedBytes;

  /**
   * Opens the files of {@code disk}. Nothing else happens before {@link #start}.
   *
   * @throws IllegalStateException if the files belong to another member or an unknown format
   */
  @SuppressWarnings("NullAway") // The callbacks run only after construction.
  public Member(MemberConfig config, Disk disk, MemberEnvironment environment) {
    this.config = config;
    this.disk = disk;
    ReplicationSettings settings = config.settings();
    runtime = new MemberRuntime(environment, this::runStep, this::onFailure);
    MemberFile memberFile =
        new MemberFile(disk, config.logId(), config.member(), config.generations());
    log =
        new SegmentLog(
            disk,
            settings,
            environment.syncExecutor(),
            runtime,
            environment.sharedLogs(),
            environment.random(),
            this::onDamageFound);
    applier = new Applier(runtime, log, settings.batchBytes());
    checkpointer =
        new Checkpointer(
            runtime, new CheckpointStore(disk, settings.batchBytes()), log, applier, config);
    consensus =
        new Consensus(
            config,
            environment,
            runtime,
            memberFile,
            log,
            checkpointer,
            this::estimateSyncMillis,
            StopRecord.read(disk));
    transfer = new CheckpointTransfer(runtime, consensus, checkpointer, settings);
    repair = new LogRepair(runtime, consensus, log, settings, consensus::discardLogAndRecover);
    backfill = new LogBackfill(runtime, consensus, log, settings);
    scrubber = new Scrubber(runtime, log.reader(), checkpointer, settings);
    requests = new LeaderRequests(runtime);
    tailReader = new LogTailReader(log);
  }

  public void start(StateMachine newStateMachine) {
    stateMachine = newStateMachine;
    runtime.requestStep();
  }

  /**
   * Stops taking part, and saves a peer's token, with which the next start needs only that peer.
   * {@code listener} runs on the event loop, unless the member fails; it should call {@link
   * #close}.
   */
  public void stopCleanly(Runnable listener) {
    runtime.handleInput(() -> {
      consensus.stop(stopRecord -> {
        if (stopRecord == null) {
          runtime.post(listener);
        } else {
          runtime.submitToBackground(() -> {
            stopRecord.write(disk);
            return listener;
          });
        }
      });
      updateRole(Objects.requireNonNull(stateMachine));
    });
  }

  /** Stops without further callbacks. Like a crash, this needs no flush. */
  public void close() {
    runtime.stop();
    role = Role.RECOVERING;
    backfill.close();
    checkpointer.close();
    log.close();
  }

  /** Returns a message that identifies this member, for the start of a connection. */
  public Envelope createHello() {
    return createEnvelope(new Hello());
  }

  public Envelope createEnvelope(PeerMessage message) {
    return consensus.createEnvelope(message);
  }

  /** Handles a message from a peer of the same log. */
  public void receive(Envelope envelope) {
    if (runtime.isInputQueueFull()) {
      return;
    }
    runtime.handleInput(() -> {
      consensus.admit(envelope, () -> dispatch(envelope));
      // Other handlers of this event loop iteration must not see a role that has just ended.
      if (stateMachine != null && role == Role.PRIMARY && findLeader() == null) {
        updateRole(stateMachine);
      }
    });
  }

  /**
   * Reads a range of the checkpoint file for a backup. {@code receiver} runs on the event loop, and
   * gets null until there is an intact checkpoint that covers the request's minimum index.
   */
  public void readCheckpoint(
      CheckpointRequest request, Consumer<@Nullable CheckpointChunk> receiver) {
    runtime.handleInput(() -> transfer.serveRequest(request, receiver));
  }

  /** Returns whether this member has no entry, and may start an empty log. */
  public boolean awaitsFirstStart() {
    return lastIndex() == 0 && consensus.mayCreateLog();
  }

  public void onPeerConnected(int peer) {
    runtime.handleInput(() -> consensus.raft().onPeerConnected(peer));
  }

  /** Reports that more bytes of a message from {@code peer} have arrived, but not yet its end. */
  public void onPartialMessage(int peer) {
    runtime.handleInput(() -> {
      consensus.send(peer, new Hello());
      consensus.raft().onPartialMessage(peer);
      transfer.postponeRetry(peer);
      backfill.postponeRetry(peer);
      repair.postponeRetry();
    });
  }

  @Override
  public long getSyncStallMillis() {
    return syncProgress.getStallMillis(runtime.nowMillis());
  }

  @Override
  public long getMeanSyncMillis() {
    return syncProgress.getMeanStepMillis();
  }

  @Override
  public long getCommitStallMillis() {
    return commitProgress.getStallMillis(runtime.nowMillis());
  }

  public void onPeerDisconnected(int peer) {
    runtime.handleInput(() -> consensus.raft().onPeerDisconnected(peer));
  }

  @Override
  public Role role() {
    return role;
  }

  @Override
  public long term() {
    return term;
  }

  @Override
  public int leader() {
    return leader;
  }

  @Override
  public long lastIndex() {
    return log.lastIndex();
  }

  @Override
  public long commitIndex() {
    return Math.max(consensus.raft().commitIndex(), applier.appliedIndex());
  }

  @Override
  public long appliedIndex() {
    return applier.appliedIndex();
  }

  @Override
  public boolean canPropose() {
    Leader primary = findLeader();
    return primary != null
        && !requests.isTransferring(primary)
        && !runtime.environment.isClockUncertain();
  }

  @Override
  public boolean isOverloaded() {
    return proposedBytes - applier.appliedBytes() > MAX_UNAPPLIED_BYTES;
  }

  @Override
  public long propose(byte[] payload) {
    if (payload.length == 0 || payload.length > LogEntry.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payload must have 1 to " + LogEntry.MAX_PAYLOAD_BYTES + " bytes: " + payload.length);
    }
    Leader primary = findLeader();
    if (primary == null || requests.isTransferring(primary)) {
      throw new IllegalStateException("member " + config.member() + " does not accept proposals");
    }
    proposedBytes += LogEntry.OVERHEAD_BYTES + payload.length;
    runtime.requestStep();
    return primary.propose(payload);
  }

  @Override
  public void announceCommit() {
    Leader raftLeader = consensus.raft().asLeader();
    if (raftLeader != null) {
      raftLeader.announceCommit();
      runtime.requestStep();
    }
  }

  @Override
  public void confirmLeadership(Completion completion) {
    requests.addRead(findLeader(), commitIndex(), completion);
    runtime.requestStep();
  }

  @Override
  public long witnessTerm() {
    return role == Role.RECOVERING ? NO_TERM : consensus.raft().witnessTerm();
  }

  @Override
  public @Nullable LogTail findTail() {
    RaftNode raft = consensus.raft();
    long afterIndex = Math.min(applier.appliedIndex(), raft.leaderAppliedIndex());
    return role == Role.RECOVERING || raft.isRecovering()
        ? null
        : tailReader.readTail(consensus.getMembership(), afterIndex);
  }

  @Override
  public long getLeaseAgeMillis() {
    return consensus.raft().getContacts().getLeaseAgeMillis();
  }

  @Override
  public boolean suspendQuorumReads(Duration duration) {
    return consensus
        .raft()
        .getContacts()
        .suspendQuorumReads(duration.toMillis(), runtime::requestStep);
  }

  /** Returns how long a peer may leave a request unanswered on a working connection. */
  public long getAnswerTimeoutMillis() {
    return consensus.raft().getAnswerTimeoutMillis();
  }

  @Override
  public void checkLeader() {
    runtime.handleInput(() -> consensus.raft().checkLeader());
  }

  @Override
  public void announcePause() {
    runtime.handleInput(() -> consensus.raft().announcePause());
  }

  @Override
  public void setRebuild(Rebuild rebuild) {
    consensus.setRebuild(rebuild);
  }

  @Override
  public boolean expediteFollowerRebuilds() {
    return consensus.raft().expediteFollowerRebuilds();
  }

  @Override
  public void resumeApply() {
    applier.resume();
    runtime.requestStep();
  }

  @Override
  public void setApplyDelay(Duration delay) {
    applyDelayMillis = delay.toMillis();
    runtime.requestStep();
  }

  @Override
  public long readClockMillis() {
    return runtime.environment.wallClockMillis();
  }

  @Override
  public long lagMillis() {
    RaftNode raft = consensus.raft();
    boolean behind = applier.appliedIndex() < raft.leaderCommitIndex();
    long applyLagMillis =
        behind ? runtime.environment.wallClockMillis() - applier.oldestUnappliedMillis() : 0;
    boolean isLeader = role == Role.PRIMARY && raft.asLeader() != null;
    return Math.max(applyLagMillis, isLeader ? 0 : raft.millisWithoutLeader());
  }

  @Override
  public void pruneThrough(long index) {
    checkpointer.pruneThrough(index);
    backfill.pruneThrough(index);
    runtime.requestStep();
  }

  @Override
  public void transferLeadership(int target, Completion completion) {
    Leader primary = findLeader();
    if (primary == null || target == config.member()) {
      runtime.post(() -> completion.complete(false));
    } else {
      requests.addTransfer(primary, target, config.settings().electionTimeoutMillis(), completion);
      runtime.requestStep();
    }
  }

  @Override
  public LogReader reader() {
    return log.reader();
  }

  private void dispatch(Envelope envelope) {
    int sender = envelope.sender();
    switch (envelope.message()) {
      case RaftMessage message -> consensus.raft().receive(sender, envelope.incarnation(), message);
      case CheckpointRequest request -> transfer.onRequest(sender, request);
      case CheckpointChunk chunk -> transfer.onChunk(sender, chunk);
      case RepairRequest request -> repair.onRequest(sender, request);
      case RepairReply reply -> repair.onReply(sender, reply);
      case BackfillRequest request -> backfill.onRequest(sender, request);
      case BackfillReply reply -> backfill.onReply(sender, reply);
      case Hello _, ClockMessage _ -> {}
    }
  }

  private long runStep() {
    if (stateMachine == null) {
      return MemberRuntime.NO_DEADLINE;
    }
    RaftNode raft = consensus.raft();
    consensus.advance();
    startSync(raft.asLeader());
    updateRole(stateMachine);
    long deadlineMillis = MemberRuntime.NO_DEADLINE;
    if (!checkpointer.isRestorePending()) {
      boolean delayed = role == Role.REPLICA && raft.asLeader() == null;
      // Readers must find every applied entry in a file, also while a segment is being started.
      deadlineMillis =
          applier.applySlice(
              stateMachine, log.reader().readableIndex(), delayed ? applyDelayMillis : 0);
      raft.onApplied(applier.appliedIndex());
    }
    updateRole(stateMachine);
    log.evictThrough(Math.min(applier.appliedIndex(), raft.sentIndex()));
    checkpointer.advance(stateMachine, raft.commitIndex());
    detectCheckpointStall(raft);
    syncProgress.update(log.durableIndex(), log.lastIndex(), runtime.nowMillis());
    commitProgress.update(
        raft.commitIndex(), raft.asLeader() == null ? 0 : log.lastIndex(), runtime.nowMillis());
    deadlineMillis = Math.min(deadlineMillis, requests.advance(raft, applier.appliedIndex()));
    deadlineMillis = Math.min(deadlineMillis, transfer.advance(raft.leaderMember()));
    deadlineMillis = Math.min(deadlineMillis, repair.advance());
    // The prune index is current only once the log has been applied.
    if (consensus.hasAppliedRecoveredLog(applier.appliedIndex())) {
      deadlineMillis = Math.min(deadlineMillis, backfill.advance());
    }
    if (role != Role.RECOVERING) {
      deadlineMillis = Math.min(deadlineMillis, scrubber.advance());
    }
    return Math.min(deadlineMillis, raft.nextDeadlineMillis());
  }

  /**
   * A checkpoint can hang, or wait for those of other packed servers, while the log still syncs.
   */
  private void detectCheckpointStall(RaftNode raft) {
    long nowMillis = runtime.nowMillis();
    applyProgressInCheckpoint.update(
        applier.appliedIndex(), checkpointer.isBusy() ? raft.commitIndex() : 0, nowMillis);
    Leader raftLeader = raft.asLeader();
    if (raftLeader != null) {
      raftLeader.setBlockedByCheckpoint(
          applyProgressInCheckpoint.getStallMillis(nowMillis)
              > CHECKPOINT_STALL_TIMEOUT_COUNT * config.settings().electionTimeoutMillis());
    }
  }

  /**
   * A leader's sync usually ends before a follower answers, and then needs no wake-up of its own.
   */
  private void startSync(@Nullable Leader raftLeader) {
    log.startSync(runtime);
    if (!log.requestWakeUp(raftLeader == null || raftLeader.isAwaitingOwnSync())) {
      runtime.requestStep();
    }
  }

  private void updateRole(StateMachine listener) {
    RaftNode raft = consensus.raft();
    Role newRole = consensus.computeRole(role, applier.appliedIndex(), applier.appliedTerm());
    if (role == Role.RECOVERING && newRole == Role.REPLICA && backfill.isPending()) {
      newRole = Role.RECOVERING;
    }
    if (newRole != role || raft.term() != term || raft.leaderMember() != leader) {
      role = newRole;
      term = raft.term();
      leader = raft.leaderMember();
      proposedBytes = applier.appliedBytes();
      listener.onRoleChanged(role, term, leader);
    }
  }

  private @Nullable Leader findLeader() {
    RaftNode raft = consensus.raft();
    return role == Role.PRIMARY && raft.term() == term ? raft.asLeader() : null;
  }

  private void onDamageFound(long index) {
    runtime.post(() -> repair.onDamageFound(index));
  }

  private void onFailure(Exception cause) {
    role = Role.RECOVERING;
    Objects.requireNonNull(stateMachine).onFailure(cause);
  }
}
