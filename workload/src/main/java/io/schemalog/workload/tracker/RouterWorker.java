package io.schemalog.workload.tracker;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.tracker.ClusterView;
import io.schemalog.tracker.SchemaSubscriber;
import io.schemalog.tracker.ServerStatus;
import io.schemalog.tracker.ShardView;
import io.schemalog.tracker.SubscriptionMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs several subscribers, each with its own thread, connections and object store. */
final class RouterWorker implements Worker {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(10);
  private static final long PROBE_INTERVAL_MICROS = 10_000;
  private static final long NOT_VISIBLE = -1;

  private final ClusterDirectory cluster;
  private final NotificationDesign design;
  private final int shardCount;
  private final AtomicLongArray counters = new AtomicLongArray(Counter.values().length);
  private final List<Router> routers = new ArrayList<>();

  private long reportedCpuMicros;

  RouterWorker(ClusterDirectory cluster, NotificationDesign design) {
    this.cluster = cluster;
    this.design = design;
    this.shardCount = cluster.config().shardCount();
  }

  @Override
  public long[] perform(Step step, long[] arguments) {
    return switch (step) {
      case START -> start(arguments);
      case ROLL_OUT -> observe(RolloutSchedule.fromNumbers(arguments));
      case READ_COUNTERS -> {
        long cpuMicros = ProcessGauges.getCpuMicros();
        counters.set(Counter.CPU_MICROS.ordinal(), cpuMicros - reportedCpuMicros);
        reportedCpuMicros = cpuMicros;
        yield IntStream.range(0, counters.length())
            .mapToLong(index -> counters.getAndSet(index, 0))
            .toArray();
      }
      case MEASURE_HEAP -> new long[] {ProcessGauges.measureLiveHeapBytes()};
    };
  }

  private long[] start(long[] routerNumbers) {
    Arrays.stream(routerNumbers)
        .forEach(number -> routers.add(new Router(NodeName.router((int) number))));
    waitUntil(router -> router.subscriber.view().getLoadedShardCount() == shardCount, () -> {});
    long servingMicros = ProcessGauges.getEpochMicros();
    waitUntil(Router::isConnected, () -> {});
    return new long[] {servingMicros};
  }

  /** Returns each shard's highest delay, followed by the latencies of this worker's probes. */
  private long[] observe(RolloutSchedule rollout) {
    routers.forEach(router -> router.expect(rollout));
    RoundTripProbe probe = new RoundTripProbe(routers.getFirst().subscriber, rollout.startMicros());
    waitUntil(
        router -> router.remainingShardCount.get() == 0 && router.isConnected(),
        rollout.disconnects() ? () -> {} : probe::sendDueRequests);
    LongStream delays =
        rollout
            .streamShards()
            .mapToLong(shard ->
                routers.stream()
                    .mapToLong(router -> router.delayMicros.get(shard))
                    .max()
                    .orElseThrow());
    return LongStream.concat(delays, probe.latencies.stream().mapToLong(CompletableFuture::join))
        .toArray();
  }

  private void waitUntil(Predicate<Router> condition, Runnable action) {
    long startNanos = System.nanoTime();
    while (!routers.stream().allMatch(condition)) {
      if (System.nanoTime() - startNanos > STEP_TIMEOUT.toNanos()) {
        throw new IllegalStateException("the views are not as expected after " + STEP_TIMEOUT);
      }
      action.run();
      LockSupport.parkNanos(2_000_000);
    }
  }

  /** Stands in for queries: open-loop requests that cross a router's and a primary's event loop. */
  private final class RoundTripProbe {
    final List<CompletableFuture<Long>> latencies = new ArrayList<>();
    private final SchemaSubscriber subscriber;
    private final long startMicros;

    RoundTripProbe(SchemaSubscriber subscriber, long startMicros) {
      this.subscriber = subscriber;
      this.startMicros = startMicros;
    }

    void sendDueRequests() {
      while (startMicros + latencies.size() * PROBE_INTERVAL_MICROS
          <= ProcessGauges.getEpochMicros()) {
        long intendedMicros = startMicros + latencies.size() * PROBE_INTERVAL_MICROS;
        latencies.add(
            subscriber
                .confirmTable(latencies.size() * 31 % shardCount, CountingLoop.PROBE_TABLE)
                .handle((_, _) -> ProcessGauges.getEpochMicros() - intendedMicros));
      }
    }
  }

  private final class Router {
    final SchemaSubscriber subscriber;
    final AtomicLongArray delayMicros = new AtomicLongArray(shardCount);
    final AtomicInteger remainingShardCount = new AtomicInteger();
    private final AtomicInteger closedFullCatalogCount = new AtomicInteger();
    private volatile @Nullable RolloutSchedule rollout;

    Router(NodeName name) {
      EventLoop loop =
          new CountingLoop(
              NettyEventLoop.start(cluster, Credential.NODE, name.toString()), counters);
      subscriber =
          new SchemaSubscriber(
              loop,
              shardCount,
              design == NotificationDesign.ALL_SERVERS
                  ? SubscriptionMode.ALL_SERVERS
                  : SubscriptionMode.ONE_SERVER);
      if (design == NotificationDesign.RESEND_EVERYTHING) {
        closedFullCatalogCount.set(shardCount);
        loop.execute(() ->
            IntStream.range(0, shardCount)
                .forEach(shard ->
                    loop.connect(
                        NodeName.server(shard, 0),
                        FullCatalog.PROTOCOL,
                        new FullCatalogReceiver(shard))));
      } else {
        subscriber.view().addListener(this::checkView);
      }
      subscriber.start();
    }

    void expect(RolloutSchedule next) {
      next.streamShards().forEach(shard -> delayMicros.set(shard, NOT_VISIBLE));
      remainingShardCount.set(next.endShard() - next.firstShard());
      rollout = next;
      if (design != NotificationDesign.RESEND_EVERYTHING) {
        next.streamShards().forEach(this::checkView);
      }
    }

    boolean isConnected() {
      ClusterView view = subscriber.view();
      return view.getLoadedShardCount() == shardCount
          && closedFullCatalogCount.get() == 0
          && IntStream.range(0, shardCount)
              .allMatch(shard ->
                  view.getShardStatus(shard).servers().stream().allMatch(ServerStatus::reachable));
    }

    private void checkView(int shard) {
      ShardView view = subscriber.view().getShardView(shard);
      RolloutSchedule current = rollout;
      if (current != null && view != null && view.catalog().hash().equals(current.expectedHash())) {
        markVisible(shard, current);
      }
    }

    private void markVisible(int shard, RolloutSchedule current) {
      if (delayMicros.compareAndSet(
          shard,
          NOT_VISIBLE,
          Math.max(0, ProcessGauges.getEpochMicros() - current.getIntendedMicros(shard)))) {
        remainingShardCount.decrementAndGet();
      }
    }

    private final class FullCatalogReceiver implements ConnectionHandler<FullCatalog> {
      private final int shard;

      FullCatalogReceiver(int shard) {
        this.shard = shard;
      }

      @Override
      public void onOpen(Connection<FullCatalog> connection) {
        closedFullCatalogCount.decrementAndGet();
      }

      @Override
      public void onMessage(Connection<FullCatalog> connection, FullCatalog message) {
        RolloutSchedule current = requireNonNull(rollout);
        if (requireNonNull(message.tables().get(SyntheticSchema.getTableName(0)))
                .findColumn(RolloutSchedule.getColumnName(current.number()))
            != null) {
          markVisible(shard, current);
        }
      }

      @Override
      public void onClose(Connection<FullCatalog> connection, @Nullable Throwable cause) {
        System.err.println("the connection to shard " + shard + " closed: " + cause);
        Runtime.getRuntime().halt(1);
      }
    }
  }
}
