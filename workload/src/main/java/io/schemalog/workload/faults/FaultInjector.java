package io.schemalog.workload.faults;

import io.schemalog.catalog.SqlException;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.Durations;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.history.Fault;
import io.schemalog.workload.history.FaultKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Injects one fault at a time into a shard or router, repairs it, waits until the nodes serve again
 * and records it. Different shards and routers may be used from different threads.
 */
public final class FaultInjector {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration REPLICA_DELAY = Duration.ofSeconds(90);

  private static final Duration SHORT_DELAY = Duration.ofSeconds(2);
  private static final int MAX_REBUILD_MILLIS = 800;

  private final LocalCluster cluster;
  private final CheckedRun run;

  public FaultInjector(LocalCluster cluster, CheckedRun run) {
    this.cluster = cluster;
    this.run = run;
  }

  /**
   * Applies the fault for {@code duration} and returns once it is repaired.
   *
   * @param number the shard, or the router for a router's fault
   * @throws IllegalStateException if the nodes do not serve again in time
   */
  public void inject(FaultKind kind, int number, Duration duration, SplittableRandom random) {
    List<NodeName> nodes = chooseNodes(kind, number, random);
    List<NodeName> affected =
        kind.signalsServerProcess()
            ? nodes.stream().flatMap(node -> cluster.findNodesOfProcess(node).stream()).toList()
            : nodes;
    Map<Integer, NodeName> firstNodeByShard = new LinkedHashMap<>();
    Stream.concat(nodes.stream(), affected.stream())
        .forEach(node -> firstNodeByShard.putIfAbsent(node.number(), node));
    runFault(
        kind,
        List.copyOf(firstNodeByShard.values()),
        duration,
        () -> nodes.forEach(node -> applyFault(kind, node, duration, random)),
        () ->
            (kind == FaultKind.KILL_PROCESS ? affected : nodes)
                .forEach(node -> repairFault(kind, node)));
  }

  /** Does the same for a partition of {@code shard}. */
  void injectPartition(
      PartitionableNetwork network,
      FaultKind kind,
      int shard,
      Duration duration,
      SplittableRandom random) {
    List<NodeName> servers = listServers(shard);
    int routerCount = cluster.getDirectory().config().routerCount();
    runFault(
        kind,
        List.of(servers.getFirst()),
        duration,
        () -> PartitionInjector.partition(network, kind, servers, routerCount, random),
        () -> network.heal(shard, random.nextBoolean()));
  }

  /** {@code nodes} has one node of each affected shard, and first the fault's target. */
  private void runFault(
      FaultKind kind, List<NodeName> nodes, Duration duration, Runnable fault, Runnable repair) {
    long startNanos = System.nanoTime();
    fault.run();
    Futures.sleep(duration);
    long repairNanos = System.nanoTime();
    try {
      repair.run();
      nodes.forEach(this::waitUntilServing);
    } finally {
      long endNanos = System.nanoTime();
      for (NodeName node : nodes) {
        // The other servers of a paused process need not be primaries.
        FaultKind effect =
            kind == FaultKind.PAUSE_PRIMARY && !node.equals(nodes.getFirst())
                ? FaultKind.PAUSE_REPLICA
                : kind;
        run.getHistory().addFault(new Fault(effect, node, startNanos, repairNanos, endNanos));
      }
    }
  }

  /** Waits until a router serves, or until a server's shard has a primary and two replicas. */
  public void waitUntilServing(NodeName node) {
    Deadline deadline = Deadline.after(RECOVERY_TIMEOUT);
    while (!isServing(node)) {
      if (deadline.hasPassed()) {
        Object status =
            node.isServer()
                ? getStatuses(node.shard())
                : run.getRollouts().getRouterStatuses(List.of(node));
        throw new IllegalStateException(
            node + " did not serve within " + Durations.format(RECOVERY_TIMEOUT) + ": " + status);
      }
      Futures.sleep(POLL_INTERVAL);
    }
  }

  /** Returns the shard's servers, the primary first. */
  public List<NodeName> listServers(int shard) {
    waitUntilServing(NodeName.server(shard, 0));
    Map<NodeName, ControlResponse.Status> statuses = getStatuses(shard);
    return NodeName.serversOf(shard).stream()
        .sorted(
            Comparator.comparing(server ->
                !statuses.containsKey(server) || statuses.get(server).role() != ServerRole.PRIMARY))
        .toList();
  }

  public void setApplyDelay(NodeName server, Duration delay) {
    run.getControl().call(server, new ControlRequest.SetApplyDelay(delay.toMillis()));
  }

  private List<NodeName> chooseNodes(FaultKind kind, int number, SplittableRandom random) {
    int replica = 1 + random.nextInt(2);
    int any = random.nextInt(NodeName.MEMBER_COUNT);
    return switch (kind) {
      case KILL_ROUTER, PAUSE_ROUTER -> List.of(NodeName.router(number));
      case KILL_PRIMARY, PAUSE_PRIMARY, STOP_PRIMARY, EMPTY_DISK_WITHOUT_PRIMARY ->
          pickServers(number, 0);
      case KILL_REPLICA, PAUSE_REPLICA, PROMOTE_REPLICA -> pickServers(number, replica);
      case OLD_DISK, EMPTY_DISK, KILL_DURING_REBUILD, DAMAGED_FILE, KILL_PROCESS ->
          pickServers(number, any);
      case KILL_TWO_SERVERS, PAUSE_TWO_SERVERS ->
          pickServers(number, any, (any + 1) % NodeName.MEMBER_COUNT);
      case KILL_ALL_SERVERS -> pickServers(number, 0, 1, 2);
      case DELAY_REPLICAS ->
          random.nextBoolean() ? pickServers(number, replica) : pickServers(number, 1, 2);
      default ->
          throw new IllegalArgumentException(kind + " needs a partitionable network or MySQL");
    };
  }

  private List<NodeName> pickServers(int shard, int... indexes) {
    return Arrays.stream(indexes).mapToObj(listServers(shard)::get).toList();
  }

  private void applyFault(
      FaultKind kind, NodeName node, Duration duration, SplittableRandom random) {
    Path data = cluster.getDirectory().getDataDirectory(node);
    switch (kind) {
      case KILL_PRIMARY, KILL_REPLICA, KILL_TWO_SERVERS, KILL_ALL_SERVERS, KILL_ROUTER ->
          cluster.abort(node);
      case PAUSE_PRIMARY, PAUSE_REPLICA, PAUSE_TWO_SERVERS, PAUSE_ROUTER -> cluster.pause(node);
      case STOP_PRIMARY -> cluster.stop(node);
      case KILL_PROCESS -> cluster.kill(node);
      case DELAY_REPLICAS -> setApplyDelay(node, REPLICA_DELAY);
      case EMPTY_DISK -> {
        cluster.abort(node);
        FileTrees.delete(data);
      }
      case PROMOTE_REPLICA -> promote(node);
      case EMPTY_DISK_WITHOUT_PRIMARY -> leaveLatestWritesOnKilledPrimary(node, random);
      case DAMAGED_FILE -> {
        cluster.abort(node);
        DiskDamage.damageOneFile(data, random);
      }
      case KILL_DURING_REBUILD -> {
        applyFault(FaultKind.EMPTY_DISK, node, duration, random);
        cluster.startNodes(List.of(node), _ -> {});
        Futures.sleep(Duration.ofMillis(random.nextInt(MAX_REBUILD_MILLIS)));
        NodeName target = NodeName.server(node.shard(), random.nextInt(NodeName.MEMBER_COUNT));
        cluster.abort(target);
        cluster.start(target);
      }
      case OLD_DISK -> {
        Path copy = cluster.getDirectory().path().resolve(node + "-old-disk");
        if (!Files.exists(copy)) {
          cluster.abort(node);
          FileTrees.copy(data, copy);
          cluster.start(node);
          waitUntilServing(node);
          Futures.sleep(duration);
        }
        cluster.abort(node);
        FileTrees.delete(data);
        FileTrees.copy(copy, data);
      }
      default -> throw new IllegalArgumentException(kind + " does not strike a node");
    }
  }

  private void leaveLatestWritesOnKilledPrimary(NodeName primary, SplittableRandom random) {
    List<NodeName> replicas =
        NodeName.serversOf(primary.shard()).stream()
            .filter(server -> !server.equals(primary))
            .toList();
    int laggingIndex = random.nextInt(2);
    NodeName lagging = replicas.get(laggingIndex);
    NodeName emptied = replicas.get(1 - laggingIndex);
    FaultKind lagKind = random.nextBoolean() ? FaultKind.PAUSE_REPLICA : FaultKind.KILL_REPLICA;
    applyFault(lagKind, lagging, Duration.ZERO, random);
    Futures.sleep(SHORT_DELAY);
    cluster.abort(primary);
    applyFault(FaultKind.EMPTY_DISK, emptied, Duration.ZERO, random);
    if (lagKind == FaultKind.PAUSE_REPLICA) {
      cluster.resume(lagging);
    }
    cluster.startNodes(replicas, _ -> {});
    Futures.sleep(SHORT_DELAY);
  }

  private void promote(NodeName replica) {
    try {
      run.getControl()
          .callLeader(replica.shard(), new ControlRequest.TransferLeadership(replica.member()));
    } catch (SqlException refusal) {
      // A transfer may time out, and then the primary stays.
      if (!refusal.error().isRetryable()) {
        throw refusal;
      }
    }
  }

  private void repairFault(FaultKind kind, NodeName node) {
    switch (kind) {
      case PAUSE_PRIMARY, PAUSE_REPLICA, PAUSE_TWO_SERVERS, PAUSE_ROUTER -> cluster.resume(node);
      case PROMOTE_REPLICA, KILL_DURING_REBUILD -> {}
      case DELAY_REPLICAS -> setApplyDelay(node, Duration.ZERO);
      case KILL_PRIMARY,
          STOP_PRIMARY,
          KILL_REPLICA,
          KILL_TWO_SERVERS,
          KILL_ALL_SERVERS,
          KILL_ROUTER,
          KILL_PROCESS,
          OLD_DISK,
          EMPTY_DISK,
          EMPTY_DISK_WITHOUT_PRIMARY,
          DAMAGED_FILE ->
          cluster.start(node);
      default -> throw new IllegalArgumentException(kind + " does not strike a node");
    }
  }

  private boolean isServing(NodeName node) {
    if (!node.isServer()) {
      return run.getRollouts().getRouterStatuses(List.of(node)).containsKey(node);
    }
    List<ServerRole> roles =
        getStatuses(node.shard()).values().stream()
            .map(ControlResponse.Status::role)
            .sorted()
            .toList();
    return roles.equals(List.of(ServerRole.REPLICA, ServerRole.REPLICA, ServerRole.PRIMARY));
  }

  private Map<NodeName, ControlResponse.Status> getStatuses(int shard) {
    return run.getControl().getStatuses(NodeName.serversOf(shard));
  }
}
