package io.schemalog.server.query;

import io.schemalog.agent.leader.LeaderTerm;
import io.schemalog.agent.query.RouterChannel;
import io.schemalog.agent.query.StatementExecutor;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.plan.PlanCodec;
import io.schemalog.plan.PlanKind;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.protocol.transport.Connector;
import io.schemalog.replication.LogTail;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.server.execution.PlanExecutor;
import io.schemalog.server.primary.ServerContext;
import io.schemalog.server.storage.StoredTable;
import org.jspecify.annotations.Nullable;

/** Runs plans on the rows of one stand-in server. Owned by the event loop. */
public final class StandInExecutor implements StatementExecutor {

  /** Leaves time for the error to reach the router before it gives up, with an unknown outcome. */
  private static final double FRACTION_OF_QUERY_TIMEOUT = 0.9;

  private final ServerContext context;
  private final long timeoutNanos;
  private final FirstStepBudget firstStepBudget;
  private final ScanQueue loopScans;
  private final ScanQueue workerScans;
  private final PlanExecutor executor;
  private final StatementWorker worker;
  private final ReadRelay relay;

  private @Nullable WritePath writePath;
  private @Nullable TailChanges tailChanges;

  /** {@code connector} opens the connections on which {@code name} relays reads to its peers. */
  public StandInExecutor(ServerContext context, NodeName name, Connector connector) {
    this.relay = new ReadRelay(context.loop(), connector, context.log(), name);
    this.context = context;
    this.timeoutNanos =
        (long) (FRACTION_OF_QUERY_TIMEOUT * context.options().queryTimeout().toNanos());
    this.firstStepBudget = new FirstStepBudget(context.loop());
    this.loopScans = new ScanQueue(context.loop(), timeoutNanos);
    this.workerScans = new ScanQueue(context.loop(), timeoutNanos);
    this.executor = new PlanExecutor(context.state().getShard(), context.options().shardCount());
    this.worker =
        new StatementWorker(
            context.worker(),
            new PlanExecutor(context.state().getShard(), context.options().shardCount()));
  }

  public int getOpenTransactionCount() {
    return writePath == null ? 0 : writePath.getTransactions().size();
  }

  /** While true, a statement that would begin a transaction waits, so that the open ones drain. */
  public void setDraining(boolean draining) {
    if (writePath != null) {
      writePath.getTransactions().setDraining(draining);
    }
  }

  /** Ends the previous term's transactions; {@code term} is null unless this is the primary. */
  public void setPrimaryTerm(@Nullable LeaderTerm term) {
    if (writePath != null) {
      writePath.getTransactions().abortAll();
    }
    writePath = term == null ? null : new WritePath(context, term);
  }

  /** Rolls back the open transactions that have set a column which {@code applied} has dropped. */
  public void abortLosingTransactions(SchemaChange applied) {
    for (TableChange change : applied.tables()) {
      if (writePath != null && change instanceof TableChange.Alter alter) {
        writePath
            .getTransactions()
            .abortLosing(context.state().getHistory(), context.state().getRolloutArchive(), alter);
      }
    }
  }

  /** Tells the open transactions of {@code change}, which has been applied. */
  public void onSchemaChanged(SchemaChange change) {
    if (writePath != null) {
      writePath.getTransactions().onSchemaChanged(change, context.rows());
    }
  }

  @Override
  public Session openSession(RouterChannel channel) {
    return new RouterConnection(this, channel);
  }

  @Override
  public void onRequestArrived() {
    context.slices().recordQuery();
  }

  void onSessionClosed(RouterConnection connection) {
    relay.removeSession(connection);
  }

  ServerContext getContext() {
    return context;
  }

  /** Returns the time from a statement's arrival to its deadline. */
  long getTimeoutNanos() {
    return timeoutNanos;
  }

  FirstStepBudget getFirstStepBudget() {
    return firstStepBudget;
  }

  ScanQueue getScanQueue(boolean usesWorker) {
    return usesWorker ? workerScans : loopScans;
  }

  StatementWorker getWorker() {
    return worker;
  }

  PlanExecutor getExecutor() {
    return executor;
  }

  TailChanges getTailChanges(LogTail tail) {
    if (tailChanges == null || !tailChanges.describes(tail)) {
      tailChanges = new TailChanges(tail, tailChanges);
    }
    return tailChanges;
  }

  /** Returns the write path if this server is the primary. */
  @Nullable WritePath findWritePath() {
    return writePath != null && writePath.getTerm().isActive() ? writePath : null;
  }

  boolean handleOther(RouterConnection connection, QueryRequest request) {
    switch (request) {
      case QueryRequest.Execute datagram -> executeBestEffort(connection, datagram, 0);
      case QueryRequest.Identify(long sessionId) -> relay.addSession(sessionId, connection);
      case QueryRequest.GetTableState get -> sendTableState(connection, get);
      case QueryRequest.CheckPrimary _ -> context.log().checkLeader();
      case QueryRequest.Relay read -> {
        context.slices().recordQuery();
        relay.forward(read);
      }
      case QueryRequest.Witnessed(long sessionId, long term, QueryRequest.Execute read) -> {
        RouterConnection router = relay.findSession(sessionId);
        if (router != null) {
          executeBestEffort(router, read, term);
        }
      }

      case QueryRequest.ResultLost(long transactionId) -> {
        OpenTransaction transaction = connection.getTransactions().get(transactionId);
        ReadSnapshot snapshot = transaction == null ? null : transaction.getSnapshot();
        if (snapshot != null) {
          snapshot.ignoreLockingReads();
        }
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  void commit(RouterConnection connection, QueryRequest.Commit request) {
    WritePath path = requireWritePath(connection, request.correlationId());
    if (path != null) {
      new CommitAttempt(path, connection, request).run();
    }
  }

  private void sendTableState(RouterConnection connection, QueryRequest.GetTableState request) {
    connection.getChannel().recordRequest();
    WritePath path = requireWritePath(connection, request.correlationId());
    if (path != null) {
      path.getTerm()
          .confirm(confirmed -> {
            StoredTable table = context.rows().findTable(request.table());
            connection.respond(
                confirmed
                    ? new QueryResponse.TableState(
                        request.correlationId(),
                        context.state().getLineages().getIdentity(request.table()),
                        table == null ? 0 : table.getSharedAutoIncrement())
                    : createNotPrimary(context.log(), request.correlationId(), false));
          });
    }
  }

  private void executeBestEffort(
      RouterConnection connection, QueryRequest.Execute read, long witnessedTerm) {
    if (connection.getChannel().tryAdmit(read)) {
      execute(connection, read, true, witnessedTerm);
    }
  }

  /** A {@code bestEffort} request may be a duplicate or late, so it must be an autocommit read. */
  void execute(
      RouterConnection connection,
      QueryRequest.Execute request,
      boolean bestEffort,
      long witnessedTerm) {
    boolean autocommit = request.transactionId() == QueryRequest.AUTOCOMMIT;

    PlanKind kind;
    try {
      kind = PlanCodec.peekKind(request.plan());
    } catch (MalformedDataException e) {
      connection.respond(
          new QueryResponse.Failed(request.correlationId(), StatementRun.toInternalError(e)));
      return;
    }

    if (autocommit && kind == PlanKind.SELECT && request.readMode() == ReadMode.QUORUM) {
      new QuorumReadPart(this, connection, request).start();
      return;
    } else if (autocommit && kind == PlanKind.SELECT) {
      new AutocommitRead(this, connection, request, bestEffort).start(witnessedTerm);
      return;
    } else if (bestEffort) {
      connection.respond(
          new QueryResponse.Failed(
              request.correlationId(),
              new SqlException(
                  SqlError.INTERNAL_ERROR, "Only an autocommit SELECT may be sent best-effort")));
      return;
    }
    WritePath path = requireWritePath(connection, request.correlationId());
    if (path != null) {
      new PrimaryStatement(this, path, connection, request, kind).run();
    }
  }

  private @Nullable WritePath requireWritePath(RouterConnection connection, long correlationId) {
    WritePath path = findWritePath();
    if (path == null) {
      connection.respond(createNotPrimary(context.log(), correlationId, false));
    }
    return path;
  }

  static QueryResponse createNotPrimary(
      ReplicatedLog log, long correlationId, boolean outcomeUnknown) {
    return new QueryResponse.NotPrimary(correlationId, log.term(), log.leader(), outcomeUnknown);
  }
}
