package io.schemalog.mysqlquery;

import io.schemalog.agent.query.RouterChannel;
import io.schemalog.mysqlquery.pool.PooledConnection;
import io.schemalog.protocol.query.MysqlConnections;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Until when, and on which MySQL connections, one router connection lets an executor commit. Either
 * limit tells the router when a write whose answer is lost can no longer take effect. See
 * journal/late-writes.md. Owned by the event loop.
 */
final class CommitPermit {
  private record Waiter(long announcementNumber, Consumer<Boolean> listener) {}

  private final EventLoop loop;
  private final RouterChannel router;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private MysqlConnections announced = new MysqlConnections("", List.of());
  private long announcementCount;
  private long acknowledgementCount;
  private long leaseEndNanos = Long.MIN_VALUE;

  CommitPermit(EventLoop loop, RouterChannel router) {
    this.loop = loop;
    this.router = router;
  }

  boolean hasLease() {
    return loop.getDeadlineClockNanos() < leaseEndNanos;
  }

  void setLeaseEnd(long endNanos) {
    leaseEndNanos = endNanos;
  }

  /**
   * Tells {@code listener}, mostly at once, whether the router knows {@code connection}. All
   * connections of its pool are announced together.
   */
  void announceConnection(PooledConnection connection, Consumer<Boolean> listener) {
    if (!announced.serverUuid().equals(connection.getServerUuid())
        || !announced.ids().contains(connection.getChannel().getConnectionId())) {
      announced = connection.listPoolConnections();
      announcementCount++;
      router.announce(new QueryResponse.CommitConnections(0, announced));
    }
    if (acknowledgementCount == announcementCount || router.isClosed()) {
      listener.accept(!router.isClosed());
      return;
    }
    Waiter waiter = new Waiter(announcementCount, listener);
    waiters.add(waiter);
    loop.schedule(
        QueryRequest.CommitLease.DURATION,
        () -> {
          if (waiters.remove(waiter)) {
            listener.accept(false);
          }
        });
  }

  void onAcknowledgement() {
    acknowledgementCount++;
    while (!waiters.isEmpty() && waiters.element().announcementNumber <= acknowledgementCount) {
      waiters.remove().listener.accept(true);
    }
  }

  /** Ends the waits of a router connection that has closed. */
  void close() {
    while (!waiters.isEmpty()) {
      waiters.remove().listener.accept(false);
    }
  }
}
