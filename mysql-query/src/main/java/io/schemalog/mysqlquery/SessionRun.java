package io.schemalog.mysqlquery;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.query.RouterChannel;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.query.ConnectionSettings;
import io.schemalog.mysql.query.ProgramUse;
import io.schemalog.mysql.query.SessionExchange;
import io.schemalog.mysql.query.SessionReport;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlException;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.mysqlquery.pool.PooledConnection;
import io.schemalog.mysqlquery.pool.ServerPool;
import io.schemalog.mysqlquery.topology.ShardMonitor;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One request with a {@link SessionExchange}, which always runs on the primary. It holds the
 * connection around a {@link StatementRun}, to which the statement is one of an open transaction,
 * so that it runs only once. Owned by the event loop.
 */
final class SessionRun implements RequestRun, ServerPool.Borrower {
  /** The last transaction that this server has committed, or NULL. */
  private static final String LAST_GTID_QUERY =
      """
      SELECT CAST(CONCAT(@@server_uuid, ':', REGEXP_SUBSTR(REGEXP_SUBSTR(@@GLOBAL.gtid_executed,
        CONCAT(@@server_uuid, '(:[0-9-]+)+')), '[0-9]+$')) AS BINARY) AS gtid LIMIT 1\
      """;

  private final MysqlExecutor executor;
  private final ShardMonitor monitor;
  private final RouterChannel router;
  private final QueryRequest.Execute request;
  private final SessionExchange exchange;
  private final Map<Long, Reservation> reservations;
  private final BiConsumer<QueryResponse, @Nullable Transaction> onFinished;
  private final CommitPermit commitPermit;
  private final List<String> tableNames;
  private final boolean isAutocommit;
  private final boolean isDirect;
  private final boolean isWrite;
  private final ProgramUse programs;

  private @Nullable ServerPool pool;
  private @Nullable Reservation reservation;
  private @Nullable Transaction transaction;
  private @Nullable StatementRun run;
  private @Nullable Runnable formerHolder;
  private boolean isHolding;
  private boolean hadUnknownState;
  private boolean beginsTransaction;
  private boolean isCancelled;
  private boolean isTransactionAbandoned;

  /** {@code reservations} are those of the router's connection, by id. */
  SessionRun(
      MysqlExecutor executor,
      RouterChannel router,
      QueryRequest.Execute request,
      Map<Long, Reservation> reservations,
      CommitPermit commitPermit,
      BiConsumer<QueryResponse, @Nullable Transaction> onFinished) {
    this.executor = executor;
    this.monitor = executor.servers.getMonitor();
    this.router = router;
    this.request = request;
    this.exchange = SessionExchange.decode(request.session());
    this.reservations = reservations;
    this.commitPermit = commitPermit;
    this.onFinished = onFinished;
    this.tableNames = request.tables().stream().map(PlannedTable::name).toList();
    this.isAutocommit = request.transactionId() == QueryRequest.AUTOCOMMIT;
    this.isDirect = exchange.mode() != SessionExchange.Mode.WRAPPED;
    StatementPayload statement = StatementPayload.decode(request.parameters());
    this.isWrite = statement.kind().isWrite();
    this.programs = statement.programs();
  }

  @Override
  public void start(@Nullable Transaction open) {
    beginsTransaction = open == null;
    transaction = open;
    String refusal = exchange.createsReservation() ? findReservationRefusal() : null;
    if (exchange.reservationId() != SessionExchange.NO_RESERVATION
        && !exchange.createsReservation()) {
      reservation = reservations.get(exchange.reservationId());
      if (reservation == null
          || !reservation.isOpen()
          || (open == null && !reservation.tryAcquire())) {
        respond(createLossResponse("its connection to MySQL has ended"), false);
      } else {
        prepareConnection(reservation.connection);
      }
    } else if (refusal != null) {
      respond(new QueryResponse.Unavailable(getId(), refusal), false);
    } else if (open != null) {
      prepareConnection(open.connection);
    } else {
      borrowConnection();
    }
  }

  @Override
  public boolean isAutocommitWrite() {
    return isDirect || (isAutocommit && isWrite);
  }

  @Override
  public void cancel() {
    isCancelled = true;
    if (run != null) {
      run.cancel();
    } else if (pool != null && pool.cancelBorrowing(this)) {
      onFailure(createInterruption());
    }
  }

  @Override
  public void abandonTransaction() {
    isTransactionAbandoned = true;
    cancel();
  }

  @Override
  public void resumeReply() {
    if (run != null) {
      run.resumeReply();
    }
  }

  private @Nullable String findReservationRefusal() {
    ShardMonitor.Server primary = monitor.findPrimary();
    return primary == null
        ? null
        : executor.servers.getPool(primary.address()).findReservationRefusal();
  }

  private void borrowConnection() {
    ShardMonitor.Server primary = monitor.findPrimary();
    if (primary == null) {
      respond(new QueryResponse.Unavailable(getId(), monitor.describeServers()), false);
    } else {
      pool = executor.servers.getPool(primary.address());
      pool.borrow(
          executor.servers.database,
          ConnectionSettings.decode(request.plan()),
          tableNames,
          StatementPayload.decode(request.parameters()),
          executor.loop.nanoTime(),
          this);
    }
  }

  @Override
  public void onConnection(PooledConnection borrowed) {
    if (exchange.createsReservation()
        && programs.keepsConnection()
        && !borrowed.getVariables().isEmpty()) {
      // A procedure can tell a variable that is NULL from one that was never set.
      borrowed.retire();
      borrowed.finishStatement();
      borrowed.release();
      borrowConnection();
    } else {
      prepareConnection(borrowed);
    }
  }

  @Override
  public void onFailure(Exception failure) {
    pool = null;
    respond(
        switch (failure) {
          case SqlException error -> new QueryResponse.Failed(getId(), error);
          case MysqlException error when error.getNumber() != MysqlException.SERVER_SHUTDOWN ->
              new QueryResponse.LastChunk(getId(), ResultPackets.frame(error.getPayload()), false);
          default -> new QueryResponse.Unavailable(getId(), String.valueOf(failure.getMessage()));
        },
        false);
  }

  private void prepareConnection(PooledConnection connection) {
    if (exchange.createsReservation()) {
      reservation = new Reservation(connection);
      reservations.put(exchange.reservationId(), reservation);
      if (router.isClosed() || isCancelled) {
        // The router may have discarded the id already.
        closeReservation();
      }
    }
    transaction = transaction == null ? new Transaction(connection, true) : transaction;
    ConnectionSettings settings = ConnectionSettings.decode(request.plan());
    if (settings.equals(connection.getSettings())) {
      confirmIfDirect(connection);
    } else {
      // They include the characteristics of the transaction, so they precede its beginning.
      connection.changeSettings(
          settings,
          () -> confirmIfDirect(connection),
          failure -> respond(createRollbackResponse(failure), false));
    }
  }

  private void confirmIfDirect(PooledConnection connection) {
    if (!isDirect) {
      startStatement();
      return;
    }
    // No commit of the executor follows, which could wait for the confirmation.
    monitor.confirmPrimary(
        connection.getServerUuid(),
        isConfirmed -> {
          if (isConfirmed) {
            startStatement();
          } else {
            closeReservation();
            respond(
                new QueryResponse.Unavailable(getId(), "no replica confirms the primary"), false);
          }
        });
  }

  private void startStatement() {
    Transaction open = requireNonNull(transaction);
    if (isCancelled) {
      respond(new QueryResponse.Failed(getId(), createInterruption()), true);
      return;
    }
    if (isDirect && !commitPermit.hasLease()) {
      respond(new QueryResponse.Clock(getId(), executor.loop.getDeadlineClockNanos()), true);
      return;
    }
    // The run releases the connection after most failures, but the cleanup must precede that.
    formerHolder = open.connection.findHolder();
    isHolding = true;
    hadUnknownState = open.connection.hasUnknownState();
    open.connection.setHolder(() -> {});
    MysqlChannel channel = open.connection.getChannel();
    boolean needsAutocommit = exchange.mode() != SessionExchange.Mode.DIRECT_WITHOUT_AUTOCOMMIT;
    if (reservation != null && (beginsTransaction || !needsAutocommit)) {
      // Each time, since a procedure can change it.
      channel.sendRequiredQuery("SET autocommit = " + (needsAutocommit ? 1 : 0));
    }
    if (beginsTransaction && needsAutocommit && !(isDirect && isAutocommit)) {
      channel.sendRequiredQuery("BEGIN");
    }
    sendRequired(channel, exchange.prologue());
    if (!programs.keepsConnection()) {
      open.connection.addVariables(programs.copiedVariables());
    }
    QueryRequest.Execute inner =
        new QueryRequest.Execute(
            getId(),
            request.tables(),
            request.viewSchemaIndex(),
            ReadMode.READ_INDEX,
            request.requestId(),
            /* transactionId= */ Long.MAX_VALUE,
            beginsTransaction && !isDirect,
            request.plan(),
            request.parameters(),
            request.reservedKeys());
    run = new StatementRun(executor, router, inner, commitPermit, this::onStatementFinished);
    run.start(open);
  }

  private void onStatementFinished(QueryResponse response, @Nullable Transaction stillOpen) {
    run = null;
    MysqlChannel channel = requireNonNull(transaction).connection.getChannel();
    boolean isOpen = stillOpen != null;
    if (exchange.isAssignment()) {
      transaction.connection.setUnknownState(hadUnknownState);
    }
    if (!(response instanceof QueryResponse.LastChunk last)) {
      sendRequired(channel, exchange.cleanup());
      channel.flush();
      boolean isUnknown = isDirect && (!channel.isOpen() || !isOpen);
      respond(isUnknown ? createUnknownOutcome() : response, isOpen);
      return;
    }
    if (!isDirect && exchange.prologue().length == 0 && exchange.queries().isEmpty()) {
      concludeWrapped(addResults(last, List.of(), isOpen));
      return;
    }
    List<Reply> results = new ArrayList<>();
    exchange.queries().forEach(query -> results.add(channel.sendQuery(query, _ -> {})));
    sendRequired(channel, exchange.cleanup());
    channel.sendQuery(
        isDirect && isWrite ? LAST_GTID_QUERY : "DO 0",
        status -> {
          if (status.findFailure() != null) {
            channel.quit();
            respond(
                isDirect ? createUnknownOutcome() : createRollbackResponse(status.findFailure()),
                false);
          } else if (isDirect) {
            concludeDirect(addResults(last, results, status.isInTransaction()), status);
          } else {
            concludeWrapped(addResults(last, results, isOpen));
          }
        });
    channel.flush();
  }

  private QueryResponse.LastChunk addResults(
      QueryResponse.LastChunk last, List<Reply> results, boolean isInTransaction) {
    SessionReport report = SessionReport.decode(last.report());
    return new QueryResponse.LastChunk(
        getId(),
        last.content(),
        isInTransaction && !isTransactionAbandoned,
        new SessionReport(
                report.warnings(),
                report.lastInsertId(),
                report.hasChangedState(),
                report.programState(),
                results.stream().map(Reply::takeContent).toList(),
                reservation != null && reservation.isOpen())
            .encode());
  }

  private void concludeWrapped(QueryResponse.LastChunk last) {
    Transaction open = requireNonNull(transaction);
    if (!isAutocommit || !isWrite || !last.isTransactionOpen() || hasError(last)) {
      respond(last, last.isTransactionOpen());
    } else if (isCancelled) {
      respond(new QueryResponse.Failed(getId(), createInterruption()), false);
    } else {
      restoreHolder(open);
      transaction = null;
      new CommitRun(
              monitor,
              open,
              commitPermit,
              () -> !isCancelled,
              failure ->
                  respond(
                      failure == null ? last : new QueryResponse.Failed(getId(), failure), false))
          .commit();
    }
  }

  /** A write's reply holds no rows, so only its last chunk can be an error. */
  private static boolean hasError(QueryResponse.LastChunk last) {
    return ResultPackets.isError(last.content());
  }

  private void concludeDirect(QueryResponse.LastChunk last, Reply status) {
    String gtid = isWrite ? status.decodeRows().getFirst().get("gtid") : null;
    QueryResponse response =
        isAutocommit && last.isTransactionOpen()
            ? new QueryResponse.Failed(
                getId(),
                new SqlException(
                    SqlError.NOT_SUPPORTED,
                    "The procedure has left a transaction open, which was rolled back; call it after BEGIN or with autocommit = 0"))
            : last;
    if (gtid == null) {
      respond(response, last.isTransactionOpen());
    } else {
      monitor.confirmSaved(
          gtid,
          isSaved ->
              respond(
                  isSaved ? response : createUnknownOutcome(),
                  isSaved && last.isTransactionOpen()));
    }
  }

  private void respond(QueryResponse response, boolean keepsTransaction) {
    Transaction open = transaction;
    boolean isAnswered = response instanceof QueryResponse.LastChunk;
    if (open != null) {
      open.connection.finishStatement();
      restoreHolder(open);
      if (!keepsTransaction
          || isAutocommit
          || isTransactionAbandoned
          || (beginsTransaction && !isAnswered)) {
        open.rollBackAndRelease();
        open = null;
      }
    }
    if (reservation != null && !reservation.isOpen() && !exchange.createsReservation()) {
      closeReservation();
      boolean isUnknown =
          response instanceof QueryResponse.Failed(_, SqlException error)
              && error.error() == SqlError.OUTCOME_UNKNOWN;
      if (!isAnswered && !isUnknown) {
        onFinished.accept(createLossResponse("its MySQL server has failed or lost its role"), open);
        return;
      }
    }
    onFinished.accept(response, open);
  }

  private void restoreHolder(Transaction open) {
    if (isHolding) {
      isHolding = false;
      open.connection.setHolder(formerHolder);
    }
  }

  private void closeReservation() {
    if (reservation != null) {
      reservations.remove(exchange.reservationId());
      reservation.close();
    }
  }

  private static void sendRequired(MysqlChannel channel, byte[] sql) {
    if (sql.length > 0) {
      channel.sendRequiredQuery(sql, "Copying or checking the session's state");
    }
  }

  private long getId() {
    return request.correlationId();
  }

  private QueryResponse createLossResponse(String reason) {
    return new QueryResponse.Failed(getId(), new SqlException(SqlError.CONNECTION_ABORTED, reason));
  }

  private QueryResponse createRollbackResponse(Exception cause) {
    return new QueryResponse.RolledBack(
        getId(),
        new SqlException(
            SqlError.NO_PRIMARY,
            "The statement or its transaction was rolled back: "
                + cause.getMessage()
                + "; retry it"));
  }

  /** The state that the statement has left is unknown too, so the connection is not kept. */
  private QueryResponse createUnknownOutcome() {
    closeReservation();
    return new QueryResponse.Failed(
        getId(),
        new SqlException(
            SqlError.OUTCOME_UNKNOWN,
            "The outcome of the statement is unknown: its MySQL server has failed, or too few replicas have its changes"));
  }

  private static SqlException createInterruption() {
    return new SqlException(SqlError.QUERY_INTERRUPTED, "Query execution was interrupted");
  }
}
