package io.schemalog.protocol.admin;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.transport.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Blocking rollout commands, through a router that reaches the shards. Thread-safe. */
public final class RolloutClient {

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration USAGE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration ROUTER_CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(2);

  private final RpcClient<RouterRequest, RouterResponse> rpc;
  private final List<NodeName> listedRouters;
  private volatile NodeName preferredRouter;

  public RolloutClient(EventLoop loop, ClusterConfig config) {
    rpc = new RpcClient<>(loop, RouterRequest.PROTOCOL);
    listedRouters = config.routers().stream().map(NodeConfig::name).toList();
    preferredRouter = listedRouters.getFirst();
  }

  /** Asks all {@code routers} at once; those that do not answer are absent from the result. */
  public Map<NodeName, RouterResponse.Status> getRouterStatuses(Collection<NodeName> routers) {
    Map<NodeName, RouterResponse.Status> statuses = new TreeMap<>();
    rpc.callAll(routers, new RouterRequest.GetStatus(), STATUS_TIMEOUT)
        .forEach((router, response) -> statuses.put(router, (RouterResponse.Status) response));
    return statuses;
  }

  /** Like {@link #getRouterStatuses}, for the recorded uses of {@code subjects}. */
  public Map<NodeName, RouterResponse.Usage> getUsage(
      Collection<NodeName> routers, List<UsageSubject> subjects) {
    Map<NodeName, RouterResponse.Usage> usages = new TreeMap<>();
    rpc.callAll(routers, new RouterRequest.GetUsage(subjects), USAGE_TIMEOUT)
        .forEach((router, response) -> {
          if (response instanceof RouterResponse.Usage usage) {
            usages.put(router, usage);
          }
        });
    return usages;
  }

  /** Sends {@code request} to all {@code routers}, and waits for those that answer in time. */
  public void announceChange(Collection<NodeName> routers, RouterRequest.CatchUp request) {
    var _ = rpc.callAll(routers, request, STATUS_TIMEOUT);
  }

  /** Forwards a KILL QUERY without blocking. A silent router counts as lacking the connection. */
  public CompletableFuture<RouterResponse.Interruption> interruptQuery(
      NodeName router, RouterRequest.InterruptQuery request) {
    RouterResponse.Interruption absent = new RouterResponse.Interruption(false, false);
    return rpc.call(router, request, STATUS_TIMEOUT)
        .thenApply(RouterResponse.Interruption.class::cast)
        .exceptionally(_ -> absent);
  }

  /**
   * Sends a command. A start continues through another router if its first one fails. Any other
   * command is sent once, since a late duplicate could undo the next command.
   *
   * @throws RolloutException if it is refused
   */
  public RouterResponse.Rollouts sendCommand(RouterRequest request) {
    NodeName router = getRouter();
    RouterRequest command =
        request instanceof RouterRequest.UsageChecked checked ? checked.command() : request;
    try {
      return command instanceof RouterRequest.StartRollout
          ? callWithFailover(router, request, COMMAND_TIMEOUT)
          : awaitRollouts(rpc.call(router, addObservedEpoch(router, request), COMMAND_TIMEOUT));
    } catch (UncheckedIOException e) {
      throw new RolloutException(
          e.getMessage() + "; 'rollout list' shows whether the command took effect");
    }
  }

  public List<Rollout> listRollouts() {
    return callWithFailover(getRouter(), new RouterRequest.ListRollouts(), COMMAND_TIMEOUT)
        .rollouts();
  }

  public Rollout getRollout(String id) {
    return callWithFailover(getRouter(), new RouterRequest.GetRollout(id), READ_TIMEOUT)
        .rollouts()
        .getFirst();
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

  /** Returns {@code resume} in the form that any later {@code pause} invalidates. */
  public RouterRequest addObservedEpoch(RouterRequest.ResumeRollout resume) {
    return addObservedEpoch(getRouter(), resume);
  }

  /** A request can wait in its router for any time, and outlast this client. */
  private RouterRequest addObservedEpoch(NodeName router, RouterRequest request) {
    return switch (request) {
      case RouterRequest.ResumeRollout resume when resume.observedEpoch() == 0 ->
          new RouterRequest.ResumeRollout(
              resume.id(),
              resume.duration(),
              resume.maxReplicaLag(),
              resume.copyMode(),
              resume.pausesOnHarm(),
              fetchEpoch(router, resume.id()));
      case RouterRequest.RevertRollout revert ->
          new RouterRequest.RevertRollout(
              revert.id(),
              revert.duration(),
              revert.allowBreaking(),
              revert.copyMode(),
              fetchEpoch(router, revert.id()));
      case RouterRequest.UsageChecked checked ->
          new RouterRequest.UsageChecked(
              checked.requirement(), addObservedEpoch(router, checked.command()));
      default -> request;
    };
  }

  private long fetchEpoch(NodeName router, String id) {
    return awaitRollouts(rpc.call(router, new RouterRequest.GetRollout(id), COMMAND_TIMEOUT))
        .rollouts()
        .getFirst()
        .epoch();
  }

  private NodeName getRouter() {
    // The second search finds a router that has returned during the first.
    return findRouter()
        .or(this::findRouter)
        .orElseThrow(() ->
            new UncheckedIOException(
                "no router answers; see 'schemalog status'", new IOException()));
  }

  /** Prefers a router that serves every shard, then one that can read the rollouts in shard 0. */
  private Optional<NodeName> findRouter() {
    NodeName preferred = preferredRouter;
    RouterResponse.Status status = getRouterStatuses(List.of(preferred)).get(preferred);
    if (status != null && (status.problem() == null || listedRouters.size() == 1)) {
      return Optional.of(preferred);
    }
    Map<NodeName, RouterResponse.Status> statuses = getRouterStatuses(listedRouters);

    if (statuses.isEmpty()) {
      return Optional.empty();
    }
    Collection<NodeName> candidates =
        statuses.entrySet().stream()
            .filter(entry -> entry.getValue().problem() == null)
            .map(Map.Entry::getKey)
            .toList();
    if (candidates.isEmpty()) {
      // A router reports that this rollout does not exist only once shard 0's leader has said so.
      candidates =
          rpc.callAll(statuses.keySet(), new RouterRequest.GetRollout(""), STATUS_TIMEOUT).keySet();
    }
    if (candidates.isEmpty()) {
      candidates = statuses.keySet();
    }
    NodeName router = candidates.contains(preferred) ? preferred : Collections.min(candidates);
    preferredRouter = router;
    return Optional.of(router);
  }

  /** Sends an idempotent request, and again whenever {@link #findRouter} prefers another router. */
  private RouterResponse.Rollouts callWithFailover(
      NodeName firstRouter, RouterRequest request, Duration timeout) {
    Deadline deadline = Deadline.after(timeout);
    NodeName router = firstRouter;
    CompletableFuture<RouterResponse> call = rpc.call(router, request, timeout);
    while ((!Futures.awaitCompletion(call, ROUTER_CHECK_INTERVAL)
            || call.isCompletedExceptionally())
        && !deadline.hasPassed()) {
      boolean hasFailed = call.isCompletedExceptionally();
      NodeName next = findRouter().orElse(router);
      if (!next.equals(router) && call.state() != Future.State.SUCCESS) {
        router = next;
        call = rpc.call(router, request, timeout);
      } else if (hasFailed) {
        break;
      }
    }
    return awaitRollouts(call);
  }

  private static RouterResponse.Rollouts awaitRollouts(Future<RouterResponse> call) {
    RouterResponse response = Futures.await(call);
    if (response instanceof RouterResponse.Failed failed) {
      throw new RolloutException(failed.message(), failed.affected());
    }
    return (RouterResponse.Rollouts) response;
  }
}
