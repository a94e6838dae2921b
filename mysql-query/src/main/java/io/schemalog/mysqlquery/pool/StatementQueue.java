package io.schemalog.mysqlquery.pool;

import io.schemalog.mysql.query.ConnectionSettings;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The statements of one pool that a metadata lock would block together. It exists while one of them
 * waits or runs. Owned by the event loop.
 */
final class StatementQueue {
  record Key(
      ShardDatabase database,
      ConnectionSettings settings,
      List<String> tables,
      Pin.Purpose purpose) {}

  /** One statement, from its arrival until it no longer counts as running. */
  record Ticket(StatementQueue queue, long startNanos, ServerPool.Borrower borrower) {}

  final Key key;

  /** The pin that a connection should have. */
  final Pin.@Nullable Key pinKey;

  final Queue<Ticket> waiters = new ArrayDeque<>(2);
  int runningCount;

  /** Whether MySQL has shown one of them waiting for a lock, and none has finished since. */
  boolean isBlocked;

  StatementQueue(Key key) {
    this.key = key;
    this.pinKey = key.tables.isEmpty() ? null : new Pin.Key(key.tables.getFirst(), key.purpose);
  }
}
