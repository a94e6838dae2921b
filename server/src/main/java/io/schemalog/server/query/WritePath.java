package io.schemalog.server.query;

import io.schemalog.agent.leader.LeaderTerm;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.memory.Reservation;
import io.schemalog.agent.state.RequestResults;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.RequestId;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.server.primary.ServerContext;
import io.schemalog.server.storage.LargeWrites;
import io.schemalog.server.storage.StorageBudget;
import io.schemalog.server.storage.WriteSet;
import io.schemalog.server.storage.tree.SortedView;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The primary's uncommitted state for one term. Writes run against the applied rows plus an overlay
 * of the writes that are logged but not applied, so that writes to one row need not wait for each
 * other's commit. Owned by the event loop.
 */
final class WritePath {
  private static final int MAX_TRACKED_SESSIONS = 4096;

  private record WriteKey(long sessionId, long sequence) {
    WriteKey(RequestId id) {
      this(id.sessionId(), id.sequence());
    }
  }

  private record UnappliedWrite(long deadlineNanos, List<RowBatch> batches) {}

  private final ServerContext context;
  private final LeaderTerm term;
  private final long leaseNanos;
  private final TransactionRegistry transactions;
  private final Map<WriteKey, UnappliedWrite> unappliedWrites = new LinkedHashMap<>();
  private final LinkedHashMap<Long, RouterConnection> newestConnections = new LinkedHashMap<>();
  private WriteSet overlay = WriteSet.EMPTY;

  /** A lower bound on the deadlines of {@link #unappliedWrites}. */
  private long earliestDeadlineNanos = RequestId.NO_DEADLINE;

  WritePath(ServerContext context, LeaderTerm term) {
    this.context = context;
    this.term = term;
    this.leaseNanos = context.options().getLeaseDuration().toNanos();
    this.transactions = new TransactionRegistry(context.loop(), context.memory());
  }

  LeaderTerm getTerm() {
    return term;
  }

  ServerContext getContext() {
    return context;
  }

  TransactionRegistry getTransactions() {
    return transactions;
  }

  /**
   * Returns the logged, unapplied writes, except the large ones, which hold their tables' gates.
   */
  WriteSet getOverlay() {
    return overlay;
  }

  /** Returns the rows as they will be when everything logged is applied. */
  SortedView getLatestView() {
    return overlay.overlay(context.rows().getCurrentView());
  }

  /**
   * Returns whether a request may run now. Otherwise it has been answered, or {@code retry} will
   * run later. This precedes the guard, so that a retry of an applied write is never refused.
   */
  boolean admit(
      RouterConnection connection, long correlationId, @Nullable RequestId id, Runnable retry) {
    if (id != null && !connection.isClosed()) {
      closeSupersededConnection(id.sessionId(), connection);
    }
    if (!term.isActive() || connection.isClosed() || (id != null && id.term() != term.number())) {
      connection.respond(StandInExecutor.createNotPrimary(context.log(), correlationId, false));
      return false;
    }
    if (id == null) {
      return true;
    }
    if (unappliedWrites.containsKey(new WriteKey(id))) {
      term.awaitLogged(applied -> {
        if (applied) {
          retry.run();
        } else {
          connection.respond(StandInExecutor.createNotPrimary(context.log(), correlationId, true));
        }
      });
      return false;
    }
    QueryResponse earlierOutcome =
        switch (context.state().getRequestResults().find(id)) {
          case RequestResults.Applied(long affectedRows, long lastInsertId) ->
              new QueryResponse.Written(correlationId, affectedRows, lastInsertId);
          case RequestResults.Forgotten _ -> new QueryResponse.RequestTooOld(correlationId);
          case RequestResults.NotApplied _ ->
              isExpired(id)
                  ? new QueryResponse.Clock(correlationId, context.loop().getDeadlineClockNanos())
                  : null;
        };
    if (earlierOutcome != null) {
      connection.respond(earlierOutcome);
    } else if (!prepareProposal(id)) {
      term.retryShortly(retry);
      return false;
    }
    return earlierOutcome == null;
  }

  private boolean isExpired(RequestId id) {
    return context.loop().getDeadlineClockNanos() >= id.deadlineNanos();
  }

  /**
   * Returns whether a request with {@code id} may be logged now. The replicas' leases must end
   * before its deadline, or a quorum read could miss it after error 9005; a late request therefore
   * revokes them.
   */
  boolean prepareProposal(@Nullable RequestId id) {
    if (id == null || context.loop().getDeadlineClockNanos() + leaseNanos < id.deadlineNanos()) {
      return true;
    }
    return !isExpired(id) && suspendQuorumReads(id);
  }

  /** Revokes the leases before a long execution becomes late, so that it need not be repeated. */
  EventLoop.@Nullable Timer scheduleSuspension(@Nullable RequestId id) {
    if (id == null || id.deadlineNanos() == RequestId.NO_DEADLINE) {
      return null;
    }
    long delayNanos =
        id.deadlineNanos() - context.loop().getDeadlineClockNanos() - leaseNanos / 10 * 11;
    return context
        .loop()
        .schedule(Duration.ofNanos(Math.max(0, delayNanos)), () -> suspendQuorumReads(id));
  }

  private boolean suspendQuorumReads(RequestId id) {
    return context
        .log()
        .suspendQuorumReads(
            Duration.ofNanos(id.deadlineNanos() - context.loop().getDeadlineClockNanos()));
  }

  /**
   * Returns whether a write of {@code table} is logged, unapplied and past its deadline. Its client
   * would conclude from a read without it that it will never be applied.
   */
  boolean hasOverdueWrite(String table) {
    long nowNanos = context.loop().getDeadlineClockNanos();
    if (nowNanos < earliestDeadlineNanos) {
      return false;
    }
    long earliestNanos = RequestId.NO_DEADLINE;
    for (UnappliedWrite write : unappliedWrites.values()) {
      if (nowNanos >= write.deadlineNanos
          && write.batches.stream().anyMatch(batch -> batch.table().equals(table))) {
        return true;
      }
      earliestNanos = Math.min(earliestNanos, write.deadlineNanos);
    }
    earliestDeadlineNanos = earliestNanos;
    return false;
  }

  /**
   * Logs a transaction, shows its writes to later ones, and responds when it is applied. Later
   * writes to the tables of a large one wait instead, until its rows are stored.
   *
   * @param writes the store must have room for their growth
   * @param memory what they are charged to; it is emptied, and the charge lasts until the response
   */
  void commit(
      RouterConnection connection,
      RequestId id,
      QueryResponse.Written result,
      List<RowBatch> batches,
      WriteSet writes,
      Reservation memory) {
    WriteKey key = new WriteKey(id);
    Reservation entryMemory = memory.transferToNewReservation();
    StorageBudget storage = context.rows().getBudget();
    storage.reserve(writes.getGrowth());
    LargeWrites largeWrites = context.rows().getLargeWrites();
    boolean large = largeWrites.isLarge(batches);
    long index = context.log().lastIndex() + 1;
    if (large) {
      listTables(batches).forEach(term.writeGates()::acquire);
      largeWrites.offerOverlay(term.number(), index, writes, entryMemory);
    }
    term.propose(
        new LogRecord.Transaction(
            id.sessionId(),
            id.sequence(),
            id.lowWatermark(),
            result.affectedRows(),
            result.lastInsertId(),
            batches),
        applied -> {
          entryMemory.close();
          storage.release(writes.getGrowth());
          unappliedWrites.remove(key);
          if (large) {
            largeWrites.withdrawOverlay(term.number(), index);
            listTables(batches).forEach(this::releaseGateWhenStored);
          } else {
            overlay = overlay.minus(writes);
          }
          connection.respond(
              applied
                  ? result
                  : StandInExecutor.createNotPrimary(context.log(), result.correlationId(), true));
        });
    unappliedWrites.put(key, new UnappliedWrite(id.deadlineNanos(), batches));
    earliestDeadlineNanos = Math.min(earliestDeadlineNanos, id.deadlineNanos());
    if (!large) {
      overlay = overlay.plus(writes);
    }
  }

  private static List<String> listTables(List<RowBatch> batches) {
    return batches.stream().map(RowBatch::table).distinct().toList();
  }

  private void releaseGateWhenStored(String table) {
    Runnable release = () -> term.writeGates().release(table);
    if (!context.rows().getLargeWrites().waitIfStoring(table, release)) {
      release.run();
    }
  }

  /**
   * Sends an outcome that is not logged, once the uncommitted writes that it may have read are
   * committed and the term is confirmed.
   */
  void respondWhenStable(RouterConnection connection, QueryResponse response) {
    long rowBytes = response instanceof QueryResponse.Rows rows ? rows.content().size() : 0;
    connection.addWithheldBytes(rowBytes);
    awaitStable(stable -> {
      connection.respond(
          stable
              ? response
              : StandInExecutor.createNotPrimary(context.log(), response.correlationId(), false));
      connection.addWithheldBytes(-rowBytes);
    });
  }

  /** Completes once the writes logged so far are applied and the term is confirmed. */
  void awaitStable(ReplicatedLog.Completion completion) {
    var barrier =
        new ReplicatedLog.Completion() {
          int remaining = unappliedWrites.isEmpty() ? 1 : 2;
          boolean stable = true;

          @Override
          public void complete(boolean succeeded) {
            stable &= succeeded;
            if (--remaining == 0) {
              completion.complete(stable);
            }
          }
        };
    if (!unappliedWrites.isEmpty()) {
      term.awaitLogged(barrier);
    }
    term.confirm(barrier);
  }

  /** A session has one connection at a time, so whatever remains on an older one is abandoned. */
  private void closeSupersededConnection(long sessionId, RouterConnection connection) {
    RouterConnection known = newestConnections.get(sessionId);
    if (known != null && known.isNewerThan(connection)) {
      connection.getChannel().close();
    } else if (!connection.equals(known)) {
      newestConnections.putLast(sessionId, connection);
      if (newestConnections.size() > MAX_TRACKED_SESSIONS) {
        newestConnections.pollFirstEntry();
      }
      if (known != null) {
        known.getChannel().close();
      }
    }
  }
}
