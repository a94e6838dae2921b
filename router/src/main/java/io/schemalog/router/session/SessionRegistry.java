package io.schemalog.router.session;

import io.schemalog.protocol.admin.RouterResponse.Interruption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;

/** The sessions of all of a router's loops, for KILL QUERY. Thread-safe. */
public final class SessionRegistry {
  private final Map<Long, QueryTracker> trackersById = new ConcurrentHashMap<>();

  private final LongFunction<List<CompletableFuture<Interruption>>> forwarder;

  /** {@code forwarder} passes a connection id to each of the other routers. */
  public SessionRegistry(LongFunction<List<CompletableFuture<Interruption>>> forwarder) {
    this.forwarder = forwarder;
  }

  void addSession(long connectionId, QueryTracker tracker) {
    trackersById.put(connectionId, tracker);
  }

  void removeSession(long connectionId) {
    trackersById.remove(connectionId);
  }

  /** Interrupts the query of {@code connectionId} if that is a connection of this router. */
  public CompletableFuture<Interruption> interruptLocalQuery(long connectionId) {
    QueryTracker tracker = trackersById.get(connectionId);
    return tracker == null
        ? CompletableFuture.completedFuture(new Interruption(false, false))
        : tracker
            .interruptQuery()
            .thenApply(mayHaveEffect -> new Interruption(true, !mayHaveEffect));
  }

  /**
   * Completes with whether the statement may have had an effect, as it may if two routers have the
   * id.
   */
  CompletableFuture<Boolean> interruptQuery(long connectionId) {
    List<CompletableFuture<Interruption>> calls =
        trackersById.containsKey(connectionId)
            ? List.of(interruptLocalQuery(connectionId))
            : forwarder.apply(connectionId);
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> {
          List<Interruption> owners =
              calls.stream()
                  .map(CompletableFuture::join)
                  .filter(Interruption::hasConnection)
                  .toList();
          return owners.size() != 1 || !owners.getFirst().isCancelled();
        });
  }
}
