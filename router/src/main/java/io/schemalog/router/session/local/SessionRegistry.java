package io.schemalog.router.session.local;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.protocol.admin.RouterRequest.InterruptQuery;
import io.schemalog.protocol.admin.RouterResponse.Interruption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** The sessions of all of a router's loops, for KILL QUERY. Thread-safe. */
public final class SessionRegistry {
  private final Map<Long, QueryTracker> trackersById = new ConcurrentHashMap<>();

  private final Function<InterruptQuery, List<CompletableFuture<Interruption>>> forwarder;

  /** {@code forwarder} passes a request to each of the other routers. */
  public SessionRegistry(
      Function<InterruptQuery, List<CompletableFuture<Interruption>>> forwarder) {
    this.forwarder = forwarder;
  }

  public void addSession(long connectionId, QueryTracker tracker) {
    trackersById.put(connectionId, tracker);
  }

  public void removeSession(long connectionId) {
    trackersById.remove(connectionId);
  }

  /** Interrupts the query if its connection is one of this router's, and of the same user. */
  public CompletableFuture<Interruption> interruptLocalQuery(InterruptQuery request) {
    QueryTracker tracker = trackersById.get(request.connectionId());
    return tracker == null || !tracker.getUser().equals(request.user())
        ? CompletableFuture.completedFuture(new Interruption(false, false))
        : tracker
            .interruptQuery()
            .thenApply(mayHaveEffect -> new Interruption(true, !mayHaveEffect));
  }

  /**
   * Answers a KILL QUERY of {@code client}. Connector/J reports a timeout without effect after an
   * OK, and otherwise throws the error.
   */
  public void killQuery(long connectionId, ClientConnection client, Executor loop) {
    var _ =
        interruptQuery(new InterruptQuery(connectionId, client.getUser()))
            .thenAcceptAsync(
                mayHaveEffect -> {
                  if (mayHaveEffect) {
                    client.sendError(
                        new SqlException(
                            SqlError.OUTCOME_UNKNOWN,
                            "The statement of connection %d was not cancelled, and may take effect"
                                .formatted(connectionId)));
                  } else {
                    client.sendOk(0, 0);
                  }
                },
                loop);
  }

  /**
   * Completes with whether the statement may have had an effect, as it may if two routers have the
   * id.
   */
  private CompletableFuture<Boolean> interruptQuery(InterruptQuery request) {
    List<CompletableFuture<Interruption>> calls =
        trackersById.containsKey(request.connectionId())
            ? List.of(interruptLocalQuery(request))
            : forwarder.apply(request);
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
