package io.schemalog.mysqlquery.pool;

import io.schemalog.mysqlquery.pool.StatementQueue.Ticket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many of a pool's statements on rare tables make a pin at once. The others wait for
 * their turn, or for a connection that has their pin. Otherwise a backlog spreads over new
 * connections, where each statement costs several times as much, and so sustains itself. See
 * journal/mysql-on-separate-machines.md. Owned by the event loop.
 */
final class PinThrottle {
  private static final int MAX_PINNING_COUNT = 8;

  /** A statement that waits for a lock, or is long, counts only for this time. */
  private static final Duration MAX_PINNING_TIME = Duration.ofMillis(50);

  private static final int MAX_SCANNED_COUNT = 256;

  private record Pinning(PooledConnection connection, Ticket ticket, long startNanos) {}

  /** The queues that wait here, oldest first. */
  final SequencedSet<StatementQueue> deferredQueues = new LinkedHashSet<>();

  private final List<Pinning> pinnings = new ArrayList<>();

  /** A table with several statements at once is worth another pin, and is not limited. */
  static boolean isRare(StatementQueue queue) {
    return queue.pinKey != null
        && !queue.isBlocked
        && queue.runningCount == 0
        && queue.waiters.size() <= 1;
  }

  int countFreeTurns(long nowNanos) {
    pinnings.removeIf(
        pinning ->
            !pinning.ticket.equals(pinning.connection.ticket)
                || nowNanos - pinning.startNanos > MAX_PINNING_TIME.toNanos());
    return Math.max(0, MAX_PINNING_COUNT - pinnings.size());
  }

  void addPinning(PooledConnection connection, Ticket ticket, long nowNanos) {
    pinnings.add(new Pinning(connection, ticket, nowNanos));
  }

  /** Returns the oldest deferred queue that needs no new pin on {@code connection}. */
  @Nullable StatementQueue findPinnedQueue(PooledConnection connection) {
    return deferredQueues.stream()
        .limit(MAX_SCANNED_COUNT)
        .filter(queue -> queue.isPinnedOn(connection))
        .findFirst()
        .orElse(null);
  }
}
