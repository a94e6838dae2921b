package io.schemalog.server.query;

import io.schemalog.agent.memory.Reservation;
import io.schemalog.agent.query.RouterChannel;
import io.schemalog.agent.query.StatementExecutor;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.plan.PlanCodec;
import io.schemalog.plan.PlanKind;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One router's query connection and its transactions. Reads wait here while their results could not
 * be sent, which bounds the memory of results. Owned by the event loop.
 */
final class RouterConnection implements StatementExecutor.Session {
  /** The limit on results that are computed but await the primary's confirmation. */
  private static final long MAX_WITHHELD_BYTES = 8 << 20;

  private final ArrayDeque<Runnable> deferredReads = new ArrayDeque<>();
  private final Map<Long, StatementRun> slicedStatements = new HashMap<>();
  private final Map<Long, LockWait> lockWaits = new HashMap<>();
  private final StandInExecutor executor;
  private final RouterChannel channel;

  /** The results that are computed but await the primary's confirmation. */
  private final Reservation withheldResults;

  private final Map<Long, OpenTransaction> transactions = new HashMap<>();
  private final Set<Long> deferredTransactionIds = new HashSet<>();

  RouterConnection(StandInExecutor executor, RouterChannel channel) {
    this.executor = executor;
    this.channel = channel;
    this.withheldResults = executor.getContext().memory().createReservation();
  }

  RouterChannel getChannel() {
    return channel;
  }

  boolean isNewerThan(RouterConnection other) {
    return channel.isNewerThan(other.channel);
  }

  /** Returns whether the connection is closed, so that its unfinished requests must not run. */
  boolean isClosed() {
    return channel.isClosed();
  }

  Map<Long, OpenTransaction> getTransactions() {
    return transactions;
  }

  /**
   * Returns the transactions whose first statement waits for a handover. A rollback removes one.
   */
  Set<Long> getDeferredTransactionIds() {
    return deferredTransactionIds;
  }

  /** Returns the statements that are executing in slices, by correlation id. */
  Map<Long, StatementRun> getSlicedStatements() {
    return slicedStatements;
  }

  /** Returns the waits for locks, by the correlation ids of their statements. */
  Map<Long, LockWait> getLockWaits() {
    return lockWaits;
  }

  /** Finishes a request. Each gets exactly one call, also after the connection has closed. */
  void respond(QueryResponse response) {
    channel.respond(response);
  }

  /** A {@code bestEffort} response must fit in a datagram, and may be lost. */
  void respond(QueryResponse response, boolean bestEffort) {
    channel.respond(response, bestEffort);
  }

  /** If the connection is congested, runs {@code retry} once it is not, and returns true. */
  boolean waitIfCongested(Runnable retry) {
    return isCongested() && deferredReads.add(retry);
  }

  @Override
  public void execute(QueryRequest.Execute request) {
    executor.execute(this, request, false, 0);
  }

  @Override
  public void commit(QueryRequest.Commit request) {
    executor.commit(this, request);
  }

  @Override
  public void rollBack(long transactionId) {
    deferredTransactionIds.remove(transactionId);
    OpenTransaction transaction = transactions.get(transactionId);
    if (transaction != null) {
      transaction.close();
    }
  }

  @Override
  public void rollBackAll() {
    List.copyOf(transactions.values()).forEach(OpenTransaction::close);
  }

  @Override
  public void cancel(long correlationId) {
    StatementRun statement = slicedStatements.get(correlationId);
    if (statement != null) {
      statement.cancel();
    }
    LockWait wait = lockWaits.get(correlationId);
    if (wait != null) {
      wait.interrupt();
    }
  }

  @Override
  public boolean freesMemory(QueryRequest.Execute request) {
    try {
      return PlanCodec.peekKind(request.plan()) == PlanKind.DELETE;
    } catch (MalformedDataException _) {
      return false; // The execution reports it.
    }
  }

  @Override
  public boolean handleOther(QueryRequest request) {
    return executor.handleOther(this, request);
  }

  @Override
  public void onWritable() {
    resumeReads();
  }

  private void resumeReads() {
    while (!deferredReads.isEmpty() && !isCongested()) {
      deferredReads.remove().run();
    }
  }

  void addWithheldBytes(long byteCount) {
    if (byteCount > 0) {
      withheldResults.forceReserve(byteCount);
    } else if (byteCount < 0) {
      withheldResults.release(-byteCount);
      resumeReads();
    }
  }

  private boolean isCongested() {
    return !channel.isClosed()
        && (withheldResults.getSizeBytes() > MAX_WITHHELD_BYTES || !channel.isWritable());
  }

  @Override
  public void close() {
    rollBackAll();
    List.copyOf(slicedStatements.values()).forEach(StatementRun::cancel);
    resumeReads();
    executor.onSessionClosed(this);
  }
}
