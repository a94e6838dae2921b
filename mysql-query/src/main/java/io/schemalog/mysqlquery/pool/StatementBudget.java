package io.schemalog.mysqlquery.pool;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One pool's share of MySQL's prepared statements. It closes the least recently used, on whichever
 * connection they are. Owned by the event loop.
 */
final class StatementBudget {
  /** Statements are closed together, since each connection's cost a packet. */
  private static final int BATCH_DIVISOR = 64;

  private final Supplier<List<StatementCache>> idleCaches;
  private int count;
  private int limit = Integer.MAX_VALUE;
  private long useCount;

  StatementBudget(Supplier<List<StatementCache>> idleCaches) {
    this.idleCaches = idleCaches;
  }

  void setLimit(int newLimit) {
    limit = newLimit;
  }

  void addCount(int difference) {
    count += difference;
  }

  boolean isHalfFree() {
    return count < limit / 2;
  }

  long createUseNumber() {
    return ++useCount;
  }

  /** Makes room for a statement in {@code own}, whose {@code keptCount} newest entries stay. */
  void makeRoom(StatementCache own, int keptCount) {
    if (count < limit) {
      return;
    }
    List<StatementCache> idle = idleCaches.get();
    while (count >= limit - limit / BATCH_DIVISOR) {
      StatementCache oldest = own.size() > keptCount ? own : null;
      for (StatementCache cache : idle) {
        if (cache.getOldestUseNumber()
            < (oldest == null ? Long.MAX_VALUE : oldest.getOldestUseNumber())) {
          oldest = cache;
        }
      }
      if (oldest == null) {
        break;
      }
      oldest.removeOldest();
    }
    idle.forEach(StatementCache::flush);
  }

  /**
   * Lowers the limit until the next login. If that closes a statement, it returns true, and calls
   * {@code onClosed} once MySQL has done so.
   */
  boolean tryShrink(StatementCache own, int keptCount, Runnable onClosed) {
    int formerCount = count;
    limit = count / 4 * 3;
    makeRoom(own, keptCount);
    if (count == formerCount) {
      return false;
    }
    List<StatementCache> caches = new ArrayList<>(idleCaches.get());
    caches.add(own);
    CompletableFuture<?>[] roundTrips =
        caches.stream().map(StatementCache::sendRoundTrip).toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(roundTrips).thenRun(onClosed);
    return true;
  }
}
