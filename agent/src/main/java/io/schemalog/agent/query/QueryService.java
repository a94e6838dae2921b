package io.schemalog.agent.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.codec.ByteReader;
import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.protocol.datagram.DatagramEndpoint;
import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.ServiceRegistry;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves routers' query connections with any {@link StatementExecutor}: admission, flow control,
 * pings, the detection of silent routers, and metrics. Owned by the event loop.
 */
public final class QueryService {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(200);

  private final EventLoop loop;
  private final MemoryBudget memory;
  private final Duration queryTimeout;
  private final LongSupplier termSupplier;
  private final StatementExecutor executor;
  private final QueryCounters counters = new QueryCounters();
  private long connectionCount;
  private boolean isDraining;

  /** {@code termSupplier} gives the term that answers a ping, which may always be 0. */
  public QueryService(
      EventLoop loop,
      MemoryBudget memory,
      Duration queryTimeout,
      LongSupplier termSupplier,
      StatementExecutor executor) {
    this.loop = loop;
    this.memory = memory;
    this.queryTimeout = queryTimeout;
    this.termSupplier = termSupplier;
    this.executor = executor;
  }

  /** Adds the service and its metrics. Called once, not on the loop. */
  public void register(
      ServiceRegistry services, DatagramEndpoint datagrams, MetricRegistry metrics) {
    datagrams.register(services, QueryMessage.PROTOCOL, this::newConnectionHandler);
    metrics.addGauge(
        "server_pending_requests",
        "Query requests without a response yet.",
        counters::getPendingCount);
    metrics.addCounter(
        "server_responses", "Query responses by outcome.", "outcome", counters::getResponseCounts);
  }

  /**
   * Sends new statements to the shard's other executors, and calls {@code onDrained} once those in
   * progress and the open transactions have ended, or after a timeout. Not for a stand-in, whose
   * statements need the leader.
   */
  public void drain(Runnable onDrained) {
    isDraining = true;
    if (connectionCount == 0) {
      onDrained.run();
      return;
    }
    awaitIdle(loop.nanoTime() + DRAIN_TIMEOUT.toNanos(), onDrained);
  }

  /** The first delay lets busy routers learn of the drain, so that no write is in transit. */
  private void awaitIdle(long deadlineNanos, Runnable onDrained) {
    loop.schedule(
        DRAIN_POLL_INTERVAL,
        () -> {
          if ((counters.getPendingCount() == 0 && !executor.hasOpenTransactions())
              || loop.nanoTime() - deadlineNanos >= 0) {
            onDrained.run();
          } else {
            awaitIdle(deadlineNanos, onDrained);
          }
        });
  }

  public QueryCounters getCounters() {
    return counters;
  }

  public ConnectionHandler<QueryMessage> newConnectionHandler() {
    return new Handler();
  }

  private void handleRequest(RouterChannel channel, QueryRequest request) {
    StatementExecutor.Session session = channel.getSession();
    switch (request) {
      case QueryRequest.Execute execute -> {
        if (isDraining
            && (execute.transactionId() == QueryRequest.AUTOCOMMIT
                || execute.beginsTransaction())) {
          channel.recordRequest();
          channel.respond(
              new QueryResponse.Unavailable(execute.correlationId(), "its server is stopping"));
        } else if (channel.tryAdmit(execute)) {
          session.execute(execute);
        }
      }
      case QueryRequest.Commit commit -> {
        channel.recordRequest();
        session.commit(commit);
      }
      case QueryRequest.Rollback(long transactionId) -> session.rollBack(transactionId);
      case QueryRequest.Cancel(long correlationId) -> session.cancel(correlationId);
      case QueryRequest.Credit(long correlationId, int byteCount) ->
          channel.addCredit(correlationId, byteCount);
      case QueryRequest.KeepAlive _ -> {}
      case QueryRequest.GetClock(long correlationId) -> {
        counters.recordRequest();
        channel.respond(new QueryResponse.Clock(correlationId, loop.getDeadlineClockNanos()));
      }
      case QueryRequest.GetTerm(long correlationId) -> {
        channel.recordRequest();
        channel.respond(new QueryResponse.Term(correlationId, termSupplier.getAsLong()));
      }
      // Routers send it on every connection, and only an executor with relayed reads needs it.
      case QueryRequest.Identify _ -> session.handleOther(request);
      default -> handleOther(channel, request);
    }
  }

  private static void handleOther(RouterChannel channel, QueryMessage message) {
    if (!(message instanceof QueryRequest request) || !channel.getSession().handleOther(request)) {
      channel.close();
    }
  }

  private final class Handler implements ConnectionHandler<QueryMessage> {
    /**
     * Taken now, not on opening: only handlers are created in the order of a router's connections.
     */
    private final long number = ++connectionCount;

    private @Nullable RouterChannel channel;
    private @Nullable RouterWatchdog watchdog;

    @Override
    public void onOpen(Connection<QueryMessage> connection) {
      channel = new RouterChannel(connection, number, counters, memory, executor);
      watchdog = new RouterWatchdog(loop, queryTimeout, channel);
    }

    @Override
    public boolean admitLargeMessage(int length, ByteReader prefix) {
      RouterChannel opened = requireNonNull(channel);
      // Requests and responses start alike.
      QueryResponse refusal =
          opened.getMemory().admitArrivingRequest(QueryResponse.readCorrelationId(prefix), length);
      if (refusal != null) {
        counters.recordRequest();
        opened.respond(refusal);
      }
      return refusal == null;
    }

    @Override
    public void onMessage(Connection<QueryMessage> connection, QueryMessage message) {
      RouterChannel opened = requireNonNull(channel);
      opened.getMemory().releaseArrivingRequest();
      if (!(message instanceof QueryRequest request)) {
        opened.close();
      } else if (!opened.isClosed()) {
        handleRequest(opened, request);
        requireNonNull(watchdog).onRequest();
      }
    }

    @Override
    public void onDatagram(Connection<QueryMessage> connection, QueryMessage message) {
      RouterChannel opened = requireNonNull(channel);
      if (!opened.isClosed()) {
        handleOther(opened, message);
      }
    }

    @Override
    public void onWritable(Connection<QueryMessage> connection) {
      if (channel != null) {
        channel.onWritable();
      }
    }

    @Override
    public void onClose(Connection<QueryMessage> connection, @Nullable Throwable cause) {
      if (channel != null) {
        channel.close();
      }
    }
  }
}
