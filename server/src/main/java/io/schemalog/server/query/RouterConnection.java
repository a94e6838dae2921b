package io.schemalog.server.query;

import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.transport.Connection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One router's query connection and its transactions. Owned by the event loop. */
final class RouterConnection {
  private final Connection<QueryMessage> connection;
  private final long openOrder;
  private final QueryCounters counters;
  private final Map<Long, OpenTransaction> transactions = new HashMap<>();
  private boolean closed;

  RouterConnection(Connection<QueryMessage> connection, long openOrder, QueryCounters counters) {
    this.connection = connection;
    this.openOrder = openOrder;
    this.counters = counters;
  }

  boolean isNewerThan(RouterConnection other) {
    return openOrder > other.openOrder;
  }

  /** Returns whether the connection is closed, so that its unfinished requests must not run. */
  boolean isClosed() {
    return closed;
  }

  Map<Long, OpenTransaction> transactions() {
    return transactions;
  }

  /** Finishes a request. Each gets exactly one call, also after the connection has closed. */
  void respond(QueryResponse response) {
    counters.recordResponse(response);
    if (!closed) {
      connection.send(response);
      if (!connection.isWritable()) {
        connection.setReading(false);
      }
    }
  }

  void close() {
    if (!closed) {
      closed = true;
      connection.close();
      List.copyOf(transactions.values()).forEach(OpenTransaction::close);
    }
  }
}
