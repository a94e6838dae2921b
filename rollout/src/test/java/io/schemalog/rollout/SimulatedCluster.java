package io.schemalog.rollout;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.ShardUnreachableException;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.statistics.ShardTraffic;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.rollout.driver.RolloutController;
import io.schemalog.rollout.store.RolloutStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rollout code of several routers, with simulated shards, network and time. */
public final class SimulatedCluster {
  static final int SHARD_COUNT = 3;
  private static final long ROUTER_HEAP_BYTES = 64 << 20;

  /** One router process. */
  record Router(
      SeededScheduler.SimulatedProcess process, RolloutStore store, RolloutCommands commands) {
    String startRollout(String script, Duration duration, int pauseAfter) {
      return commands
          .start(new RouterRequest.StartRollout(script, duration, pauseAfter, true, false, false))
          .rollouts()
          .getFirst()
          .id();
    }
  }

  final Random random;
  public final List<SimulatedShard> shards;

  /** The process of the test's own threads. */
  public final SeededScheduler.SimulatedProcess client;

  /** The share of the calls that are repeated, or that time out and may arrive later. */
  double faultProbability;

  /** Sees each request before it is sent, and may throw instead. */
  Consumer<ControlRequest> requestHook = _ -> {};

  /** Gives the traffic of each interval that a driver asks for. */
  Supplier<ShardTraffic> trafficSource = ShardTraffic::new;

  private final SeededScheduler scheduler;
  private final RolloutStore reliableStore;
  private int routerCount;

  public SimulatedCluster(long seed, SimulatedShard.Defect defect) {
    random = new Random(new Random(seed).nextLong());
    scheduler = new SeededScheduler(random);
    client = scheduler.new SimulatedProcess();
    shards =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(shard -> new SimulatedShard(shard, defect))
            .toList();
    reliableStore =
        new RolloutStore(
            new RolloutContext(
                (shard, request) -> shards.get(shard).handleRequest(request),
                _ -> Map.of(),
                this::findDefinition,
                client,
                SHARD_COUNT,
                null,
                Placement.NONE));
    for (SimulatedShard shard : shards) {
      shard.execute("CREATE TABLE blue (id INT PRIMARY KEY, b INT)");
      shard.execute("CREATE TABLE green (id INT PRIMARY KEY, g INT)");
    }
  }

  public void run(Runnable scenario) {
    scheduler.run(client, scenario);
  }

  /** Starts a router. A command runs on its caller's thread, and its drivers in the process. */
  Router startRouter() {
    return startRouter(_ -> true);
  }

  /** Starts a router whose calls to a shard time out unless {@code isReachable}. */
  Router startRouter(IntPredicate isReachable) {
    SeededScheduler.SimulatedProcess process = scheduler.new SimulatedProcess();
    RolloutContext context =
        new RolloutContext(
            (shard, request) -> {
              if (!isReachable.test(shard)) {
                process.sleep(Duration.ofSeconds(30));
                throw new ShardUnreachableException(shard, "timeout");
              }
              return callPrimary(shard, request);
            },
            shard -> isReachable.test(shard) ? describePrimary(shard) : Map.of(),
            this::findDefinition,
            process,
            SHARD_COUNT,
            null,
            Placement.NONE);
    RolloutStore store = new RolloutStore(context);
    RolloutController controller =
        new RolloutController(
            context,
            store,
            NodeName.router(routerCount++),
            ROUTER_HEAP_BYTES,
            Duration.ofSeconds(10),
            (request, _) ->
                IntStream.range(1, request.agesMillis().size())
                    .mapToObj(_ -> trafficSource.get())
                    .toList());
    controller.startWatchingLeases();
    return new Router(process, store, new RolloutCommands(context, store, controller));
  }

  List<Rollout> listRollouts() {
    return reliableStore.list();
  }

  Rollout getRollout(String id) {
    return reliableStore.get(id).rollout();
  }

  RolloutStatus waitUntilStopped(String id) {
    while (getRollout(id).status().needsDriver()) {
      client.sleep(Duration.ofMillis(200));
    }
    return getRollout(id).status();
  }

  void sleepUpTo(int maxMillis) {
    client.sleep(Duration.ofMillis(random.nextInt(maxMillis)));
  }

  private ControlResponse callPrimary(int shard, ControlRequest request) {
    requestHook.accept(request);
    if (request instanceof ControlRequest.GetStatus) {
      return describePrimary(shard).values().iterator().next();
    }
    SimulatedShard server = shards.get(shard);
    sleepUpTo(20);
    if (random.nextDouble() < faultProbability) {
      if (random.nextBoolean()) {
        client.startThread(
            "late-request",
            () -> {
              sleepUpTo(10_000);
              server.handleRequest(request);
            });
        sleepUpTo(3_000);
        throw new UncheckedIOException("timeout", new IOException());
      }
      server.handleRequest(request);
      sleepUpTo(3_000);
    }
    ControlResponse response = server.handleRequest(request);
    sleepUpTo(20);
    return ControlResponse.CODEC.fromBytes(ControlResponse.CODEC.toBytes(response));
  }

  private Map<NodeName, ControlResponse.Status> describePrimary(int shard) {
    LogPosition start = new LogPosition(shard, 1, 0);
    return Map.of(
        NodeName.server(shard, 0),
        new ControlResponse.Status(
            ServerRole.PRIMARY,
            1,
            0,
            0,
            start,
            start,
            new Fingerprint(0, 0),
            start,
            0,
            0,
            0,
            0,
            List.of()));
  }

  /** A router lacks the definitions that only later shards have had. */
  private @Nullable TableDefinition findDefinition(Fingerprint fingerprint) {
    return shards.getFirst().findDefinition(fingerprint);
  }
}
