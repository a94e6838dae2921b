package io.schemalog.launcher;

import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.Durations;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Polls all nodes, on whichever machine, until the cluster serves. */
public final class ReadinessProbe {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Each poll connects again to every server that is down. */
  private static final int SHARDS_PER_POLL_INTERVAL = 16;

  private static final Duration ROUTER_START_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_PROBLEMS_SHOWN = 5;

  private final ClusterConfig config;
  private final LocalCluster local;
  private final ControlClient servers;
  private final RolloutClient routers;

  public ReadinessProbe(NettyEventLoop loop) {
    config = loop.getDirectory().config();
    local = new LocalCluster(loop.getDirectory());
    servers = new ControlClient(loop);
    routers = new RolloutClient(loop, config);
  }

  /**
   * Waits until every shard has a primary and no recovering server, and every router serves. A
   * router that neither answers nor runs on this machine is down: it delays the return by {@link
   * #ROUTER_START_TIMEOUT} at most.
   *
   * @param progressListener gets a description of what is still missing
   * @return the routers that are down
   */
  public List<NodeName> waitUntilServing(Duration timeout, Consumer<String> progressListener) {
    Deadline deadline = Deadline.after(timeout);
    Set<Integer> waitingShards =
        new TreeSet<>(IntStream.range(0, config.shardCount()).boxed().toList());
    Deadline routerDeadline = Deadline.after(ROUTER_START_TIMEOUT);
    while (true) {
      List<String> problems = findShardProblems(waitingShards);
      if (problems.isEmpty()) {
        List<NodeName> downRouters = new ArrayList<>();
        problems = findRouterProblems(downRouters);
        if (problems.isEmpty()
            || (problems.size() == downRouters.size()
                && (routerDeadline.hasPassed() || deadline.hasPassed()))) {
          return downRouters;
        }
      } else {
        routerDeadline = Deadline.after(ROUTER_START_TIMEOUT);
      }
      String description =
          problems.stream().limit(MAX_PROBLEMS_SHOWN).collect(Collectors.joining("; "))
              + (problems.size() > MAX_PROBLEMS_SHOWN
                  ? "; and " + (problems.size() - MAX_PROBLEMS_SHOWN) + " more"
                  : "");
      if (deadline.hasPassed()) {
        throw new LaunchException(
            "the cluster does not serve after " + Durations.format(timeout) + ": " + description);
      }
      progressListener.accept(description);
      Futures.sleep(
          POLL_INTERVAL.multipliedBy(1 + waitingShards.size() / SHARDS_PER_POLL_INTERVAL));
    }
  }

  /** Removes the shards that serve from {@code waitingShards}, and describes the others. */
  private List<String> findShardProblems(Set<Integer> waitingShards) {
    Map<NodeName, ControlResponse.Status> statuses =
        servers.getStatuses(
            waitingShards.stream().flatMap(shard -> NodeName.serversOf(shard).stream()).toList());
    Map<NodeName, ControlResponse.Stall> stalls = servers.getStalls(statuses.keySet());
    List<String> problems = new ArrayList<>();
    for (int shard : List.copyOf(waitingShards)) {
      if (NodeName.serversOf(shard).stream()
          .map(stalls::get)
          .anyMatch(stall -> stall != null && stall.hasCommitStall())) {
        problems.add("shard " + shard + " does not commit its writes");
        continue;
      }
      List<ServerRole> roles =
          NodeName.serversOf(shard).stream()
              .map(statuses::get)
              .filter(Objects::nonNull)
              .map(ControlResponse.Status::role)
              .toList();
      boolean isStarting =
          NodeName.serversOf(shard).stream()
              .anyMatch(
                  server -> !statuses.containsKey(server) && local.findProcess(server).isPresent());
      if (roles.contains(ServerRole.PRIMARY)
          && !roles.contains(ServerRole.RECOVERING)
          && !isStarting) {
        waitingShards.remove(shard);
      } else {
        problems.add(
            "shard "
                + shard
                + (roles.contains(ServerRole.PRIMARY)
                    ? " has a server that is starting or recovering"
                    : " has no primary (" + roles.size() + " of 3 servers answer)"));
      }
    }
    return problems;
  }

  /**
   * Describes the routers that do not serve, and adds those that are down to {@code downRouters}.
   */
  private List<String> findRouterProblems(List<NodeName> downRouters) {
    List<NodeName> names = config.routers().stream().map(NodeConfig::name).toList();
    Map<NodeName, RouterResponse.Status> statuses = routers.getRouterStatuses(names);
    List<String> problems = new ArrayList<>();
    for (NodeName router : names) {
      RouterResponse.Status status = statuses.get(router);
      if (status == null && local.findProcess(router).isEmpty()) {
        downRouters.add(router);
      }
      if (status == null || status.problem() != null) {
        problems.add(router + ": " + (status == null ? "no answer" : status.problem()));
      }
    }
    return problems;
  }
}
