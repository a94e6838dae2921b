package io.schemalog.server;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.transport.Connector;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import io.schemalog.replication.StateMachine;
import io.schemalog.server.control.ControlService;
import io.schemalog.server.control.ReaderRecorder;
import io.schemalog.server.log.LogRecord;
import io.schemalog.server.primary.PrimaryTerm;
import io.schemalog.server.primary.ServerContext;
import io.schemalog.server.query.QueryService;
import io.schemalog.server.state.ShardState;
import io.schemalog.server.storage.LargeWrites;
import io.schemalog.server.stream.StreamService;
import io.schemalog.tracker.SchemaPublisher;
import io.schemalog.tracker.SchemaTimestamps;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the shard's committed entries, and tells the services of them and of role changes. No
 * service learns of an entry in any other way, so none can announce one that a failover may
 * discard. Owned by the event loop.
 */
final class ShardStateMachine implements StateMachine, ControlService.Host {
  private static final Logger LOG = LoggerFactory.getLogger(ShardStateMachine.class);
  private static final int TIMESTAMP_COUNT = 1024;

  private final ServerContext context;
  private final ReplicatedLog log;
  private final ShardState state;
  private final Consumer<Exception> failureHandler;
  private final QueryService queries;
  private final ControlService control;
  private final SchemaPublisher publisher;
  private final StreamService streams;
  private final ReaderRecorder readers;
  private final SchemaTimestamps timestamps =
      new SchemaTimestamps(TIMESTAMP_COUNT, InstantSource.system());
  private final SchemaTimestamps acknowledgements =
      new SchemaTimestamps(TIMESTAMP_COUNT, InstantSource.system());
  private @Nullable PrimaryTerm primaryTerm;
  private Duration applyDelay = Duration.ZERO;
  private boolean handedOver;

  ShardStateMachine(
      ServerContext context, int member, Connector connector, Consumer<Exception> failureHandler) {
    this.context = context;
    this.log = context.log();
    this.state = context.state();
    this.failureHandler = failureHandler;
    PublishedState published = new PublishedState(context, () -> !applyDelay.isZero());
    this.queries = new QueryService(context, NodeName.server(state.shard(), member), connector);
    this.control = new ControlService(context, this);
    this.publisher = new SchemaPublisher(context.loop(), published);
    publisher.setAcknowledgementListener(index -> recordIfPrimary(acknowledgements, index));
    this.streams =
        new StreamService(
            context.loop(),
            context.background(),
            member,
            log,
            published,
            context.options().streamBatchDelay());
    this.readers = new ReaderRecorder(context, streams::listObservedReaders, control);
    streams.setReaderListener(readers::onObserved);
  }

  QueryService queries() {
    return queries;
  }

  ControlService control() {
    return control;
  }

  SchemaPublisher publisher() {
    return publisher;
  }

  /** Returns when this server, as the primary, saved its latest schema changes. */
  SchemaTimestamps timestamps() {
    return timestamps;
  }

  /** Returns when all routers had acknowledged those changes. */
  SchemaTimestamps acknowledgements() {
    return acknowledgements;
  }

  StreamService streams() {
    return streams;
  }

  ReaderRecorder readers() {
    return readers;
  }

  @Override
  public boolean apply(LogEntry entry) {
    if (state.rows().getBudget().waitIfExhausted(log::resumeApply)) {
      return false;
    }
    LogRecord record = LogRecord.decode(entry.payload());
    if (record instanceof LogRecord.SchemaChanged(SchemaChange change)
        && state.rows().waitIfRekeying(change, log::resumeApply)) {
      return false;
    }
    if (record instanceof LogRecord.Transaction transaction) {
      LargeWrites largeWrites = state.rows().getLargeWrites();
      List<RowBatch> batches = transaction.batches();
      if (largeWrites.waitUnlessPrepared(
          entry.term(), entry.index(), batches, context.memory(), log::resumeApply)) {
        return false;
      } else if (largeWrites.tryApply(entry.term(), entry.index(), batches)) {
        record =
            new LogRecord.Transaction(
                transaction.sessionId(),
                transaction.sequence(),
                transaction.lowWatermark(),
                transaction.affectedRows(),
                transaction.lastInsertId(),
                List.of());
      }
    }
    state.apply(entry.term(), entry.index(), entry.timestampMillis(), record);
    streams.onApplied(entry);
    if (record instanceof LogRecord.SchemaChanged(SchemaChange change)) {
      recordIfPrimary(timestamps, state.schemaIndex());
      log.announceCommit();
      publisher.onSchemaChanged();
      queries.onSchemaChanged(change);
    } else if (record instanceof LogRecord.PruneFloor) {
      pruneLog();
    }
    if (primaryTerm != null) {
      primaryTerm.onApplied(entry.term(), entry.index());
    }
    return true;
  }

  @Override
  public void onRoleChanged(Role role, long term, int leader) {
    LOG.info(
        "shard {}: {} in term {}, leader {}, applied {}",
        state.shard(),
        role,
        term,
        leader,
        state.appliedPosition());
    if (primaryTerm != null && (role != Role.PRIMARY || term != primaryTerm.number())) {
      primaryTerm.end();
      setPrimaryTerm(null);
    }
    if (primaryTerm == null && role == Role.PRIMARY) {
      handedOver = false;
      setPrimaryTerm(new PrimaryTerm(context, term));
    }
    publisher.onRoleChanged();
  }

  @Override
  public Snapshot takeSnapshot() {
    return state.takeSnapshot();
  }

  @Override
  public Runnable readCheckpoint(long index, long term, InputStream input) throws IOException {
    Runnable installation = state.readCheckpoint(index, term, input);
    return () -> {
      installation.run();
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
        state.appliedPosition(),
        history.schemaPosition(),
        history.catalog().hash(),
        state.pruneFloor(),
        log.lagMillis(),
        applyDelay.toMillis(),
        history.catalog().size(),
        log.reader().sizeBytes(),
        streams.getStatus());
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
    ReplicatedLog.Completion recorder =
        succeeded -> {
          // Member 0 ranks first, so a transfer to it agrees with the balancing.
          handedOver |= succeeded && member != 0;
          completion.complete(succeeded);
        };
    new Handover(context, queries, member, recorder).start();
  }

  /** Returns false while this server is delayed, or has been asked to give its role up. */
  boolean mayRequestPrimaryRole() {
    return applyDelay.isZero() && !handedOver;
  }

  /** Keeps the floor's own entry, by which a reader that resumes there is verified. */
  private void pruneLog() {
    log.pruneThrough(Math.max(0, state.pruneFloor().index() - 1));
  }

  private void recordIfPrimary(SchemaTimestamps target, long schemaIndex) {
    if (log.role() == Role.PRIMARY) {
      target.addIndex(state.shard(), schemaIndex);
    }
  }

  private void setPrimaryTerm(@Nullable PrimaryTerm term) {
    primaryTerm = term;
    queries.setPrimaryTerm(term);
    control.setPrimaryTerm(term);
  }
}
