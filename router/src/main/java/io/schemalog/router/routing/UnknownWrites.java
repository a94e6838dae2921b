package io.schemalog.router.routing;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** When a write last ended with error 9005 on each shard, in any of the router's loops. */
public final class UnknownWrites {
  private final Map<Integer, Long> lastNanosByShard = new ConcurrentHashMap<>();

  void recordWrite(int shard, long nowNanos) {
    lastNanosByShard.put(shard, nowNanos);
  }

  boolean hasWriteSince(int shard, long sinceNanos) {
    Long lastNanos = lastNanosByShard.get(shard);
    return lastNanos != null && lastNanos - sinceNanos >= 0;
  }
}
