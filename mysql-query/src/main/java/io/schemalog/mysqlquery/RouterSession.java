package io.schemalog.mysqlquery;

import io.schemalog.agent.query.RouterChannel;
import io.schemalog.agent.query.StatementExecutor;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysqlquery.topology.ShardMonitor;
import io.schemalog.protocol.query.MysqlConnections;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The statements and transactions of one router connection. Owned by the event loop. */
final class RouterSession implements StatementExecutor.Session {
  private final MysqlExecutor executor;
  private final RouterChannel channel;
  private final Consumer<RouterSession> onClose;
  private final Map<Long, RequestRun> runs = new HashMap<>();
  private final Map<Long, RequestRun> runsByTransaction = new HashMap<>();

  /** The transactions that have no running statement. */
  private final Map<Long, Transaction> idleTransactions = new HashMap<>();

  /** The correlation ids of the commits that have neither an outcome nor been cancelled. */
  private final Set<Long> awaitedCommits = new HashSet<>();

  private final CommitPermit commitPermit;
  private ShardMonitor.@Nullable Server announcedPrimary;
  private final Map<Long, Reservation> reservations = new HashMap<>();

  RouterSession(MysqlExecutor executor, RouterChannel channel, Consumer<RouterSession> onClose) {
    this.executor = executor;
    this.channel = channel;
    this.onClose = onClose;
    this.commitPermit = new CommitPermit(executor.loop, channel);
  }

  @Override
  public void execute(QueryRequest.Execute request) {
    executor.startIfNeeded();
    announceColocationIfChanged();
    long transactionId = request.transactionId();
    Transaction transaction = idleTransactions.remove(transactionId);
    if (transactionId != QueryRequest.AUTOCOMMIT
        && !request.beginsTransaction()
        && transaction == null) {
      channel.respond(createLossResponse(request.correlationId()));
      return;
    }
    BiConsumer<QueryResponse, @Nullable Transaction> onFinished =
        (response, open) -> finishStatement(request, response, open);
    RequestRun run =
        request.session().length == 0
            ? new StatementRun(executor, channel, request, commitPermit, onFinished)
            : new SessionRun(executor, channel, request, reservations, commitPermit, onFinished);
    if (run.isAutocommitWrite() && tryRefuseWithoutLease(request.correlationId())) {
      if (transaction != null) {
        idleTransactions.put(transactionId, transaction);
      }
      return;
    }
    runs.put(request.correlationId(), run);
    if (transactionId != QueryRequest.AUTOCOMMIT) {
      runsByTransaction.put(transactionId, run);
    }
    run.start(transaction);
  }

  @Override
  public void commit(QueryRequest.Commit request) {
    long correlationId = request.correlationId();
    if (tryRefuseWithoutLease(correlationId)) {
      return;
    }
    Transaction transaction = idleTransactions.remove(request.transactionId());
    if (transaction == null) {
      channel.respond(createLossResponse(correlationId));
      return;
    }
    awaitedCommits.add(correlationId);
    new CommitRun(
            executor.servers.getMonitor(),
            transaction,
            commitPermit,
            () -> awaitedCommits.contains(correlationId),
            failure -> {
              awaitedCommits.remove(correlationId);
              channel.respond(
                  failure == null
                      ? new QueryResponse.Written(correlationId, 0, 0)
                      : failure.error().isRetryable()
                          ? new QueryResponse.RolledBack(correlationId, failure)
                          : new QueryResponse.Failed(correlationId, failure));
            })
        .confirmAndCommit();
  }

  @Override
  public void rollBack(long transactionId) {
    Transaction transaction = idleTransactions.remove(transactionId);
    if (transaction != null) {
      transaction.rollBackAndRelease();
    }
    Reservation reservation = reservations.remove(transactionId);
    if (reservation != null) {
      reservation.close();
    }
    RequestRun run = runsByTransaction.remove(transactionId);
    if (run != null) {
      run.abandonTransaction();
    }
  }

  @Override
  public void rollBackAll() {
    List.copyOf(reservations.keySet()).forEach(this::rollBack);
    List.copyOf(idleTransactions.keySet()).forEach(this::rollBack);
    List.copyOf(runsByTransaction.keySet()).forEach(this::rollBack);
  }

  @Override
  public void cancel(long correlationId) {
    awaitedCommits.remove(correlationId);
    RequestRun run = runs.get(correlationId);
    if (run != null) {
      run.cancel();
    }
  }

  @Override
  public void resumeReply(long correlationId) {
    RequestRun run = runs.get(correlationId);
    if (run != null) {
      run.resumeReply();
    }
  }

  @Override
  public void close() {
    onClose.accept(this);
    awaitedCommits.clear();
    rollBackAll();
    List.copyOf(runs.values()).forEach(RequestRun::cancel);
    commitPermit.close();
  }

  @Override
  public boolean handleOther(QueryRequest request) {
    if (request instanceof QueryRequest.CommitLease(long endNanos)) {
      commitPermit.setLeaseEnd(endNanos);
      return true;
    }
    if (request instanceof QueryRequest.AllowCommits) {
      commitPermit.onAcknowledgement();
      return true;
    }
    if (request instanceof QueryRequest.CheckConnections(long id, MysqlConnections connections)) {
      channel.recordRequest();
      executor.startIfNeeded();
      executor.servers.checkConnections(
          connections,
          haveEnded -> channel.respond(new QueryResponse.ConnectionsChecked(id, haveEnded)));
      return true;
    }
    if (request
        instanceof QueryRequest.ResolveVersion(long id, String table, String uuid, String gtids)) {
      channel.recordRequest();
      executor.versions.resolveVersion(
          table, uuid, gtids, version -> channel.respond(new QueryResponse.Version(id, version)));
      return true;
    }
    if (request instanceof QueryRequest.OfferSavedSet offer) {
      if (executor.ddlLog.needsSavedSet()) {
        executor.ddlLog.recordSaved(offer.set());
      }
      return true;
    }
    if (request instanceof QueryRequest.GetSavedSet(long id)) {
      channel.recordRequest();
      executor.versions.readSavedSet(saved -> channel.respond(new QueryResponse.Saved(id, saved)));
      return true;
    }
    return false;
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

  private void announceColocationIfChanged() {
    ShardMonitor.Server primary = executor.servers.getMonitor().findPrimary();
    if (primary != null && !primary.equals(announcedPrimary)) {
      announcedPrimary = primary;
      channel.announce(executor.host.findColocation(executor.servers.shard, primary.address()));
    }
  }

  /** The refusal is a new reading of the clock, with which the router can renew the lease. */
  private boolean tryRefuseWithoutLease(long correlationId) {
    if (commitPermit.hasLease()) {
      return false;
    }
    channel.respond(new QueryResponse.Clock(correlationId, executor.loop.getDeadlineClockNanos()));
    return true;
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
