package io.schemalog.server.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.primary.PrimaryTerm;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.plan.PlanCodec;
import io.schemalog.plan.PlanKind;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Connector;
import io.schemalog.replication.LogTail;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.server.execution.PlanExecutor;
import io.schemalog.server.primary.ServerContext;
import io.schemalog.server.storage.StoredTable;
import org.jspecify.annotations.Nullable;

/** Serves the query connections of one server. Owned by the event loop. */
public final class QueryService {
  /** Requests beyond this many unanswered ones are shed. */
  static final int MAX_PENDING_REQUESTS = 8192;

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
  private final QueryCounters counters = new QueryCounters();
  private @Nullable WritePath writePath;
  private @Nullable TailChanges tailChanges;
  private long connectionCount;

  /** {@code connector} opens the connections on which {@code name} relays reads to its peers. */
  public QueryService(ServerContext context, NodeName name, Connector connector) {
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

  public QueryCounters getCounters() {
    return counters;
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
  public void setPrimaryTerm(@Nullable PrimaryTerm term) {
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

  public ConnectionHandler<QueryMessage> newConnectionHandler() {
    return new Handler();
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

  private void handleRequest(RouterConnection connection, QueryRequest request) {
    switch (request) {
      case QueryRequest.Execute execute -> execute(connection, execute, false, 0);
      case QueryRequest.Identify(long sessionId) -> relay.addSession(sessionId, connection);
      case QueryRequest.KeepAlive _ -> {}
      case QueryRequest.GetTableState get -> sendTableState(connection, get);
      case QueryRequest.CheckPrimary _ -> context.log().checkLeader();
      case QueryRequest.Relay read -> {
        context.slices().recordQuery();
        relay.forward(read);
      }
      case QueryRequest.Witnessed(long sessionId, long term, QueryRequest.Execute read) -> {
        RouterConnection router = relay.findSession(sessionId);
        if (router != null) {
          execute(router, read, true, term);
        }
      }
      case QueryRequest.Commit commit -> {
        recordRequest();
        WritePath path = requireWritePath(connection, commit.correlationId());
        if (path != null) {
          new CommitAttempt(path, connection, commit).run();
        }
      }
      case QueryRequest.Rollback(long transactionId) -> {
        connection.getDeferredTransactionIds().remove(transactionId);
        OpenTransaction transaction = connection.getTransactions().get(transactionId);
        if (transaction != null) {
          transaction.close();
        }
      }
      case QueryRequest.ResultLost(long transactionId) -> {
        OpenTransaction transaction = connection.getTransactions().get(transactionId);
        ReadSnapshot snapshot = transaction == null ? null : transaction.getSnapshot();
        if (snapshot != null) {
          snapshot.ignoreLockingReads();
        }
      }
      case QueryRequest.Cancel(long correlationId) -> {
        StatementRun statement = connection.getSlicedStatements().get(correlationId);
        if (statement != null) {
          statement.cancel();
        }
        LockWait wait = connection.getLockWaits().get(correlationId);
        if (wait != null && connection.getPeerRevision() >= 2) {
          wait.interrupt();
        }
      }
      case QueryRequest.GetClock(long correlationId) -> {
        counters.recordRequest();
        connection.respond(new QueryResponse.Clock(correlationId, context.loop().nanoTime()));
      }
      case QueryRequest.GetTerm(long correlationId) -> {
        recordRequest();
        connection.respond(
            new QueryResponse.Term(correlationId, Math.max(0, context.log().witnessTerm())));
      }
    }
  }

  private void sendTableState(RouterConnection connection, QueryRequest.GetTableState request) {
    recordRequest();
    WritePath path = requireWritePath(connection, request.correlationId());
    if (path != null) {
      path.getTerm()
          .confirm(confirmed -> {
            StoredTable table = context.rows().findTable(request.table());
            connection.respond(
                confirmed
                    ? new QueryResponse.TableState(
                        request.correlationId(),
                        context.state().getTableIdentities().findIdentity(request.table()),
                        table == null ? 0 : table.getSharedAutoIncrement())
                    : createNotPrimary(context.log(), request.correlationId(), false));
          });
    }
  }

  private void recordRequest() {
    counters.recordRequest();
    context.slices().recordQuery();
  }

  /** A {@code bestEffort} request may be a duplicate or late, so it must be an autocommit read. */
  private void execute(
      RouterConnection connection,
      QueryRequest.Execute request,
      boolean bestEffort,
      long witnessedTerm) {
    recordRequest();
    boolean autocommit = request.transactionId() == QueryRequest.AUTOCOMMIT;
    // Open transactions are not shed, since finishing them releases their locks.
    if (counters.getPendingCount() > MAX_PENDING_REQUESTS
        && (autocommit || request.beginsTransaction())) {
      connection.respond(new QueryResponse.Overloaded(request.correlationId()));
      return;
    }
    PlanKind kind;
    try {
      kind = PlanCodec.peekKind(request.plan());
    } catch (MalformedDataException e) {
      connection.respond(
          new QueryResponse.Failed(request.correlationId(), StatementRun.toInternalError(e)));
      return;
    }
    if (!connection.getMemory().tryHoldRequest(request, kind)) {
      connection.respond(new QueryResponse.Overloaded(request.correlationId()));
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

  private final class Handler implements ConnectionHandler<QueryMessage> {
    /**
     * Taken now, not on opening: only handlers are created in the order of a router's connections.
     */
    private final long number = ++connectionCount;

    private @Nullable RouterConnection router;
    private @Nullable RouterWatchdog watchdog;

    @Override
    public void onOpen(Connection<QueryMessage> connection) {
      router = new RouterConnection(connection, number, counters, context.memory());
      watchdog = new RouterWatchdog(context, router);
    }

    @Override
    public boolean admitLargeMessage(int length, ByteReader prefix) {
      RouterConnection opened = requireNonNull(router);
      // Requests and responses start alike.
      QueryResponse refusal =
          opened.getMemory().admitArrivingRequest(QueryResponse.readCorrelationId(prefix), length);
      if (refusal != null) {
        counters.recordRequest();
        opened.respond(refusal);
      }
      return refusal == null;
    }

    @Override
    public void onMessage(Connection<QueryMessage> connection, QueryMessage message) {
      RouterConnection opened = requireNonNull(router);
      opened.getMemory().releaseArrivingRequest();
      if (!(message instanceof QueryRequest request)) {
        opened.close();
      } else if (!opened.isClosed()) {
        handleRequest(opened, request);
        requireNonNull(watchdog).onRequest(request);
      }
    }

    @Override
    public void onDatagram(Connection<QueryMessage> connection, QueryMessage message) {
      switch (message) {
        case QueryRequest.Execute read -> execute(requireNonNull(router), read, true, 0);
        case QueryRequest.Relay _, QueryRequest.Witnessed _ -> onMessage(connection, message);
        default -> connection.close();
      }
    }

    @Override
    public void onWritable(Connection<QueryMessage> connection) {
      connection.setReading(true);
      if (router != null) {
        router.onWritable();
      }
    }

    @Override
    public void onClose(Connection<QueryMessage> connection, @Nullable Throwable cause) {
      if (router != null) {
        router.close();
        relay.removeSession(router);
      }
    }
  }
}
