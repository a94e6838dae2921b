package io.schemalog.workload.faults;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.client.ParallelTasks;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.dataset.SchemaChangeKind;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.history.FaultKind;
import io.schemalog.workload.load.Workload;
import io.schemalog.workload.mysql.MysqlFleet;
import io.schemalog.workload.result.Report;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs random schema changes, reader restarts and faults side by side under a {@link CheckedRun}.
 */
public final class FaultHarness {
  private static final int READER_COUNT = 2;
  private static final int DELAYED_SHARD = 0;
  private static final Duration APPLY_DELAY = Duration.ofSeconds(4);
  private static final int REMEMBERED_CHECKPOINT_COUNT = 8;

  /** Longer than the 10 s for which a connected router's view may be stale. */
  private static final int MAX_PARTITION_SECONDS = 16;

  /** Longer than {@code query_timeout}, so that no statement outwaits the fault. */
  private static final int MIN_ZONE_FAULT_SECONDS = 15;

  private static final int MAX_ZONE_FAULT_SECONDS = 25;

  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  /** Primary losses are listed several times, since they are the likeliest to break a guarantee. */
  public static final List<FaultKind> DEFAULT_FAULT_KINDS =
      Stream.concat(
              Stream.of(FaultKind.values()).filter(kind -> !kind.strikesMysql()),
              Stream.of(FaultKind.KILL_PRIMARY, FaultKind.KILL_PRIMARY, FaultKind.PAUSE_PRIMARY))
          .toList();

  /** Each fault of MySQL is listed twice, so that about half of all strike there. */
  public static final List<FaultKind> DEFAULT_MYSQL_FAULT_KINDS =
      Stream.concat(
              Stream.of(FaultKind.values()).filter(kind -> kind != FaultKind.DELAY_REPLICAS),
              Stream.of(FaultKind.values()).filter(FaultKind::strikesMysql))
          .toList();

  private final ClusterDirectory cluster;
  private final @Nullable MysqlFleet fleet;
  private final @Nullable PartitionableNetwork network;
  private final Options options;
  private final Consumer<String> progress;

  /**
   * The nodes that have a fault: a shard's member a stands for it, and router 0 for all routers.
   */
  private final Set<NodeName> busyTargets = ConcurrentHashMap.newKeySet();

  /** A fault of a zone or a packed process excludes all others, since it strikes every shard. */
  private final ReadWriteLock faultLock = new ReentrantReadWriteLock(true);

  /**
   * The parameters of a run.
   *
   * @param concurrentFaultCount how many shards or routers may have a fault at once; 0 if faults
   *     come from outside
   */
  public record Options(
      Duration duration,
      double requestsPerSecond,
      int concurrentFaultCount,
      List<FaultKind> faultKinds,
      long seed) {}

  /**
   * Creates a harness.
   *
   * @param network null unless the fault kinds include a partition
   * @param fleet null for stand-ins, and if faults come from outside
   * @param progress is called from several threads
   */
  public FaultHarness(
      ClusterDirectory cluster,
      @Nullable PartitionableNetwork network,
      @Nullable MysqlFleet fleet,
      Options options,
      Consumer<String> progress) {
    this.network = network;
    this.fleet = fleet;
    this.cluster = cluster;
    this.options = options;
    this.progress = progress;
  }

  public Report run() throws InterruptedException {
    try (CheckedRun run =
        new CheckedRun(cluster, Workload.MIXED, options.requestsPerSecond, options.seed)) {
      progress.accept("load started with seed " + options.seed);
      Deadline end = Deadline.after(options.duration);
      List<Consumer<SplittableRandom>> activities = new ArrayList<>();
      boolean isMysql = cluster.config().findMysql() != null;
      keepMysqlReplicaDelayed(run, DELAYED_SHARD);
      activities.add(random -> changeSchemas(run, isMysql, random, end));
      activities.add(_ -> reportProgress(run, end));
      activities.add(random -> takeSnapshots(run, random, end));
      activities.add(
          isMysql ? _ -> run.probeNameSwaps(end::hasPassed) : _ -> keepShardDelayed(run, end));
      IntStream.range(0, READER_COUNT)
          .forEach(index ->
              activities.add(random -> restartReaders(run, "reader" + index, random, end)));
      activities.addAll(
          Collections.nCopies(
              options.concurrentFaultCount, random -> injectFaults(run, random, end)));
      List<SplittableRandom> randoms =
          new SplittableRandom(options.seed)
              .splits(activities.size())
              .map(SplittableRandom.class::cast)
              .toList();
      ParallelTasks.runInParallel(
          activities.size(),
          index -> {
            run.runActivity(() -> activities.get(index).accept(randoms.get(index)));
            // An activity ends early only by failing, and the others would then prove nothing.
            end.expire();
          });
      progress.accept("checking the recorded history");
      return run.finish(options.concurrentFaultCount > 0);
    }
  }

  private void changeSchemas(
      CheckedRun run, boolean isMysql, SplittableRandom random, Deadline end) {
    SchemaDriver driver = new SchemaDriver(run);
    List<Table> tables = run.getChangingTables();
    SellerRename rename = new SellerRename(run, driver);
    DirectChanges direct = isMysql ? new DirectChanges(run) : null;
    for (int round = 1; !end.hasPassed(); round++) {
      int currentRound = round;
      Function<SchemaChangeKind, Runnable> rollOut =
          kind ->
              () ->
                  driver.rollOut(
                      rename.adaptDdl(kind.buildScript(tables, currentRound)),
                      drawDuration(random, 0, 3),
                      _ -> {});
      List<Runnable> steps = new ArrayList<>();
      steps.add(rollOut.apply(SchemaChangeKind.EXPAND_REORDER));
      if (direct == null) {
        steps.add(() -> rename.advance(drawDuration(random, 0, 3)));
      } else {
        steps.add(() -> direct.swapColumnNames(drawDuration(random, 0, 2)));
        steps.add(() -> direct.moveColumn(currentRound, drawDuration(random, 0, 2)));
      }
      steps.add(() ->
          driver.cutOver(
              run.getReadOnlyTable(),
              currentRound,
              random.nextBoolean(),
              drawDuration(random, 0, 2)));
      steps.add(() -> widenShardByShard(run, driver, currentRound, random));
      if (direct != null) {
        steps.add(() -> direct.swapWithShadow(run.getReadOnlyTable(), drawDuration(random, 0, 2)));
      }
      if (round % 2 == 1) {
        steps.add(rollOut.apply(SchemaChangeKind.RENAME));
      }
      steps.add(() -> driver.swapWithShadow(run.getReadOnlyTable(), drawDuration(random, 0, 2)));
      steps.add(
          rollOut.apply(
              round % 2 == 1 ? SchemaChangeKind.CONTRACT_RENAMED : SchemaChangeKind.CONTRACT));
      steps.stream().takeWhile(_ -> !end.hasPassed()).forEach(Runnable::run);
    }
  }

  private void widenShardByShard(
      CheckedRun run, SchemaDriver driver, int round, SplittableRandom random) {
    String sql = SchemaChangeKind.WIDEN.buildStatement(run.getChangingTables().getFirst(), round);
    for (int shard = 0; shard < cluster.config().shardCount(); shard++) {
      driver.applyToShard(random.nextInt(cluster.config().routerCount()), shard, sql);
    }
  }

  /** Resumes mostly from the latest checkpoint, and sometimes from an earlier one. */
  private static void restartReaders(
      CheckedRun run, String name, SplittableRandom random, Deadline end) {
    List<List<LogPosition>> checkpoints = new ArrayList<>(List.of(run.getStartPositions()));
    while (!end.hasPassed()) {
      List<LogPosition> start =
          random.nextInt(3) == 0
              ? checkpoints.get(random.nextInt(checkpoints.size()))
              : checkpoints.getLast();
      Deadline restart = Deadline.after(drawDuration(random, 0, 15));
      checkpoints.add(run.readStream(name, start, () -> restart.hasPassed() || end.hasPassed()));
      if (checkpoints.size() > REMEMBERED_CHECKPOINT_COUNT) {
        checkpoints.removeFirst();
      }
    }
  }

  private static void takeSnapshots(CheckedRun run, SplittableRandom random, Deadline end) {
    while (!end.hasPassed()) {
      Deadline restart = Deadline.after(drawDuration(random, 2, 15));
      run.readStream("snapshot", List.of(), () -> restart.hasPassed() || end.hasPassed());
    }
  }

  private void injectFaults(CheckedRun run, SplittableRandom random, Deadline end) {
    FaultInjector injector = new FaultInjector(new LocalCluster(cluster), run);
    boolean isPacked = cluster.config().settings().isPacked();
    List<FaultKind> kinds =
        options.faultKinds.stream()
            .filter(kind ->
                isPacked || kind != FaultKind.KILL_PROCESS || options.faultKinds.size() == 1)
            .toList();
    while (!end.hasPassed()) {
      FaultKind kind = kinds.get(random.nextInt(kinds.size()));
      boolean onRouter = kind == FaultKind.KILL_ROUTER || kind == FaultKind.PAUSE_ROUTER;
      int number =
          random.nextInt(onRouter ? cluster.config().routerCount() : cluster.config().shardCount());
      NodeName target = onRouter ? NodeName.router(0) : NodeName.server(number, 0);
      if (busyTargets.add(target)) {
        Duration duration =
            kind.strikesZone()
                ? drawDuration(random, MIN_ZONE_FAULT_SECONDS, MAX_ZONE_FAULT_SECONDS)
                : drawDuration(random, 0, kind.isPartition() ? MAX_PARTITION_SECONDS : 6);
        Lock lock =
            kind.strikesZone() || (isPacked && kind.signalsServerProcess())
                ? faultLock.writeLock()
                : faultLock.readLock();
        lock.lock();
        try {
          int zone = kind.strikesZone() ? random.nextInt(ZoneFaultInjector.ZONE_COUNT) : -1;
          String subject =
              zone >= 0 ? "of zone " + zone : (onRouter ? "of router " : "on shard ") + number;
          progress.accept(kind + " " + subject + " for " + duration.toMillis() + " ms");
          if (kind.strikesZone()) {
            // If the delayed replica is the only one in reach, each write waits for its delay.
            run.setSlowShard(fleet == null ? -1 : DELAYED_SHARD);
            new ZoneFaultInjector(cluster, requireNonNull(network), fleet, run, progress)
                .inject(kind, zone, duration, random);
            run.setSlowShard(-1);
            keepMysqlReplicaDelayed(run, DELAYED_SHARD);
          } else if (kind.strikesMysql()) {
            new MysqlFaultInjector(requireNonNull(fleet), run, progress)
                .inject(kind, number, duration, random);
            keepMysqlReplicaDelayed(run, number);
          } else if (kind.isPartition()) {
            injector.injectPartition(requireNonNull(network), kind, number, duration, random);
          } else {
            injector.inject(kind, number, duration, random);
          }
        } finally {
          lock.unlock();
        }
        busyTargets.remove(target);
      }
      Futures.sleep(drawDuration(random, 1, 5));
    }
  }

  private void keepMysqlReplicaDelayed(CheckedRun run, int shard) {
    if (fleet != null && shard == DELAYED_SHARD) {
      new MysqlFaultInjector(fleet, run, progress).delayReplica(shard, APPLY_DELAY);
    }
  }

  /** Routers prefer current replicas, so reads meet old structures only where all are delayed. */
  private static void keepShardDelayed(CheckedRun run, Deadline end) {
    for (; !end.hasPassed(); Futures.sleep(Duration.ofSeconds(1))) {
      run.getControl()
          .getStatuses(NodeName.serversOf(DELAYED_SHARD))
          .forEach((server, status) -> {
            try {
              if (status.applyDelayMillis() == 0) {
                run.getControl()
                    .call(server, new ControlRequest.SetApplyDelay(APPLY_DELAY.toMillis()));
              }
            } catch (UncheckedIOException _) {
              // The server has a fault, and gets its delay once it answers again.
            }
          });
    }
  }

  private void reportProgress(CheckedRun run, Deadline end) {
    long reportedCount = 0;
    for (Deadline due = Deadline.after(PROGRESS_INTERVAL);
        !end.hasPassed();
        Futures.sleep(Duration.ofMillis(200))) {
      if (due.hasPassed()) {
        due = Deadline.after(PROGRESS_INTERVAL);
        long count = run.getViolations().getCount();
        progress.accept(
            run.getCompletedCount()
                + " requests, "
                + count
                + " violations"
                + (count > reportedCount ? ": " + run.getViolations().getSummaries() : ""));
        reportedCount = count;
      }
    }
  }

  private static Duration drawDuration(SplittableRandom random, int minSeconds, int maxSeconds) {
    return Duration.ofMillis(random.nextLong(minSeconds * 1000L, maxSeconds * 1000L));
  }
}
