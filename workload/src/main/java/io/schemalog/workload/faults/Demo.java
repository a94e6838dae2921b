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
import io.schemalog.workload.result.Report;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The main job in a fixed order: under load, a change that adds and reorders columns of one type
 * rolls out while replicas lag, a primary is killed and a consumer restarts from before it.
 */
public final class Demo {
  public static final int SHARD_COUNT = 4;

  /** On a small machine, 14 JVMs that are still compiling leave little CPU for requests. */
  private static final int REQUESTS_PER_SECOND =
      Math.min(500, 75 * Runtime.getRuntime().availableProcessors());

  private static final int LAGGING_SHARD = 0;
  private static final int FAILING_SHARD = 2;
  private static final Duration REPLICA_DELAY = Duration.ofSeconds(90);

  private final LocalCluster cluster;
  private final Duration duration;
  private final Consumer<String> progress;

  /** {@code duration} is that of the load; {@code progress} is called from several threads. */
  public Demo(LocalCluster cluster, Duration duration, Consumer<String> progress) {
    this.cluster = cluster;
    this.duration = duration;
    this.progress = progress;
  }

  public Report run() throws InterruptedException {
    progress.accept("creating the marketplace tables");
    try (CheckedRun run =
        new CheckedRun(
            cluster.getDirectory(), Workload.MIXED, REQUESTS_PER_SECOND, System.nanoTime())) {
      progress.accept(
          "sending " + REQUESTS_PER_SECOND + " requests a second, and checking every answer");
      run.runActivity(() -> changeSchemaUnderFaults(run));
      progress.accept("checking the recorded history of " + run.getCompletedCount() + " requests");
      return run.finish(true);
    }
  }

  private void changeSchemaUnderFaults(CheckedRun run) {
    FaultInjector injector = new FaultInjector(cluster, run);
    // Routers prefer a current replica, so only with both delayed do reads meet the old structure.
    for (NodeName replica : injector.listServers(LAGGING_SHARD).subList(1, NodeName.MEMBER_COUNT)) {
      injector.setApplyDelay(replica, REPLICA_DELAY);
      progress.accept(
          replica + " now applies its log " + Durations.format(REPLICA_DELAY) + " late");
    }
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
              progress.accept(
                  "killing the primary of shard "
                      + FAILING_SHARD
                      + ", which is next in the rollout");
              injector.inject(
                  FaultKind.KILL_PRIMARY,
                  FAILING_SHARD,
                  duration.dividedBy(3),
                  new SplittableRandom());
              progress.accept("the killed server has restarted and caught up");
            },
            () -> {
              finished.join();
              progress.accept("the consumer resumes from before the change");
              run.readStream(
                  "billing", checkpoint, Deadline.after(duration.dividedBy(3))::hasPassed);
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
                progress.accept("saved on " + savedCount + " of " + SHARD_COUNT + " shards");
              }
              if (savedCount >= FAILING_SHARD) {
                halfway.complete(null);
              }
            });
  }
}
