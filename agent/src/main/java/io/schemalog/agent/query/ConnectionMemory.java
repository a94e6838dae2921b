package io.schemalog.agent.query;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.agent.memory.Reservation;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Charges one connection's messages to the server's budget: the request that is arriving, those
 * that are unanswered, and the results that are not sent yet. Owned by the event loop.
 */
final class ConnectionMemory {
  /** Smaller requests are bounded by their number alone. */
  private static final int MIN_CHARGED_REQUEST_BYTES = 512;

  private final MemoryBudget budget;
  private final Reservation arrivingRequest;

  private final Reservation queuedResults;
  private final Map<Long, Reservation> requestsByCorrelationId = new HashMap<>();

  ConnectionMemory(MemoryBudget budget) {
    this.budget = budget;
    this.arrivingRequest = budget.createReservation();

    this.queuedResults = budget.createReservation();
  }

  /** Charges a request whose first bytes have arrived, or returns its refusal. Idempotent. */
  @Nullable QueryResponse admitArrivingRequest(long correlationId, int length) {
    long maxRequestBytes = 2L * budget.getLimits().statementBytes();
    if (length > maxRequestBytes) {
      return new QueryResponse.Failed(
          correlationId,
          new SqlException(
              SqlError.LIMIT_EXCEEDED,
              "The statement's values exceed the limit of %d bytes; split it, or raise server_heap"
                  .formatted(maxRequestBytes)));
    }
    return arrivingRequest.getSizeBytes() > 0 || arrivingRequest.tryReserve(length)
        ? null
        : new QueryResponse.Overloaded(correlationId);
  }

  /** Charges a decoded request until {@link #releaseRequest}, and returns whether it had room. */
  boolean tryHoldRequest(QueryRequest.Execute request, StatementExecutor.Session session) {
    long byteCount =
        (long) request.plan().length + request.parameters().length + request.session().length;
    if (byteCount < MIN_CHARGED_REQUEST_BYTES) {
      return true;
    }
    Reservation reservation =
        requestsByCorrelationId.computeIfAbsent(
            request.correlationId(),
            _ ->
                session.freesMemory(request)
                    ? budget.createDeleteReservation()
                    : budget.createReservation());
    return reservation.tryReserve(byteCount);
  }

  void releaseArrivingRequest() {
    arrivingRequest.close();
  }

  void releaseRequest(long correlationId) {
    if (!requestsByCorrelationId.isEmpty()) {
      Reservation reservation = requestsByCorrelationId.remove(correlationId);
      if (reservation != null) {
        reservation.close();
      }
    }
  }

  /** Returns the results in a full send queue. */
  Reservation getQueuedResults() {
    return queuedResults;
  }
}
