package io.schemalog.binlog;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.backend.ShardBackend;
import io.schemalog.agent.leader.AgentContext;
import io.schemalog.agent.leader.LeaderTerm;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.state.CheckpointReader;
import io.schemalog.agent.state.CheckpointWriter;
import io.schemalog.agent.state.EndCheck;
import io.schemalog.agent.state.SystemRecords;
import io.schemalog.agent.state.TimeCoverage;
import io.schemalog.agent.stream.StreamSource;
import io.schemalog.binlog.change.ChangeExecutor;
import io.schemalog.binlog.follow.AppliedSource;
import io.schemalog.binlog.follow.LeaderTakeover;
import io.schemalog.binlog.follow.Tailer;
import io.schemalog.binlog.pending.SavedSchema;
import io.schemalog.binlog.snapshot.AppliedLog;
import io.schemalog.binlog.snapshot.SnapshotOpener;
import io.schemalog.binlog.source.RowLimit;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.SourceClock;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.codec.ByteWriter;
import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.datagram.DatagramEndpoint;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.protocol.transport.ServiceRegistry;
import io.schemalog.replication.LogEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A member that follows a MySQL shard, and stores no rows. Owned by the event loop. */
final class MysqlBackend implements ShardBackend {
  private final AgentContext context;
  private final MysqlShard shard;
  private final Path spoolDirectory;
  private final RowLimit rowLimit;
  private final SnapshotOpener snapshots;
  private final LeaderTakeover takeover;
  private final RoutedQueries queries;
  private @Nullable Tailer tailer;
  private @Nullable ChangeExecutor executor;

  // Written by the event loop, and also read by the tailer.
  private volatile AppliedSource applied = AppliedSource.EMPTY;
  private volatile SchemaHistory history;
  private volatile SystemRecords records;
  private volatile AppliedLog.State snapshotState;
  private volatile SavedSchema savedSchema;

  MysqlBackend(AgentContext context, Environment environment) {
    this.context = context;
    this.shard = new MysqlShard(environment.directory(), environment.name().shard());
    this.spoolDirectory =
        environment.directory().path().resolve("spool").resolve(environment.name().toString());
    this.rowLimit =
        RowLimit.forHeap(environment.directory().config().settings().get(Settings.SERVER_HEAP));
    this.history = context.state().getHistory();
    this.records = context.state().getSystemRecords();
    this.savedSchema = captureSavedSchema();
    this.queries = new RoutedQueries(context, shard, () -> savedSchema);
    this.takeover = new LeaderTakeover(context, shard, environment.name());
    this.snapshotState = captureSnapshotState();
    this.snapshots =
        new SnapshotOpener(
            shard, rowLimit, new AppliedLog(context.log().reader(), () -> snapshotState));
  }

  @Override
  public boolean prepareEntry(LogEntry entry, LogRecord record) {
    return true;
  }

  @Override
  public void applyEntry(LogEntry entry, LogRecord record) {
    history = context.state().getHistory();
    records = context.state().getSystemRecords();
    applied = applied.advance(entry, record);
    snapshotState = captureSnapshotState();
    savedSchema = captureSavedSchema();
  }

  @Override
  public void setLeaderTerm(@Nullable LeaderTerm term) {
    if (tailer != null) {
      tailer.close();
      tailer = null;
      requireNonNull(executor).close();
      executor = null;
    }
    if (term != null) {
      takeover.recordLeadership();
      // A term numbers the servers by itself.
      MysqlShard servers = new MysqlShard(shard.directory(), shard.shard());
      Tailer created =
          new Tailer(
              servers,
              context.loop(),
              term,
              () -> applied,
              () -> history,
              () -> records,
              context.log().reader(),
              spoolDirectory,
              rowLimit);
      created
          .getMonitor()
          .setSourceClock(
              new SourceClock(
                  Math.min(applied.getSavedThroughMillis(), context.state().getLatestTimeMillis()),
                  interval -> context.loop().execute(() -> term.logClockInterval(interval))));
      ChangeExecutor createdExecutor =
          new ChangeExecutor(servers, created.getMonitor(), context, term, () -> applied);
      // As on a stand-in server, since a checkpoint holds the history in one block.
      Runnable checkHistorySize =
          () ->
              created.setHistoryFull(
                  context.state().getHistoryBytes()
                      > context.options().memoryLimits().storageBytes() / 2);
      context.state().setSizeListener(checkHistorySize);
      checkHistorySize.run();
      tailer = created;
      executor = createdExecutor;
      term.awaitLogged(isActive -> {
        if (isActive) {
          created.start();
          createdExecutor.start();
        }
      });
    }
  }

  @Override
  public void executeChanges(
      ControlRequest.ApplySchemaChanges request,
      Consumer<@Nullable List<ChangeOutcome>> onFinished) {
    requireNonNull(executor).executeChanges(request, onFinished);
  }

  @Override
  public void queryTexts(ControlRequest.TextRequest request, Consumer<ControlResponse> responder) {
    requireNonNull(executor).queryTexts(request, responder);
  }

  @Override
  public void inspectTables(
      ControlRequest.InspectTables request, Consumer<ControlResponse> responder) {
    requireNonNull(executor).inspectTables(request, responder);
  }

  @Override
  public void queryServer(ControlRequest.ServerQuery query, Consumer<ControlResponse> responder) {
    requireNonNull(executor).queryServer(query, responder);
  }

  @Override
  public boolean isChangePending(String changeId) {
    return applied.attempts().open().stream()
        .anyMatch(attempt -> attempt.changeId().equals(changeId));
  }

  @Override
  public @Nullable SqlException findUnknownOutcome(String changeId) {
    return applied.attempts().findUnknownOutcome(changeId);
  }

  @Override
  public @Nullable String findPendingReason(String rolloutId) {
    return requireNonNull(executor).findPendingReason(rolloutId);
  }

  @Override
  public ControlResponse handleSourceRequest(ControlRequest.SourceRequest request) {
    if (request instanceof ControlRequest.Resynchronize(long attachedIndex)) {
      requireNonNull(tailer).requestResync(attachedIndex);
    } else if (request instanceof ControlRequest.InvalidateTable invalidation) {
      if (history.findChangePosition(invalidation.changeId()) != null) {
        return new ControlResponse.Done();
      }
      requireNonNull(tailer).requestInvalidation(invalidation);
    }
    return new ControlResponse.Source(requireNonNull(tailer).getStatus());
  }

  @Override
  public @Nullable String findStopReason() {
    return applied.stopReason();
  }

  @Override
  public void openRowSnapshot(
      TableFilter filter, Consumer<StreamSource.RowSnapshot> onOpened, Consumer<String> onFailed) {
    if (tailer == null) {
      onFailed.accept("only the shard's leader reads snapshots from MySQL");
    } else {
      snapshots.openSnapshot(
          tailer::findVerifiedServer, filter, context.loop(), onOpened, onFailed);
    }
  }

  @Override
  public EndCheck createEndCheck() {
    return tailer == null
        ? () -> new EndCheck.Outcome.Unknown("the server is not the leader")
        : tailer.createEndCheck();
  }

  @Override
  public TimeCoverage findTimeCoverage() {
    SourceStatus status = tailer == null ? null : tailer.getStatus();
    Long coveredMillis =
        status != null
                && status.state() == SourceStatus.State.FOLLOWING
                && status.pendingDdl() == null
            ? requireNonNull(tailer).findCoveredMillis()
            : null;
    long savedMillis = applied.getSavedThroughMillis();
    return new TimeCoverage(
        applied.attachedIndex(),
        applied.gaps(),
        coveredMillis == null ? savedMillis : Math.max(savedMillis, coveredMillis),
        applied.savingTimeIndex());
  }

  @Override
  public boolean mayLead() {
    return takeover.mayLead();
  }

  @Override
  public Placement findPlacement() {
    return shard.getSources().placement();
  }

  @Override
  public boolean hasForeignKeys() {
    return true;
  }

  @Override
  public CheckpointWriter.Content captureCheckpoint() {
    AppliedSource captured = applied;
    return writer -> {
      ByteWriter block = new ByteWriter();
      captured.encode(block);
      writer.writeBlock(block);
    };
  }

  @Override
  public Runnable readCheckpoint(CheckpointReader reader) throws IOException {
    var _ = reader.readMetadata(_ -> {});
    AppliedSource restored = AppliedSource.decode(reader.readBlock(_ -> {}));
    reader.readBlock(_ -> {}).requireEnd();
    return () -> {
      history = context.state().getHistory();
      records = context.state().getSystemRecords();
      applied = restored.limitSavingTimes(context.state().getAppliedIndex());
      snapshotState = captureSnapshotState();
      savedSchema = captureSavedSchema();
    };
  }

  @Override
  public void registerServices(
      ServiceRegistry services, DatagramEndpoint datagrams, MetricRegistry metrics) {
    takeover.start();
    queries.register(services, datagrams, metrics);
    metrics.addGauge(
        "mysql_source_state",
        "On a shard's leader, 1 for how it follows MySQL.",
        "state",
        () ->
            tailer == null
                ? Map.of()
                : Map.of(tailer.getStatus().state().name().toLowerCase(Locale.ROOT), 1));
    metrics.addGauge(
        "mysql_pending_seconds",
        "How long the next transaction has waited for a MySQL replica.",
        () -> tailer == null ? 0 : tailer.getStatus().pendingMillis() / 1000.0);
  }

  @Override
  public void drainStatements(Runnable onDrained) {
    queries.drain(onDrained);
  }

  @Override
  public void close() {
    setLeaderTerm(null);
    queries.close();
    snapshots.close();
  }

  private SavedSchema captureSavedSchema() {
    return new SavedSchema(applied, history, context.state().getLineages());
  }

  private AppliedLog.State captureSnapshotState() {
    return new AppliedLog.State(context.state().getAppliedPosition(), applied, history);
  }
}
