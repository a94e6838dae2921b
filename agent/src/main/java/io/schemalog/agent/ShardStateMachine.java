package io.schemalog.agent;

import io.schemalog.agent.backend.ShardBackend;
import io.schemalog.agent.control.ControlService;
import io.schemalog.agent.control.ReaderClaims;
import io.schemalog.agent.control.ReaderRecorder;
import io.schemalog.agent.control.RegistryService;
import io.schemalog.agent.fault.FaultHooks;
import io.schemalog.agent.leader.AgentContext;
import io.schemalog.agent.leader.LeaderClock;
import io.schemalog.agent.leader.LeaderTerm;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.state.CheckpointReader;
import io.schemalog.agent.state.CheckpointWriter;
import io.schemalog.agent.state.ClockIntervals;
import io.schemalog.agent.state.ShardState;
import io.schemalog.agent.stream.StreamService;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.monitoring.OptimizerScheduler;
import io.schemalog.protocol.admin.ConfigRecords;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import io.schemalog.replication.StateMachine;
import io.schemalog.tracker.SchemaPublisher;
import io.schemalog.tracker.SchemaTimestamps;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collection;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the shard's committed entries, and tells the services of them and of role changes. No
 * service learns of an entry in any other way, so none can announce one that a failover may
 * discard. Owned by the event loop.
 */
public final class ShardStateMachine implements StateMachine, ControlService.Host {
  private static final Logger LOG = LoggerFactory.getLogger(ShardStateMachine.class);
  private static final int TIMESTAMP_COUNT = 1024;

  private final AgentContext context;
  private final ReplicatedLog log;
  private final ShardState state;
  private final Consumer<Exception> failureHandler;
  private final ShardBackend backend;
  private final ControlService control;
  private final SchemaPublisher publisher;
  private final StreamService streams;
  private final ReaderRecorder readers;
  private final SchemaTimestamps timestamps =
      new SchemaTimestamps(TIMESTAMP_COUNT, InstantSource.system());
  private final SchemaTimestamps acknowledgements =
      new SchemaTimestamps(TIMESTAMP_COUNT, InstantSource.system());
  private @Nullable LeaderTerm leaderTerm;

  /** Of the current or the last term as the leader. */
  private @Nullable LeaderClock leaderClock;

  private Duration applyDelay = Duration.ZERO;
  private boolean handedOver;
  private Runnable recordListener = () -> {};

  public ShardStateMachine(
      AgentContext context, int member, ShardBackend backend, Consumer<Exception> failureHandler) {
    this.context = context;
    this.log = context.log();
    this.state = context.state();
    this.failureHandler = failureHandler;
    PublishedState published =
        new PublishedState(
            context,
            backend,
            () -> !applyDelay.isZero(),
            () -> leaderTerm == null ? 0 : leaderTerm.getProposalLagMillis(),
            this::getLeaderClock);
    this.backend = backend;
    this.control = new ControlService(context, backend, this);
    this.publisher = new SchemaPublisher(context.loop(), published);
    publisher.setAcknowledgementListener(index -> recordIfLeader(acknowledgements, index));
    this.streams =
        new StreamService(
            context.loop(),
            context.background(),
            member,
            log,
            published,
            new ReaderClaims(context, control),
            context.options().streamBatchDelay());
    this.readers = new ReaderRecorder(context, streams::listObservedReaders, control);
    streams.setReaderListener(readers::onObserved);
    long registryBytes = context.memory().getLimits().storageBytes() / 4;
    streams.setRegistries(
        new RegistryService(() -> context.state().getSystemRecords(), control, registryBytes));
  }

  public ControlService getControl() {
    return control;
  }

  /**
   * Runs {@code listener} after a write of the stored configuration, and after a checkpoint is
   * installed.
   */
  void setRecordListener(Runnable listener) {
    recordListener = listener;
  }

  SchemaPublisher getPublisher() {
    return publisher;
  }

  /** Returns when this server, as the leader, saved its latest schema changes. */
  SchemaTimestamps getTimestamps() {
    return timestamps;
  }

  /** Returns when all routers had acknowledged those changes. */
  SchemaTimestamps getAcknowledgements() {
    return acknowledgements;
  }

  public StreamService getStreams() {
    return streams;
  }

  public ReaderRecorder getReaders() {
    return readers;
  }

  @Override
  public boolean apply(LogEntry entry) {
    LogRecord proposed = leaderTerm == null ? null : leaderTerm.findProposedRecord(entry);
    LogRecord record = proposed != null ? proposed : backend.tryDecodeEntry(entry);
    if (record == null || !backend.prepareEntry(entry, record)) {
      return false;
    }
    if (record instanceof LogRecord.SchemaChanged) {
      FaultHooks.INSTANCE.onChangeCommitted();
    }
    long timeMillis = LogRecord.getCommitMillis(record, entry.timestampMillis());
    state.apply(entry.term(), entry.index(), timeMillis, record);
    backend.applyEntry(entry, record);
    if (record instanceof LogRecord.RecordWrites(var writes)
        && writes.guard().key().equals(ConfigRecords.CONTENT_KEY)) {
      recordListener.run();
      log.announceCommit();
    }
    if (record instanceof LogRecord.Attached attached && attached.followsGap()) {
      // Live readers must not pass the gap. When they subscribe again, they are below the floor.
      streams.onStateReplaced();
      pruneLog();
    } else {
      streams.onApplied(entry);
    }
    if (state.getSchemaIndex() == entry.index()) {
      recordIfLeader(timestamps, state.getSchemaIndex());
      OptimizerScheduler.recordSchemaChanges(1);
      log.announceCommit();
      publisher.onSchemaChanged();
    } else if (record instanceof LogRecord.PruneFloor) {
      pruneLog();
    }
    if (leaderTerm != null) {
      getLeaderClock().onApplied(entry.index());
      leaderTerm.onApplied(entry.term(), entry.index());
    }
    return true;
  }

  @Override
  public void onRoleChanged(Role role, long term, int leader) {
    OptimizerScheduler.pauseForFailover();
    LOG.info(
        "shard {}: {} in term {}, leader {}, applied {}",
        state.getShard(),
        role,
        term,
        leader,
        state.getAppliedPosition());
    if (leaderTerm != null && (role != Role.PRIMARY || term != leaderTerm.number())) {
      leaderTerm.end();
      setLeaderTerm(null);
    }
    if (leaderTerm == null && role == Role.PRIMARY) {
      handedOver = false;
      setLeaderTerm(new LeaderTerm(context, term));
    }
    publisher.onRoleChanged();
  }

  @Override
  public Snapshot takeSnapshot() {
    return CheckpointWriter.capture(state, backend.captureCheckpoint());
  }

  @Override
  public Runnable readCheckpoint(long index, long term, InputStream input) throws IOException {
    CheckpointReader reader = new CheckpointReader(input);
    Runnable backendInstallation = backend.readCheckpoint(reader);
    Runnable installation = state.prepareRestore(index, term, reader);
    return () -> {
      installation.run();
      backendInstallation.run();
      recordListener.run();
      pruneLog();
      publisher.onSchemaChanged();
      streams.onStateReplaced();
    };
  }

  @Override
  public void onFailure(Exception cause) {
    failureHandler.accept(cause);
  }

  @Override
  public ControlResponse.Status getStatus() {
    SchemaHistory history = state.getHistory();
    return new ControlResponse.Status(
        PublishedState.toServerRole(log.role()),
        log.term(),
        log.leader(),
        ProcessHandle.current().pid(),
        state.getAppliedPosition(),
        history.schemaPosition(),
        history.catalog().hash(),
        state.getPruneFloor(),
        log.lagMillis(),
        applyDelay.toMillis(),
        history.catalog().size(),
        log.reader().sizeBytes(),
        streams.getStatus());
  }

  @Override
  public ClockIntervals checkClock() {
    return getLeaderClock().checkClock();
  }

  @Override
  public Collection<ReaderRecord> listObservedReaders() {
    return readers.listObserved();
  }

  @Override
  public void setApplyDelay(Duration delay) {
    applyDelay = delay;
    log.setApplyDelay(delay);
  }

  @Override
  public void handOver(int member, ReplicatedLog.Completion completion) {
    backend.drainRequests(resume ->
        log.transferLeadership(
            member,
            succeeded -> {
              resume.run();
              // Member 0 ranks first, so a transfer to it agrees with the balancing.
              handedOver |= succeeded && member != 0;
              completion.complete(succeeded);
            }));
  }

  /**
   * Returns false while this server is delayed, cannot lead, or has been asked to give its role up.
   */
  public boolean mayRequestLeaderRole() {
    return applyDelay.isZero() && !handedOver && backend.mayLead();
  }

  /** Keeps the floor's own entry, by which a reader that resumes there is verified. */
  private void pruneLog() {
    log.pruneThrough(Math.max(0, state.getPruneFloor().index() - 1));
  }

  private void recordIfLeader(SchemaTimestamps target, long schemaIndex) {
    if (log.role() == Role.PRIMARY) {
      target.addIndex(state.getShard(), schemaIndex);
    }
  }

  private LeaderClock getLeaderClock() {
    return Objects.requireNonNull(leaderClock, "the server has never been the leader");
  }

  private void setLeaderTerm(@Nullable LeaderTerm term) {
    leaderTerm = term;
    if (term != null) {
      leaderClock = new LeaderClock(context, term);
      leaderClock.checkPeriodically();
      term.initializeLineages();
    }
    backend.setLeaderTerm(term);
    control.setLeaderTerm(term);
  }
}
