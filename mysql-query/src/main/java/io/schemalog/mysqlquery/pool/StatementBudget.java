package io.schemalog.mysqlquery.pool;

import java.util.List;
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

  /** Lowers the limit until the next login, and returns whether that has closed a statement. */
  boolean tryShrink(StatementCache own, int keptCount) {
    int formerCount = count;
    limit = count / 4 * 3;
    makeRoom(own, keptCount);
    return count < formerCount;
  }
}
