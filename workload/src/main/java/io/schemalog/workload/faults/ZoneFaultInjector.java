package io.schemalog.workload.faults;

import static java.util.Objects.requireNonNull;

import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.history.Fault;
import io.schemalog.workload.history.FaultKind;
import io.schemalog.workload.mysql.MysqlFleet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Injects a fault into one of three zones, repairs it, waits until all nodes serve and records it.
 * Each zone has one server of every shard, one of its MySQL servers, and every third router. Stream
 * readers reach all zones. No other fault may be in progress.
 */
record ZoneFaultInjector(
    ClusterDirectory directory,
    PartitionableNetwork network,
    @Nullable MysqlFleet fleet,
    CheckedRun run,
    Consumer<String> progress) {
  static final int ZONE_COUNT = NodeName.MEMBER_COUNT;

  /** {@link FaultKind#CUT_ZONE_LINK} separates {@code zone} from the next one. */
  void inject(FaultKind kind, int zone, Duration duration, SplittableRandom random) {
    BiPredicate<Integer, Integer> isCut =
        (first, second) ->
            !first.equals(second)
                && (first == zone || second == zone)
                && (kind != FaultKind.CUT_ZONE_LINK
                    || first + second - zone == (zone + 1) % ZONE_COUNT);
    LocalCluster cluster = new LocalCluster(directory);
    List<NodeName> nodes =
        directory.config().nodes().stream()
            .map(NodeConfig::name)
            .filter(node -> getZone(node) == zone)
            .toList();
    boolean deliversHeldBytes = random.nextBoolean();
    long startNanos = System.nanoTime();
    long repairNanos = startNanos + duration.toNanos();
    List<Runnable> parts = new ArrayList<>();
    parts.add(() -> {
      if (kind == FaultKind.KILL_ZONE) {
        Futures.forEachConcurrently(nodes, nodes.size(), cluster::abort);
      } else {
        cutLinks(isCut);
      }
      Futures.sleep(Duration.ofNanos(Math.max(0, repairNanos - System.nanoTime())));
      if (kind == FaultKind.KILL_ZONE) {
        nodes.forEach(cluster::start);
      } else {
        listShards().forEach(shard -> network.heal(shard, deliversHeldBytes));
      }
    });
    for (int shard : fleet == null ? List.<Integer>of() : listShards()) {
      MysqlFaultInjector injector = new MysqlFaultInjector(requireNonNull(fleet), run, progress);
      parts.add(() ->
          injector.injectZoneFault(
              kind,
              shard,
              Math.floorMod(zone - shard, ZONE_COUNT),
              (first, second) -> isCut.test(getZone(shard, first), getZone(shard, second)),
              duration));
    }
    try {
      Futures.forEachConcurrently(parts, parts.size(), Runnable::run);
      nodes.forEach(new FaultInjector(cluster, run)::waitUntilServing);
      if (fleet != null) {
        listShards().forEach(run.getPrimaries()::waitUntilSaved);
      }
    } finally {
      long endNanos = System.nanoTime();
      // A router behind one cut link must go on serving, so that is no fault of its own.
      nodes.stream()
          .filter(node -> node.isServer() || kind != FaultKind.CUT_ZONE_LINK)
          .forEach(node ->
              run.getHistory().addFault(new Fault(kind, node, startNanos, repairNanos, endNanos)));
    }
  }

  private void cutLinks(BiPredicate<Integer, Integer> isCut) {
    Map<String, Integer> zonesByName = new HashMap<>();
    directory
        .config()
        .nodes()
        .forEach(node -> zonesByName.put(node.name().toString(), getZone(node.name())));
    for (int shard = 0; fleet != null && shard < directory.config().shardCount(); shard++) {
      List<Address> servers = fleet.getShard(shard).getAddresses();
      for (int index = 0; index < servers.size(); index++) {
        zonesByName.put(servers.get(index).toString(), getZone(shard, index));
      }
    }
    zonesByName.forEach((sender, senderZone) ->
        zonesByName.forEach((receiver, receiverZone) -> {
          if (isCut.test(senderZone, receiverZone)) {
            network.block(sender, receiver);
          }
        }));
  }

  private List<Integer> listShards() {
    return IntStream.range(0, directory.config().shardCount()).boxed().toList();
  }

  private static int getZone(NodeName node) {
    return node.isServer() ? getZone(node.shard(), node.member()) : node.number() % ZONE_COUNT;
  }

  /** Rotates, so that each zone has primaries. */
  private static int getZone(int shard, int member) {
    return (shard + member) % ZONE_COUNT;
  }
}
