package io.schemalog.workload.load;

import io.schemalog.client.MysqlConnection;
import io.schemalog.client.MysqlEndpoint;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.workload.route.Route;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A fixed number of connections to one database, spread over the routers and reopened when they
 * close, with the queue of operations that wait for one. Owned by one generator thread.
 */
final class ConnectionPool {
  private static final long RECONNECT_DELAY_MILLIS = 200;

  private final IoThread loop;
  private final List<MysqlEndpoint> routers;
  private final int firstRouterIndex;
  private final String database;
  private final RequestTracker tracker;
  private final Set<LoadSession> sessions = new HashSet<>();

  /** One stack for each router, so that few connections prepare statements and stay in cache. */
  private final List<ArrayDeque<LoadSession>> idleSessions;

  private final ArrayDeque<Operation> waitingOperations = new ArrayDeque<>();
  private int nextRouterIndex;
  private boolean dispatching;
  private boolean closed;

  ConnectionPool(IoThread loop, Route route, int firstRouterIndex, RequestTracker tracker) {
    this.loop = loop;
    this.routers = route.endpoints();
    this.firstRouterIndex = firstRouterIndex;
    this.database = route.database();
    this.tracker = tracker;
    this.idleSessions = routers.stream().map(_ -> new ArrayDeque<LoadSession>()).toList();
  }

  /** Returns a future that completes when each connection has opened or failed once. */
  CompletableFuture<?> open(int connectionCount) {
    return CompletableFuture.allOf(
        IntStream.range(0, connectionCount)
            .mapToObj(index -> connect((firstRouterIndex + index) % routers.size()))
            .toArray(CompletableFuture<?>[]::new));
  }

  void submit(Operation operation) {
    waitingOperations.add(operation);
    dispatch();
  }

  void release(LoadSession session) {
    if (session.connection.isOpen()) {
      idleSessions.get(session.routerIndex).push(session);
      dispatch();
    }
  }

  /** Fails waiting operations past their deadline, and closes connections that never answered. */
  void enforceTimeouts(long nowNanos) {
    dispatch();
    for (LoadSession session : List.copyOf(sessions)) {
      Operation operation = session.getOperation();
      if (operation != null
          && nowNanos - operation.intendedNanos > RequestTracker.ANSWER_TIMEOUT.toNanos()) {
        session.connection.close();
      }
    }
  }

  void close() {
    closed = true;
    List.copyOf(sessions).forEach(session -> session.connection.close());
  }

  private void dispatch() {
    // Completing an operation can submit another; the loop below picks it up without recursion.
    if (dispatching) {
      return;
    }
    dispatching = true;
    for (Operation operation; (operation = waitingOperations.peek()) != null; ) {
      RequestOutcome timeout = tracker.findTimeout(operation);
      if (timeout != null) {
        tracker.complete(waitingOperations.remove(), timeout);
        continue;
      }
      LoadSession session = takeIdleSession();
      if (session == null) {
        break;
      }
      session.start(waitingOperations.remove());
    }
    dispatching = false;
  }

  private @Nullable LoadSession takeIdleSession() {
    for (int attempt = 0; attempt < routers.size(); attempt++) {
      nextRouterIndex = (nextRouterIndex + 1) % routers.size();
      LoadSession session = idleSessions.get(nextRouterIndex).poll();
      if (session != null) {
        return session;
      }
    }
    return null;
  }

  private CompletableFuture<?> connect(int routerIndex) {
    return MysqlConnection.open(loop, routers.get(routerIndex), database)
        .handleAsync(
            (connection, failure) -> {
              if (failure == null) {
                addSession(new LoadSession(connection, routerIndex, this, tracker));
              } else {
                scheduleReconnect(routerIndex);
              }
              return routerIndex;
            },
            loop.getNettyLoop());
  }

  private void addSession(LoadSession session) {
    sessions.add(session);
    session.connection.addCloseListener(() -> {
      sessions.remove(session);
      idleSessions.get(session.routerIndex).remove(session);
      scheduleReconnect(session.routerIndex);
    });
    release(session);
  }

  private void scheduleReconnect(int routerIndex) {
    if (!closed) {
      loop.getNettyLoop()
          .schedule(() -> connect(routerIndex), RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }
}
