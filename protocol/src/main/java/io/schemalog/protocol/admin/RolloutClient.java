package io.schemalog.protocol.admin;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.transport.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Blocking rollout commands, through any router that answers. Thread-safe. */
public final class RolloutClient {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(2);

  private final RpcClient<RouterRequest, RouterResponse> rpc;
  private final int routerCount;
  private volatile int preferredRouter;

  public RolloutClient(EventLoop loop, ClusterConfig config) {
    rpc = new RpcClient<>(loop, RouterRequest.PROTOCOL);
    routerCount = config.routerCount();
  }

  /** Asks all {@code routers} at once; those that do not answer are absent from the result. */
  public Map<NodeName, RouterResponse.Status> getRouterStatuses(Collection<NodeName> routers) {
    Map<NodeName, RouterResponse.Status> statuses = new TreeMap<>();
    rpc.callAll(routers, new RouterRequest.GetStatus(), STATUS_TIMEOUT)
        .forEach((router, response) -> statuses.put(router, (RouterResponse.Status) response));
    return statuses;
  }

  /**
   * Sends a command once: repeating a start whose response was lost would start it twice.
   *
   * @throws RolloutException if it is refused
   */
  public RouterResponse.Rollouts sendCommand(RouterRequest request) {
    NodeName router = findRouter();
    try {
      return call(router, request, COMMAND_TIMEOUT);
    } catch (UncheckedIOException e) {
      throw new RolloutException(
          e.getMessage() + "; 'rollout list' shows whether the command took effect");
    }
  }

  /** Starts {@code script} with no canary. */
  public Rollout startRollout(String script, Duration duration, boolean allowBreaking) {
    return sendCommand(new RouterRequest.StartRollout(script, duration, 0, allowBreaking, false))
        .rollouts()
        .getFirst();
  }

  public List<Rollout> listRollouts() {
    return call(findRouter(), new RouterRequest.ListRollouts(), COMMAND_TIMEOUT).rollouts();
  }

  public Rollout getRollout(String id) {
    return call(findRouter(), new RouterRequest.GetRollout(id), READ_TIMEOUT).rollouts().getFirst();
  }

  /** Waits until the rollout is done, paused, failed or cancelled; outlasts the loss of a node. */
  public Rollout waitForRollout(String id, Consumer<Rollout> progressListener) {
    Deadline outageDeadline = Deadline.after(OUTAGE_TIMEOUT);
    while (true) {
      try {
        Rollout rollout = getRollout(id);
        outageDeadline = Deadline.after(OUTAGE_TIMEOUT);
        progressListener.accept(rollout);
        if (!rollout.status().needsDriver()) {
          return rollout;
        }
      } catch (UncheckedIOException | RolloutException e) {
        if (outageDeadline.hasPassed()) {
          throw e;
        }
      }
      Futures.sleep(POLL_INTERVAL);
    }
  }

  private NodeName findRouter() {
    int first = preferredRouter;
    for (int offset = 0; offset < routerCount; offset++) {
      NodeName router = NodeName.router((first + offset) % routerCount);
      if (!getRouterStatuses(List.of(router)).isEmpty()) {
        preferredRouter = router.number();
        return router;
      }
    }
    throw new UncheckedIOException("no router answers; see 'schemalog status'", new IOException());
  }

  private RouterResponse.Rollouts call(NodeName router, RouterRequest request, Duration timeout) {
    RouterResponse response = Futures.await(rpc.call(router, request, timeout));
    if (response instanceof RouterResponse.Failed failed) {
      throw new RolloutException(failed.message());
    }
    return (RouterResponse.Rollouts) response;
  }
}
