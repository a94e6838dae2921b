package io.schemalog.mysqlquery.pool;

import io.schemalog.protocol.cluster.Address;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts the connections that sessions have reserved through the event loops of one node. Each
 * loop's pool gives up an equal part of them, so that it does not matter which loop a session has.
 * Thread-safe.
 */
public final class ReservationBudget {
  final int loopCount;
  private final Map<Address, AtomicInteger> counts = new ConcurrentHashMap<>();

  public ReservationBudget(int loopCount) {
    this.loopCount = loopCount;
  }

  AtomicInteger getCount(Address server) {
    return counts.computeIfAbsent(server, _ -> new AtomicInteger());
  }
}
