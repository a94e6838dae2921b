package io.schemalog.agent.query;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.transport.Connection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An executor's end of one router connection. Owned by the event loop. */
public final class RouterChannel {
  /** Requests beyond this many unanswered ones in a server are shed. */
  public static final int MAX_PENDING_REQUESTS = 8192;

  /** A reply that has sent a chunk. */
  private static final class Reply {
    long creditBytes = QueryRequest.Credit.INITIAL_BYTES;
    boolean isPaused;
  }

  private final Connection<QueryMessage> connection;
  private final long openOrder;
  private final QueryCounters counters;
  private final ConnectionMemory memory;
  private final Map<Long, Reply> replies = new HashMap<>();
  private final StatementExecutor executor;
  private final StatementExecutor.Session session;
  private boolean closed;

  RouterChannel(
      Connection<QueryMessage> connection,
      long openOrder,
      QueryCounters counters,
      MemoryBudget budget,
      StatementExecutor executor) {
    this.connection = connection;
    this.openOrder = openOrder;
    this.counters = counters;
    this.memory = new ConnectionMemory(budget);
    this.executor = executor;
    this.session = executor.openSession(this);
  }

  public boolean isNewerThan(RouterChannel other) {
    return openOrder > other.openOrder;
  }

  /** Returns whether the connection is closed, so that its unfinished requests must not run. */
  public boolean isClosed() {
    return closed;
  }

  /** Returns whether the send queue is short. */
  public boolean isWritable() {
    return connection.isWritable();
  }

  /** Counts a request that will get a {@link #respond}. */
  public void recordRequest() {
    counters.recordRequest();
    executor.onRequestArrived();
  }

  /** Counts {@code request} and charges its memory, or sheds it and returns false. */
  public boolean tryAdmit(QueryRequest.Execute request) {
    recordRequest();
    // Open transactions are not shed, since finishing them releases their locks.
    boolean mayShed =
        request.transactionId() == QueryRequest.AUTOCOMMIT || request.beginsTransaction();
    if ((mayShed && counters.getPendingCount() > MAX_PENDING_REQUESTS)
        || !memory.tryHoldRequest(request, session)) {
      respond(new QueryResponse.Overloaded(request.correlationId()));
      return false;
    }
    return true;
  }

  /**
   * Sends a part of a reply, which should have at most 64 KiB. After a false result, the executor
   * sends no further part until {@link StatementExecutor.Session#resumeReply}, but may {@link
   * #respond}. On a closed channel, it discards {@code content} and returns true.
   */
  public boolean sendChunk(long correlationId, byte[] content) {
    if (closed) {
      return true;
    }
    Reply reply = replies.computeIfAbsent(correlationId, _ -> new Reply());
    connection.send(new QueryResponse.Chunk(correlationId, content));
    reply.creditBytes -= content.length;
    reply.isPaused = reply.creditBytes <= 0 || !connection.isWritable();
    return !reply.isPaused;
  }

  /** Sends a message that answers no request. */
  public void announce(QueryResponse announcement) {
    if (!closed) {
      connection.send(announcement);
    }
  }

  /** Finishes a request. Each gets exactly one call, also after the connection has closed. */
  public void respond(QueryResponse response) {
    respond(response, /* bestEffort= */ false);
  }

  /** A {@code bestEffort} response must fit in a datagram, and may be lost. */
  public void respond(QueryResponse response, boolean bestEffort) {
    counters.recordResponse(response);
    memory.releaseRequest(response.correlationId());
    if (!replies.isEmpty()) {
      replies.remove(response.correlationId());
    }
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

  public void close() {
    if (!closed) {
      closed = true;
      connection.close();
      memory.releaseArrivingRequest();
      memory.getQueuedResults().close();
      session.close();
    }
  }

  StatementExecutor.Session getSession() {
    return session;
  }

  ConnectionMemory getMemory() {
    return memory;
  }

  void addCredit(long correlationId, int byteCount) {
    Reply reply = replies.get(correlationId);
    if (reply != null) {
      reply.creditBytes += byteCount;
      resumeIfPossible(correlationId);
    }
  }

  void onWritable() {
    if (!closed) {
      connection.setReading(true);
      memory.getQueuedResults().close();
      session.onWritable();
      List.copyOf(replies.keySet()).forEach(this::resumeIfPossible);
    }
  }

  private void resumeIfPossible(long correlationId) {
    Reply reply = replies.get(correlationId);
    if (reply != null && reply.isPaused && reply.creditBytes > 0 && connection.isWritable()) {
      reply.isPaused = false;
      session.resumeReply(correlationId);
    }
  }
}
