package io.schemalog.server.backend;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.backend.ShardBackend;
import io.schemalog.agent.leader.AgentContext;
import io.schemalog.agent.leader.LeaderTerm;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.query.QueryService;
import io.schemalog.agent.state.CheckpointReader;
import io.schemalog.agent.state.CheckpointWriter;
import io.schemalog.agent.stream.StreamSource;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlException;
import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.datagram.DatagramEndpoint;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.protocol.transport.Connector;
import io.schemalog.protocol.transport.ServiceRegistry;
import io.schemalog.replication.LogEntry;
import io.schemalog.server.control.ChangeDecoder;
import io.schemalog.server.control.SchemaChanger;
import io.schemalog.server.primary.ServerContext;
import io.schemalog.server.primary.ServerOptions;
import io.schemalog.server.query.StandInExecutor;
import io.schemalog.server.storage.StorageBudget;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The stand-in database: rows in memory, and the queries on them. Owned by the event loop. */
public final class StandInBackend implements ShardBackend {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(2);

  /** Smaller records need no room, so that a full shard can still run the rollout of a DROP. */
  private static final int MIN_ADMITTED_RECORD_BYTES = 64 << 10;

  private final ServerContext context;
  private final StandInExecutor queries;
  private final QueryService queryService;
  private final ChangeDecoder decoder;
  private @Nullable SchemaChanger changer;

  public StandInBackend(ServerContext context, NodeName name, Connector connector) {
    this.context = context;
    this.decoder = new ChangeDecoder(context);
    this.queries = new StandInExecutor(context, name, connector);
    this.queryService =
        new QueryService(
            context.loop(),
            context.memory(),
            context.options().queryTimeout(),
            () -> Math.max(0, context.log().witnessTerm()),
            queries);
  }

  public static StandInBackend create(AgentContext agent, Environment environment) {
    ServerContext context =
        ServerContext.create(
            agent,
            environment.worker(),
            ServerOptions.of(environment.directory().config()),
            environment.usedHeapBytes());
    return new StandInBackend(context, environment.name(), environment.connector());
  }

  public QueryService getQueryService() {
    return queryService;
  }

  public StandInExecutor getQueries() {
    return queries;
  }

  @Override
  public @Nullable LogRecord tryDecodeEntry(LogEntry entry) {
    return decoder.tryDecode(entry);
  }

  @Override
  public boolean prepareEntry(LogEntry entry, LogRecord record) {
    return context.appliedRows().prepareEntry(entry, record);
  }

  @Override
  public void applyEntry(LogEntry entry, LogRecord record) {
    context.appliedRows().applyEntry(entry, record);
    if (record instanceof LogRecord.SchemaChanged(SchemaChange change)) {
      queries.onSchemaChanged(change);
    }
  }

  @Override
  public void setLeaderTerm(@Nullable LeaderTerm term) {
    queries.setPrimaryTerm(term);
    changer =
        term == null ? null : new SchemaChanger(context, term, queries::abortLosingTransactions);
  }

  @Override
  public void executeChanges(
      ControlRequest.ApplySchemaChanges request,
      Consumer<@Nullable List<ChangeOutcome>> onFinished) {
    requireNonNull(changer).submitBatch(request, onFinished);
  }

  @Override
  public boolean isChangePending(String changeId) {
    return changer != null && changer.isPending(changeId);
  }

  @Override
  public void openRowSnapshot(
      TableFilter filter, Consumer<StreamSource.RowSnapshot> onOpened, Consumer<String> onFailed) {
    onOpened.accept(context.appliedRows().openSnapshot());
  }

  @Override
  public CheckpointWriter.Content captureCheckpoint() {
    return context.appliedRows().captureCheckpoint();
  }

  @Override
  public Runnable readCheckpoint(CheckpointReader reader) throws IOException {
    return context.appliedRows().readCheckpoint(reader);
  }

  @Override
  public void registerServices(
      ServiceRegistry services, DatagramEndpoint datagrams, MetricRegistry metrics) {
    queryService.register(services, datagrams, metrics);
    StandInMetrics.register(metrics, context, queries);
  }

  @Override
  public boolean admitSystemRecord(int length, Runnable retry, Consumer<SqlException> onRefused) {
    StorageBudget storage = context.rows().getBudget();
    if (length < MIN_ADMITTED_RECORD_BYTES || storage.hasRoomForHistory(length)) {
      return true;
    }
    if (!storage.waitForMaintenance(retry)) {
      onRefused.accept(storage.createHistoryFullError());
    }
    return false;
  }

  /**
   * Open transactions get a short time to finish while new ones wait. After the transfer, whatever
   * has waited is redirected without an effect.
   */
  @Override
  public void drainRequests(Consumer<Runnable> onDrained) {
    queries.setDraining(true);
    awaitTransactions(context.loop().nanoTime() + DRAIN_TIMEOUT.toNanos(), onDrained);
  }

  @Override
  public long getStoredBytes() {
    return context.rows().getSizeBytes();
  }

  private void awaitTransactions(long deadlineNanos, Consumer<Runnable> onDrained) {
    if (queries.getOpenTransactionCount() > 0 && context.loop().nanoTime() - deadlineNanos < 0) {
      context
          .loop()
          .schedule(DRAIN_POLL_INTERVAL, () -> awaitTransactions(deadlineNanos, onDrained));
    } else {
      onDrained.accept(() -> queries.setDraining(false));
    }
  }
}
