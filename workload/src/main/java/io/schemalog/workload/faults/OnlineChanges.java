package io.schemalog.workload.faults;

import io.schemalog.catalog.SqlError;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.dataset.SchemaChangeKind;
import io.schemalog.workload.history.FaultKind;
import io.schemalog.workload.load.CompletedOperation;
import io.schemalog.workload.load.OperationKind;
import io.schemalog.workload.load.RequestOutcome;
import io.schemalog.workload.load.Workload;
import io.schemalog.workload.result.Report;
import io.schemalog.workload.result.ViolationKind;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Adds, widens, renames and drops a column as the manual says, under load, while every replica lags
 * and a primary fails over. Any client error is a violation, except that a killed primary takes its
 * open transactions with it.
 */
public final class OnlineChanges {
  private static final Duration REPLICA_DELAY = Duration.ofSeconds(90);
  private static final int ROUND = 1;

  /**
   * The parameters of a run.
   *
   * @param lagTime how long the replicas fall behind before the first change
   * @param rolloutDuration that of each paced rollout
   * @param failover happens to the last shard's primary while the rename rolls out
   */
  public record Options(
      Workload workload,
      double requestsPerSecond,
      Duration lagTime,
      Duration rolloutDuration,
      FaultKind failover,
      long seed) {}

  private final LocalCluster cluster;
  private final Options options;
  private final UnaryOperator<String> renameFilter;
  private final Consumer<String> progress;
  private long failoverStartNanos;
  private long failoverEndNanos;

  /** {@code renameFilter} may replace the rename's script, so that a test can plant a fault. */
  public OnlineChanges(
      LocalCluster cluster,
      Options options,
      UnaryOperator<String> renameFilter,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.options = options;
    this.renameFilter = renameFilter;
    this.progress = progress;
  }

  public Report run() throws InterruptedException {
    try (CheckedRun run =
        new CheckedRun(
            cluster.getDirectory(), options.workload, options.requestsPerSecond, options.seed)) {
      FaultInjector injector = new FaultInjector(cluster, run);
      run.runActivity(() -> {
        setApplyDelays(injector, REPLICA_DELAY);
        Futures.sleep(options.lagTime);
        changeSchema(run, injector);
        setApplyDelays(injector, Duration.ZERO);
      });
      progress.accept("checking the recorded history of " + run.getCompletedCount() + " requests");
      Report report = run.finish(true);
      run.getHistory().listOperations().stream()
          .filter(operation -> !isErrorAllowed(operation))
          .forEach(operation ->
              run.getViolations()
                  .add(ViolationKind.UNEXPECTED_ERROR, "a client saw an error in " + operation));
      return report;
    }
  }

  private boolean isErrorAllowed(CompletedOperation operation) {
    return operation.outcome() == RequestOutcome.SUCCEEDED
        && (operation.lastErrorNumber() == 0
            || (options.failover == FaultKind.KILL_PRIMARY
                && operation.kind() == OperationKind.TRANSACTION
                && operation.shard() == getLastShard()
                && operation.completedNanos() - failoverStartNanos >= 0
                && operation.intendedNanos() - failoverEndNanos <= 0
                && (operation.lastErrorNumber() == SqlError.NO_PRIMARY.number()
                    || operation.lastErrorNumber() == SqlError.CONFLICT.number())));
  }

  private void changeSchema(CheckedRun run, FaultInjector injector) {
    SchemaDriver driver = new SchemaDriver(run);
    rollOut(run, driver, SchemaChangeKind.EXPAND);
    rollOut(run, driver, SchemaChangeKind.WIDEN);
    SellerRename rename = new SellerRename(run, driver);
    AtomicBoolean hasFailedOver = new AtomicBoolean();
    progress.accept("RENAME with --keep-old-names, and " + options.failover);
    rename.rename(
        options.rolloutDuration,
        renameFilter,
        _ -> {
          if (!hasFailedOver.getAndSet(true)) {
            failoverStartNanos = System.nanoTime();
            injector.inject(
                options.failover,
                getLastShard(),
                options.rolloutDuration.dividedBy(2),
                new SplittableRandom(options.seed));
            failoverEndNanos = System.nanoTime();
            setApplyDelays(injector, REPLICA_DELAY);
          }
        });
    progress.accept("completing the rename");
    rename.complete();
    rollOut(run, driver, SchemaChangeKind.CONTRACT);
  }

  private void rollOut(CheckedRun run, SchemaDriver driver, SchemaChangeKind kind) {
    progress.accept(kind.toString());
    driver.rollOut(
        kind.buildScript(run.getChangingTables(), ROUND), options.rolloutDuration, _ -> {});
  }

  private void setApplyDelays(FaultInjector injector, Duration delay) {
    for (int shard = 0; shard <= getLastShard(); shard++) {
      injector.listServers(shard).forEach(server -> injector.setApplyDelay(server, delay));
    }
  }

  private int getLastShard() {
    return cluster.getDirectory().config().shardCount() - 1;
  }
}
