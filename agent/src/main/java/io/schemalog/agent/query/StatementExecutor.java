package io.schemalog.agent.query;

import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;

/**
 * Runs routers' statements on a database, behind a {@link QueryService}. It must run none unless
 * each table has its planned version. All calls are on the member's event loop, and must not block.
 */
public interface StatementExecutor {
  /** Called for each connection from a router, before its first request. */
  Session openSession(RouterChannel channel);

  /** Called for each request that gets a response, so that other work can yield to queries. */
  default void onRequestArrived() {}

  /** Returns whether a transaction is open, for {@link QueryService#drain}. */
  default boolean hasOpenTransactions() {
    return false;
  }

  /**
   * One router connection, which carries the statements of many clients, and its transactions. Each
   * {@link #execute} and {@link #commit} gets exactly one {@link RouterChannel#respond}, also after
   * a cancellation or {@link #close}. A transaction has one unanswered request at most.
   */
  interface Session {
    /** Starts a statement, which has been admitted and is charged to the server's memory. */
    void execute(QueryRequest.Execute request);

    /**
     * Answers with {@link QueryResponse.Written}, with {@link QueryResponse.RolledBack} if the
     * transaction will never commit, or with {@link QueryResponse.Failed}, as for error 9005.
     */
    void commit(QueryRequest.Commit request);

    /** Discards the transaction, if it exists, and cancels its unfinished statement. */
    void rollBack(long transactionId);

    /** Discards all transactions, since the router has fallen silent. The session stays open. */
    void rollBackAll();

    /** Ends the statement with error 1317, unless it has finished or it is too late for that. */
    void cancel(long correlationId);

    /** Discards all transactions and cancels all statements. It is the last call. */
    void close();

    /** Continues a reply for which {@link RouterChannel#sendChunk} has returned false. */
    default void resumeReply(long correlationId) {}

    /** Called when the connection's send queue has drained. */
    default void onWritable() {}

    /** Returns whether {@code request} may use the memory that is set aside for deleting rows. */
    default boolean freesMemory(QueryRequest.Execute request) {
      return false;
    }

    /**
     * Handles a request that only some executors know, or a datagram of any kind, which may be late
     * or a duplicate. Returns false if it is not valid here, which closes the connection.
     */
    default boolean handleOther(QueryRequest request) {
      return false;
    }
  }
}
