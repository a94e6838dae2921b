package io.schemalog.launcher;

import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.cluster.Durations;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Restarts processes of this machine, never two of one shard or two routers at a time. */
public final class RollingRestart {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Time for routers and readers to reconnect to a server, before its peer stops. */
  private static final Duration RECONNECT_DELAY = Duration.ofSeconds(1);

  /** A router must compile its code on its own share of the load, before it gets another's. */
  private static final Duration ROUTER_WARM_UP_DURATION = Duration.ofSeconds(10);

  /** A starting JVM is busy on about two cores, and the others must keep serving. */
  private static final int CORES_PER_STARTING_PROCESS = 4;

  private final LocalCluster local;
  private final ControlClient servers;
  private final RolloutClient routers;
  private final Duration timeout;
  private final Consumer<String> progressListener;

  /** {@code timeout} limits each wait for a shard or router to serve. */
  public RollingRestart(NettyEventLoop loop, Duration timeout, Consumer<String> progressListener) {
    this.local = new LocalCluster(loop.getDirectory());
    this.servers = new ControlClient(loop);
    this.routers = new RolloutClient(loop, loop.getDirectory().config());
    this.timeout = timeout;
    this.progressListener = progressListener;
  }

  /**
   * Restarts {@code nodes}, which run and include every running server of their processes.
   *
   * @throws LaunchException if a shard or router does not serve in time; no further node is stopped
   */
  public void restartNodes(List<NodeName> nodes) {
    List<List<NodeName>> remaining =
        groupByProcess(nodes.stream().filter(NodeName::isServer).toList());
    while (!remaining.isEmpty()) {
      List<List<NodeName>> batch = takeBatch(remaining);
      List<NodeName> batchServers = batch.stream().flatMap(List::stream).toList();
      waitUntilSolved(() -> findShardProblem(batchServers));
      restartProcesses(batch);
      waitUntilSolved(() -> findShardProblem(batchServers));
      Futures.sleep(RECONNECT_DELAY);
    }
    List<NodeName> routerNames = nodes.stream().filter(node -> !node.isServer()).toList();
    for (NodeName router : routerNames) {
      restartProcesses(List.of(List.of(router)));
      waitUntilSolved(() -> findRouterProblem(router));
      if (!router.equals(routerNames.getLast())) {
        progressListener.accept("Waiting: " + router + " is warming up");
        Futures.sleep(ROUTER_WARM_UP_DURATION);
      }
    }
  }

  private List<List<NodeName>> groupByProcess(List<NodeName> nodes) {
    return new ArrayList<>(
        nodes.stream()
            .collect(
                Collectors.groupingBy(local::findProcess, LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  /** Removes and returns processes that have no shard in common. */
  private static List<List<NodeName>> takeBatch(List<List<NodeName>> processes) {
    int maxSize =
        Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_STARTING_PROCESS);
    List<List<NodeName>> batch = new ArrayList<>();
    Set<Integer> shards = new HashSet<>();
    for (List<NodeName> process : processes) {
      if (batch.size() < maxSize
          && process.stream().noneMatch(server -> shards.contains(server.shard()))) {
        batch.add(process);
        process.forEach(server -> shards.add(server.shard()));
      }
    }
    processes.removeAll(batch);
    return batch;
  }

  private void restartProcesses(List<List<NodeName>> processes) {
    List<NodeName> nodes = processes.stream().flatMap(List::stream).toList();
    progressListener.accept(
        "Restarting "
            + nodes.getFirst()
            + (nodes.size() > 1 ? " and " + (nodes.size() - 1) + " more" : ""));
    try (var _ = ClusterLock.lockDirectory(local.getDirectory().path())) {
      // Another command may have stopped them since the last step.
      local.requireRunning(nodes);
      Futures.forEachConcurrently(
          processes, processes.size(), process -> local.stopProcess(process.getFirst()));
      local.startNodes(nodes, _ -> {});
    }
  }

  /** A restarted server recovers only with both its peers, so all three must serve. */
  private Optional<String> findShardProblem(List<NodeName> restarted) {
    local.requireRunning(restarted);
    for (NodeName server : restarted) {
      List<NodeName> members = NodeName.serversOf(server.shard());
      Optional<String> problem =
          findShardProblem(server.shard(), servers.getStatuses(members))
              .or(() -> findStall(servers.getStalls(members)));
      if (problem.isPresent()) {
        return problem;
      }
    }
    return Optional.empty();
  }

  static Optional<String> findShardProblem(
      int shard, Map<NodeName, ControlResponse.Status> statuses) {
    Optional<ControlResponse.Status> primary =
        statuses.values().stream()
            .filter(status -> status.role() == ServerRole.PRIMARY)
            .max(Comparator.comparingLong(ControlResponse.Status::term));
    for (NodeName member : NodeName.serversOf(shard)) {
      ControlResponse.Status status = statuses.get(member);
      if (status == null || status.role() == ServerRole.RECOVERING) {
        return Optional.of(member + (status == null ? " does not answer" : " is recovering"));
      }
      if (primary.isPresent()
          && (status.term() != primary.get().term()
              || status.leaderMember() != primary.get().leaderMember())) {
        return Optional.of(member + " does not reach its primary");
      }
    }
    return primary.isEmpty() ? Optional.of("shard " + shard + " has no primary") : Optional.empty();
  }

  private static Optional<String> findStall(Map<NodeName, ControlResponse.Stall> stalls) {
    return stalls.entrySet().stream()
        .filter(entry -> entry.getValue().hasSyncStall())
        .map(entry -> "the disk of " + entry.getKey() + " does not finish a sync")
        .findFirst();
  }

  private Optional<String> findRouterProblem(NodeName router) {
    local.requireRunning(List.of(router));
    RouterResponse.Status status = routers.getRouterStatuses(List.of(router)).get(router);
    return status == null
        ? Optional.of(router + " does not answer")
        : Optional.ofNullable(status.problem()).map(problem -> router + ": " + problem);
  }

  private void waitUntilSolved(Supplier<Optional<String>> findProblem) {
    Deadline deadline = Deadline.after(timeout);
    for (var problem = findProblem.get(); problem.isPresent(); problem = findProblem.get()) {
      if (deadline.hasPassed()) {
        throw new LaunchException(
            "the restart ends early, since %s after %s"
                .formatted(problem.get(), Durations.format(timeout)));
      }
      progressListener.accept("Waiting: " + problem.get());
      Futures.sleep(POLL_INTERVAL);
    }
  }
}
