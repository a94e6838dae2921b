package io.schemalog.mysqlquery;

import io.schemalog.agent.query.RouterChannel;
import io.schemalog.agent.query.StatementExecutor;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The statements and transactions of one router connection. Owned by the event loop. */
final class RouterSession implements StatementExecutor.Session {
  private final MysqlExecutor executor;
  private final RouterChannel channel;
  private final Consumer<RouterSession> onClose;
  private final Map<Long, StatementRun> runs = new HashMap<>();
  private final Map<Long, StatementRun> runsByTransaction = new HashMap<>();

  /** The transactions that have no running statement. */
  private final Map<Long, Transaction> idleTransactions = new HashMap<>();

  RouterSession(MysqlExecutor executor, RouterChannel channel, Consumer<RouterSession> onClose) {
    this.executor = executor;
    this.channel = channel;
    this.onClose = onClose;
  }

  @Override
  public void execute(QueryRequest.Execute request) {
    executor.startIfNeeded();
    long transactionId = request.transactionId();
    Transaction transaction = idleTransactions.remove(transactionId);
    if (transactionId != QueryRequest.AUTOCOMMIT
        && !request.beginsTransaction()
        && transaction == null) {
      channel.respond(createLossResponse(request.correlationId()));
      return;
    }
    StatementRun run =
        new StatementRun(
            executor,
            channel,
            request,
            (response, open) -> finishStatement(request, response, open));
    runs.put(request.correlationId(), run);
    if (transactionId != QueryRequest.AUTOCOMMIT) {
      runsByTransaction.put(transactionId, run);
    }
    run.start(transaction);
  }

  @Override
  public void commit(QueryRequest.Commit request) {
    long correlationId = request.correlationId();
    Transaction transaction = idleTransactions.remove(request.transactionId());
    if (transaction == null) {
      channel.respond(createLossResponse(correlationId));
      return;
    }
    new CommitRun(
            executor.servers.monitor,
            transaction,
            failure ->
                channel.respond(
                    failure == null
                        ? new QueryResponse.Written(correlationId, 0, 0)
                        : failure.error().isRetryable()
                            ? new QueryResponse.RolledBack(correlationId, failure)
                            : new QueryResponse.Failed(correlationId, failure)))
        .confirmAndCommit();
  }

  @Override
  public void rollBack(long transactionId) {
    Transaction transaction = idleTransactions.remove(transactionId);
    if (transaction != null) {
      transaction.rollBackAndRelease();
    }
    StatementRun run = runsByTransaction.remove(transactionId);
    if (run != null) {
      run.abandonTransaction();
    }
  }

  @Override
  public void rollBackAll() {
    List.copyOf(idleTransactions.keySet()).forEach(this::rollBack);
    List.copyOf(runsByTransaction.keySet()).forEach(this::rollBack);
  }

  @Override
  public void cancel(long correlationId) {
    StatementRun run = runs.get(correlationId);
    if (run != null) {
      run.cancel();
    }
  }

  @Override
  public void resumeReply(long correlationId) {
    StatementRun run = runs.get(correlationId);
    if (run != null) {
      run.resumeReply();
    }
  }

  @Override
  public void close() {
    onClose.accept(this);
    rollBackAll();
    List.copyOf(runs.values()).forEach(StatementRun::cancel);
  }

  boolean hasIdleTransactions() {
    return !idleTransactions.isEmpty();
  }

  void rollBackIdleTransactions() {
    long oldestNanos = executor.loop.nanoTime() - QueryRequest.TRANSACTION_IDLE_TIMEOUT.toNanos();
    idleTransactions.entrySet().stream()
        .filter(entry -> entry.getValue().idleSinceNanos - oldestNanos < 0)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::rollBack);
  }

  private void finishStatement(
      QueryRequest.Execute request, QueryResponse response, @Nullable Transaction open) {
    runs.remove(request.correlationId());
    runsByTransaction.remove(request.transactionId());
    if (open != null) {
      open.idleSinceNanos = executor.loop.nanoTime();
      idleTransactions.put(request.transactionId(), open);
    }
    channel.respond(response);
  }

  private static QueryResponse createLossResponse(long correlationId) {
    return new QueryResponse.RolledBack(
        correlationId,
        new SqlException(
            SqlError.CONFLICT,
            "The transaction was rolled back, after %d s without a statement or because its router fell silent; retry it"
                .formatted(QueryRequest.TRANSACTION_IDLE_TIMEOUT.toSeconds())));
  }
}
