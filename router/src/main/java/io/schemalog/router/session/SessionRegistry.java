package io.schemalog.router.session;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The sessions of all of a router's loops, for KILL QUERY. Thread-safe. */
public final class SessionRegistry {
  private final Map<Long, QueryTracker> trackersById = new ConcurrentHashMap<>();

  void addSession(long connectionId, QueryTracker tracker) {
    trackersById.put(connectionId, tracker);
  }

  void removeSession(long connectionId) {
    trackersById.remove(connectionId);
  }

  /** Completes with whether the statement may have had an effect, as one of another router may. */
  CompletableFuture<Boolean> interruptQuery(long connectionId) {
    QueryTracker tracker = trackersById.get(connectionId);
    return tracker == null ? CompletableFuture.completedFuture(true) : tracker.interruptQuery();
  }
}
