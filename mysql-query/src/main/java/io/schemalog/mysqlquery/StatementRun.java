package io.schemalog.mysqlquery;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.query.RouterChannel;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.query.ConnectionSettings;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.mysqlquery.StatementAttempt.Answered;
import io.schemalog.mysqlquery.StatementAttempt.Failed;
import io.schemalog.mysqlquery.StatementAttempt.Mismatched;
import io.schemalog.mysqlquery.StatementAttempt.Outcome;
import io.schemalog.mysqlquery.StatementAttempt.Overflowed;
import io.schemalog.mysqlquery.StatementAttempt.Unversioned;
import io.schemalog.mysqlquery.connection.MysqlException;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.mysqlquery.pool.PooledConnection;
import io.schemalog.mysqlquery.pool.ServerPool;
import io.schemalog.mysqlquery.topology.ShardMonitor;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One request from a router: it chooses a server, runs attempts there, and responds once the
 * replicas have confirmed that server. Owned by the event loop.
 *
 * <p>An autocommit write runs in a transaction of its own, which commits only after the statement
 * and the confirmation. Every earlier failure therefore has no effect.
 */
final class StatementRun implements RequestRun, ServerPool.Borrower {
  private static final int CHUNK_BYTES = 32 << 10;

  /** After a cancellation the router may grant no more credit for the rows that MySQL has sent. */
  private static final Duration CANCELLED_STREAM_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration REPLICA_POLL_DELAY = Duration.ofMillis(10);

  private final MysqlExecutor executor;
  private final ShardMonitor monitor;
  private final RouterChannel router;
  private final QueryRequest.Execute request;
  private final CommitPermit commitPermit;
  private final ConnectionSettings settings;
  private final StatementPayload statement;
  private final List<String> tableNames;
  private final BiConsumer<QueryResponse, @Nullable Transaction> onFinished;

  /** The replicas that a replica read has not tried. After them it goes to the primary. */
  private final Queue<ShardMonitor.Server> replicas = new ArrayDeque<>();

  private final long startNanos;
  private boolean isOnPrimary;
  private boolean isPreempted;
  private @Nullable ServerPool pool;
  private @Nullable PooledConnection connection;
  private @Nullable Transaction transaction;
  private @Nullable StatementAttempt attempt;
  private @Nullable Outcome outcome;
  private boolean isConfirming;
  private boolean isConfirmed;
  private boolean isKilling;
  private boolean isCancelled;
  private boolean isTransactionAbandoned;
  private boolean hasSentChunk;

  /** {@code onFinished} gets the response, and the client's transaction if that is still open. */
  StatementRun(
      MysqlExecutor executor,
      RouterChannel router,
      QueryRequest.Execute request,
      CommitPermit commitPermit,
      BiConsumer<QueryResponse, @Nullable Transaction> onFinished) {
    this.executor = executor;
    this.monitor = executor.servers.getMonitor();
    this.router = router;
    this.request = request;
    this.commitPermit = commitPermit;
    this.settings = executor.decodeSettings(request.plan());
    this.statement = StatementPayload.decode(request.parameters());
    List<PlannedTable> tables = request.tables();
    this.tableNames =
        tables.size() == 1
            ? List.of(tables.getFirst().name())
            : tables.stream().map(PlannedTable::name).toList();
    this.onFinished = onFinished;
    this.startNanos = executor.loop.nanoTime();
  }

  @Override
  public void start(@Nullable Transaction open) {
    if (open == null) {
      long schemaIndex = 0;
      for (PlannedTable table : request.tables()) {
        schemaIndex = Math.max(schemaIndex, table.minimumSchemaIndex());
      }
      monitor.recordChange(executor.servers.shard, schemaIndex);
      if (request.readMode() == ReadMode.REPLICA && !statement.kind().isWrite()) {
        replicas.addAll(executor.servers.listReplicas(schemaIndex));
        if (replicas.isEmpty()
            && !isCancelled
            && monitor.isLearningReplicas(executor.servers.shard)) {
          executor.loop.schedule(REPLICA_POLL_DELAY, () -> start(null));
          return;
        }
        replicas.removeIf(replica ->
            executor.comparisons.hasOtherValues(replica)
                || executor.expectsMismatch(replica.uuid(), request.tables()));
      }
      tryNextServer();
      return;
    }
    transaction = open;
    connection = open.connection;
    isOnPrimary = open.needsConfirmation;
    startConfirmation(open.connection);
    if (settings.equals(open.connection.getSettings())) {
      startAttempt();
    } else {
      open.connection.changeSettings(
          settings, this::startAttempt, failure -> onOutcome(new Failed(failure)));
    }
  }

  @Override
  public boolean isAutocommitWrite() {
    return isAutocommit() && statement.kind().isWrite();
  }

  @Override
  public void cancel() {
    if (isCancelled) {
      return;
    }
    isCancelled = true;
    if (connection == null && pool != null && pool.cancelBorrowing(this)) {
      onFailure(createInterruption());
    } else if (connection != null && attempt != null && outcome == null) {
      attempt.cancel();
      resumeReply();
      if (isAutocommit() && !hasSentChunk) {
        // Sentinels may follow the statement, and wait for the same lock.
        connection.kill(new IOException("the statement was cancelled"));
        return;
      }
      if (hasSentChunk) {
        executor.loop.schedule(CANCELLED_STREAM_TIMEOUT, this::closeIfStreaming);
      }
      // The connection stays with this statement, so that the KILL cannot hit another.
      isKilling = true;
      connection.killQuery(() -> {
        isKilling = false;
        concludeIfReady();
      });
    }
  }

  @Override
  public void abandonTransaction() {
    isTransactionAbandoned = true;
    cancel();
  }

  @Override
  public void resumeReply() {
    if (connection != null) {
      connection.getChannel().setReading(true);
    }
  }

  @Override
  public void onConnection(PooledConnection borrowed) {
    connection = borrowed;
    startConfirmation(borrowed);
    if (!isAutocommit()
        || statement.kind().isWrite()
        || !borrowed.hasWorkingSentinels()
        || (!tableNames.isEmpty() && executor.expectsLargeResult(tableNames))) {
      transaction = new Transaction(borrowed, isOnPrimary);
      borrowed.getChannel().sendRequiredQuery("BEGIN");
    }
    startAttempt();
  }

  @Override
  public void onFailure(Exception failure) {
    pool = null;
    isConfirmed = true;
    onOutcome(new Failed(failure));
  }

  @Override
  public boolean tryPreempt() {
    isPreempted = outcome == null && attempt != null && !isCancelled;
    return isPreempted;
  }

  private void closeIfStreaming() {
    if (connection != null && attempt != null && outcome == null) {
      connection.getChannel().close(new IOException("the cancelled result was not read"));
    }
  }

  private void tryNextServer() {
    isPreempted = false;
    isOnPrimary = replicas.isEmpty();
    ShardMonitor.Server server = isOnPrimary ? monitor.findPrimary() : replicas.remove();
    if (server == null) {
      onFinished.accept(new QueryResponse.Unavailable(getId(), monitor.describeServers()), null);
    } else {
      pool = executor.servers.getPool(server.address());
      pool.borrow(executor.servers.database, settings, tableNames, statement, startNanos, this);
    }
  }

  /** The confirmation overlaps the statement, since it only has to begin after the arrival. */
  private void startConfirmation(PooledConnection target) {
    isConfirming = isOnPrimary && monitor.needsConfirmations();
    isConfirmed = !isConfirming;
    if (isConfirming) {
      monitor.confirmPrimary(
          target.getServerUuid(),
          result -> {
            isConfirming = false;
            isConfirmed = result;
            if (!result) {
              target.getChannel().close(createConfirmationFailure());
            }
            resumeReply();
            concludeIfReady();
          });
    }
  }

  private void startAttempt() {
    StatementPayload translated;
    try {
      translated = requireNonNull(connection).translateNames(statement);
    } catch (SqlException refusal) {
      onOutcome(new Failed(refusal));
      return;
    }
    attempt =
        new StatementAttempt(
            requireNonNull(connection),
            transaction,
            request,
            executor,
            translated,
            this::forwardRows,
            this::onOutcome);
    if (isCancelled) {
      attempt.cancel();
    }
    attempt.start();
  }

  private void forwardRows(Reply reply) {
    if (reply.getBufferedLength() < CHUNK_BYTES) {
      return;
    }
    hasSentChunk |= isConfirmed;
    // It has its locks, and a slow client must not keep others from its tables.
    requireNonNull(connection).finishStatement();
    if (!isConfirmed || !router.sendChunk(getId(), reply.takeContent())) {
      requireNonNull(connection).getChannel().setReading(false);
    }
  }

  private void onOutcome(Outcome result) {
    outcome = result;
    resumeReply();
    if (transaction == null || isAutocommit() || !hasError(result)) {
      concludeIfReady();
      return;
    }
    // An error has no status flags, and some end the transaction or release its locks.
    Transaction open = transaction;
    outcome = null;
    attempt = null;
    open.lockedTables.clear();
    open.connection
        .getChannel()
        .sendQuery(
            "DO 0",
            reply -> {
              isTransactionAbandoned |= !reply.isInTransaction();
              outcome = result;
              concludeIfReady();
            });
    open.connection.getChannel().flush();
  }

  private void concludeIfReady() {
    if (outcome == null || isConfirming || isKilling) {
      return;
    }
    Outcome result = isConfirmed ? outcome : new Failed(createConfirmationFailure());
    outcome = null;
    attempt = null;
    if (connection != null) {
      connection.finishStatement();
    }
    boolean beganHere = isAutocommit() || request.beginsTransaction();
    switch (result) {
      case Answered(Reply reply) when isServerRefusal(reply.findFailure()) ->
          concludeWithoutServer(requireNonNull(reply.findFailure()));
      case Answered(Reply reply) -> concludeWithReply(reply);
      case Overflowed _ -> {
        executor.recordLargeResult(tableNames);
        retry();
      }
      case Mismatched _ when beganHere && !isOnPrimary -> {
        executor.recordMismatch(requireNonNull(connection).getServerUuid(), request.tables());
        retry();
      }
      case Mismatched mismatch ->
          respond(
              new QueryResponse.DefinitionDiffers(
                  getId(), mismatch.table(), mismatch.definition(), mismatch.provenance()),
              !beganHere);
      // The replica may have DDL of its own, and the primary then needs no version.
      case Unversioned _ when beganHere && !isOnPrimary -> retry();
      case Unversioned(String table) ->
          respond(new QueryResponse.VersionRequired(getId(), table), !beganHere);
      case Failed(SqlException error) -> {
        boolean isLost =
            !beganHere && isTransactionAbandoned && error.error() != SqlError.OUTCOME_UNKNOWN;
        respond(
            isLost
                ? new QueryResponse.RolledBack(getId(), createRollback(error))
                : new QueryResponse.Failed(getId(), error),
            true);
      }
      case Failed(MysqlException error) when !isServerRefusal(error) ->
          respondWithContent(ResultPackets.frame(error.getPayload()), ResultPackets.NO_BYTES);
      case Failed(Exception cause) -> concludeWithoutServer(cause);
    }
  }

  private void concludeWithReply(Reply reply) {
    if (!isAutocommitWrite() || reply.findFailure() != null) {
      if (transaction != null && tableNames.isEmpty()) {
        // ROLLBACK TO SAVEPOINT can release metadata locks.
        transaction.lockedTables.clear();
      }
      respondWithContent(reply.takeContent(), reply.getReport());
    } else if (isCancelled) {
      respond(new QueryResponse.Failed(getId(), createInterruption()), false);
    } else {
      connection = null;
      pool = null;
      new CommitRun(
              monitor,
              requireNonNull(transaction),
              commitPermit,
              () -> !isCancelled,
              failure ->
                  onFinished.accept(
                      failure == null
                          ? new QueryResponse.LastChunk(
                              getId(), reply.takeContent(), false, reply.getReport())
                          : failure.error().isRetryable()
                              ? new QueryResponse.Unavailable(getId(), failure.getMessage())
                              : new QueryResponse.Failed(getId(), failure),
                      null))
          .commit();
    }
  }

  private void concludeWithoutServer(Exception cause) {
    monitor.expectChange();
    if (hasSentChunk || !(isAutocommit() || request.beginsTransaction())) {
      SqlException error = createRollback(cause);
      respond(
          isAutocommit()
              ? new QueryResponse.Failed(getId(), isCancelled ? createInterruption() : error)
              : new QueryResponse.RolledBack(getId(), error),
          false);
    } else if (isOnPrimary && !isCancelled && !isPreempted) {
      respond(new QueryResponse.Unavailable(getId(), String.valueOf(cause.getMessage())), false);
    } else {
      retry();
    }
  }

  private void retry() {
    if (isCancelled) {
      respond(new QueryResponse.Failed(getId(), createInterruption()), false);
    } else {
      releaseConnection();
      tryNextServer();
    }
  }

  private void respondWithContent(byte[] content, byte[] report) {
    respond(new QueryResponse.LastChunk(getId(), content, canKeepTransaction(), report), true);
  }

  private void respond(QueryResponse response, boolean keepsTransaction) {
    Transaction open = keepsTransaction && canKeepTransaction() ? transaction : null;
    if (open == null) {
      releaseConnection();
    }
    onFinished.accept(response, open);
  }

  private boolean canKeepTransaction() {
    return transaction != null && !isAutocommit() && !isTransactionAbandoned;
  }

  private void releaseConnection() {
    if (transaction != null) {
      transaction.rollBackAndRelease();
    } else if (connection != null) {
      connection.release();
    }
    transaction = null;
    connection = null;
    isTransactionAbandoned = false;
  }

  private boolean isAutocommit() {
    return request.transactionId() == QueryRequest.AUTOCOMMIT;
  }

  private long getId() {
    return request.correlationId();
  }

  private static boolean hasError(Outcome result) {
    // The executor's own refusal precedes the statement.
    return (result instanceof Failed(Exception cause)
            && !(cause instanceof SqlException error && error.error() == SqlError.NOT_SUPPORTED))
        || (result instanceof Answered(Reply reply) && reply.findFailure() != null);
  }

  /** Returns whether {@code failure} says that the server has lost its role or is stopping. */
  private static boolean isServerRefusal(@Nullable Exception failure) {
    return failure instanceof MysqlException error
        && (error.getNumber() == MysqlException.READ_ONLY_SERVER
            || error.getNumber() == MysqlException.SERVER_SHUTDOWN);
  }

  private static IOException createConfirmationFailure() {
    return new IOException("no replica confirms that the MySQL server is still the primary");
  }

  private static SqlException createInterruption() {
    return new SqlException(SqlError.QUERY_INTERRUPTED, "Query execution was interrupted");
  }

  private static SqlException createRollback(Exception cause) {
    return new SqlException(
        SqlError.NO_PRIMARY,
        "The statement or its transaction was rolled back: " + cause.getMessage() + "; retry it");
  }
}
