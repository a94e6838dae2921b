package io.schemalog.server.query;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.transport.Connection;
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
final class RouterConnection {
  /** The limit on results that are computed but await the primary's confirmation. */
  private static final long MAX_WITHHELD_BYTES = 8 << 20;

  private final ArrayDeque<Runnable> deferredReads = new ArrayDeque<>();
  private final Map<Long, StatementRun> slicedStatements = new HashMap<>();
  private final Map<Long, LockWait> lockWaits = new HashMap<>();
  private final ConnectionMemory memory;

  private final Connection<QueryMessage> connection;
  private final long openOrder;
  private final QueryCounters counters;
  private final Map<Long, OpenTransaction> transactions = new HashMap<>();
  private final Set<Long> deferredTransactionIds = new HashSet<>();
  private boolean closed;

  RouterConnection(
      Connection<QueryMessage> connection,
      long openOrder,
      QueryCounters counters,
      MemoryBudget budget) {
    this.memory = new ConnectionMemory(budget);
    this.connection = connection;
    this.openOrder = openOrder;
    this.counters = counters;
  }

  ConnectionMemory getMemory() {
    return memory;
  }

  int getPeerRevision() {
    return connection.getPeerRevision();
  }

  boolean isNewerThan(RouterConnection other) {
    return openOrder > other.openOrder;
  }

  /** Returns whether the connection is closed, so that its unfinished requests must not run. */
  boolean isClosed() {
    return closed;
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
    respond(response, /* bestEffort= */ false);
  }

  /** A {@code bestEffort} response must fit in a datagram, and may be lost. */
  void respond(QueryResponse response, boolean bestEffort) {
    counters.recordResponse(response);
    memory.releaseRequest(response.correlationId());
    if (closed) {
      return;
    } else if (bestEffort && connection.usesDatagrams()) {
      connection.sendDatagram(response);
      return;
    }
    connection.send(response);
    if (!connection.isWritable()) {
      connection.setReading(false);
      if (response instanceof QueryResponse.Rows rows) {
        memory.getQueuedResults().forceReserve(rows.content().size());
      }
    }
  }

  /** If the connection is congested, runs {@code retry} once it is not, and returns true. */
  boolean waitIfCongested(Runnable retry) {
    return isCongested() && deferredReads.add(retry);
  }

  /** The send queue has drained. */
  void onWritable() {
    memory.getQueuedResults().close();
    resumeReads();
  }

  private void resumeReads() {
    while (!deferredReads.isEmpty() && !isCongested()) {
      deferredReads.remove().run();
    }
  }

  void addWithheldBytes(long byteCount) {
    if (byteCount > 0) {
      memory.getWithheldResults().forceReserve(byteCount);
    } else if (byteCount < 0) {
      memory.getWithheldResults().release(-byteCount);
      resumeReads();
    }
  }

  private boolean isCongested() {
    return !closed
        && (memory.getWithheldResults().getSizeBytes() > MAX_WITHHELD_BYTES
            || !connection.isWritable());
  }

  void close() {
    if (!closed) {
      closed = true;
      connection.close();
      memory.releaseArrivingRequest();
      memory.getQueuedResults().close();
      List.copyOf(transactions.values()).forEach(OpenTransaction::close);
      List.copyOf(slicedStatements.values()).forEach(StatementRun::cancel);
      resumeReads();
    }
  }
}
