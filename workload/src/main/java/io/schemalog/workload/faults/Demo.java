package io.schemalog.workload.faults;

import io.schemalog.catalog.LogPosition;
import io.schemalog.client.ParallelTasks;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.cluster.Durations;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.workload.dataset.SchemaChangeKind;
import io.schemalog.workload.history.FaultKind;
import io.schemalog.workload.load.Workload;
import io.schemalog.workload.mysql.MysqlFleet;
import io.schemalog.workload.result.Report;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The main job in a fixed order: under load, a change that adds and reorders columns of one type
 * rolls out while replicas lag, a primary is killed and a consumer restarts from before it. On
 * MySQL, that primary also has a change that no replica has, and DDL then runs past the routers.
 */
public final class Demo {
  public static final int SHARD_COUNT = 4;

  /** Each shard has three more processes there. */
  public static final int MYSQL_SHARD_COUNT = 2;

  /** On a small machine, 14 JVMs that are still compiling leave little CPU for requests. */
  private static final int REQUESTS_PER_SECOND =
      Math.min(500, 75 * Runtime.getRuntime().availableProcessors());

  private static final int LAGGING_SHARD = 0;

  private static final Duration REPLICA_DELAY = Duration.ofSeconds(90);

  private final LocalCluster cluster;
  private final @Nullable MysqlFleet fleet;
  private final int failingShard;
  private final int requestsPerSecond;
  private final Duration duration;
  private final Consumer<String> progress;

  /** {@code duration} is that of the load; {@code progress} is called from several threads. */
  public Demo(TemporaryCluster cluster, Duration duration, Consumer<String> progress) {
    this.cluster = cluster.getProcesses();
    this.fleet = cluster.getFleet();
    this.failingShard = this.cluster.getDirectory().config().shardCount() / 2;
    // A request on MySQL passes through one more process, and a write through three.
    this.requestsPerSecond = fleet == null ? REQUESTS_PER_SECOND : REQUESTS_PER_SECOND / 2;
    this.duration = duration;
    this.progress = progress;
  }

  public Report run() throws InterruptedException {
    progress.accept("creating the marketplace tables");
    try (CheckedRun run =
        new CheckedRun(
            cluster.getDirectory(), Workload.MIXED, requestsPerSecond, System.nanoTime())) {
      progress.accept(
          "sending " + requestsPerSecond + " requests a second, and checking every answer");
      run.runActivity(() -> changeSchemaUnderFaults(run));
      progress.accept("checking the recorded history of " + run.getCompletedCount() + " requests");
      return run.finish(true);
    }
  }

  private void changeSchemaUnderFaults(CheckedRun run) {
    delayReplicas(run);
    List<LogPosition> checkpoint =
        run.readStream(
            "billing", run.getStartPositions(), Deadline.after(duration.dividedBy(6))::hasPassed);
    progress.accept("a consumer stopped at " + checkpoint);
    CompletableFuture<Void> halfway = new CompletableFuture<>();
    CompletableFuture<Void> finished = new CompletableFuture<>();
    List<Runnable> activities =
        List.of(
            () -> {
              try {
                rollOutChange(run, halfway);
              } finally {
                halfway.complete(null);
                finished.complete(null);
              }
            },
            () -> {
              halfway.join();
              killPrimary(run);
            },
            () -> {
              finished.join();
              if (fleet != null) {
                changeTablesDirectly(run);
              }
              progress.accept("the consumer resumes from before the change");
              run.readStream(
                  "billing", checkpoint, Deadline.after(duration.dividedBy(3))::hasPassed);
            });
    ParallelTasks.runInParallel(activities.size(), index -> activities.get(index).run());
  }

  private void delayReplicas(CheckedRun run) {
    String delay = " now applies its log " + Durations.format(REPLICA_DELAY) + " late";
    if (fleet != null) {
      new MysqlFaultInjector(fleet, run, progress).delayReplica(LAGGING_SHARD, REPLICA_DELAY);
      progress.accept("a MySQL replica of shard " + LAGGING_SHARD + delay);
      return;
    }
    FaultInjector injector = new FaultInjector(cluster, run);
    // Routers prefer a current replica, so only with both delayed do reads meet the old structure.
    for (NodeName replica : injector.listServers(LAGGING_SHARD).subList(1, NodeName.MEMBER_COUNT)) {
      injector.setApplyDelay(replica, REPLICA_DELAY);
      progress.accept(replica + delay);
    }
  }

  private void killPrimary(CheckedRun run) {
    progress.accept(
        "killing the primary of shard " + failingShard + ", which is next in the rollout");
    if (fleet == null) {
      new FaultInjector(cluster, run)
          .inject(
              FaultKind.KILL_PRIMARY, failingShard, duration.dividedBy(3), new SplittableRandom());
    } else {
      new MysqlFaultInjector(fleet, run, progress)
          .inject(
              FaultKind.MYSQL_LOSSY_FAILOVER,
              failingShard,
              duration.dividedBy(6),
              new SplittableRandom());
    }
    progress.accept("the killed server has restarted and caught up");
  }

  private void changeTablesDirectly(CheckedRun run) {
    progress.accept(
        "moving a column, and swapping two columns' names, directly on each MySQL primary");
    CompletableFuture<Void> finished = new CompletableFuture<>();
    List<Runnable> activities =
        List.of(
            () -> run.probeNameSwaps(finished::isDone),
            () -> {
              try {
                DirectChanges changes = new DirectChanges(run);
                changes.moveColumn(1, duration.dividedBy(6));
                changes.swapColumnNames(duration.dividedBy(3));
              } finally {
                finished.complete(null);
              }
            });
    ParallelTasks.runInParallel(activities.size(), index -> activities.get(index).run());
  }

  private void rollOutChange(CheckedRun run, CompletableFuture<Void> halfway) {
    String script = SchemaChangeKind.EXPAND_REORDER.buildScript(run.getChangingTables(), 1);
    progress.accept("rolling out:\n" + script.indent(8).stripTrailing());
    AtomicLong reportedCount = new AtomicLong();
    new SchemaDriver(run)
        .rollOut(
            script,
            duration.dividedBy(2),
            rollout -> {
              long savedCount = rollout.countShards(ShardProgress.State.SAVED);
              if (reportedCount.getAndSet(savedCount) < savedCount) {
                progress.accept(
                    "saved on " + savedCount + " of " + rollout.shards().size() + " shards");
              }
              if (savedCount >= failingShard) {
                halfway.complete(null);
              }
            });
  }
}
