package io.schemalog.cli.bench;

import io.schemalog.protocol.cluster.Settings;
import io.schemalog.workload.faults.OnlineChanges;
import io.schemalog.workload.faults.PartitionableNetwork;
import io.schemalog.workload.history.FaultKind;
import io.schemalog.workload.load.Workload;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs {@link OnlineChanges}. */
@Command(
    name = "changes",
    description =
        "Adds, widens, renames and drops a column under load on a temporary cluster, with delayed replicas and a failover. Exits with 1 on a client error or a violation.",
    footer = "%nExample:%n  schemalog bench changes --workload multi_shard")
final class ChangesCommand implements Callable<Integer> {
  private static final int SHARD_COUNT = 4;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description = "One of ${COMPLETION-CANDIDATES} (default: billing).")
  private Workload workload = Workload.BILLING;

  @Option(names = "--rate", paramLabel = "N", description = "Requests a second (default: 1000).")
  private double rate = 1_000;

  @Option(
      names = "--lag",
      paramLabel = "DURATION",
      description = "How long the replicas fall behind before the first change (default: 90s).")
  private Duration lagTime = Duration.ofSeconds(90);

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "The duration of each rollout (default: 30s).")
  private Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--kill",
      description =
          "Kills the primary instead of stopping it, which may fail its open transactions.")
  private boolean kill;

  @Override
  public Integer call() throws Exception {
    Consumer<String> progress = text -> System.err.println(Instant.now() + " " + text);
    OnlineChanges.Options options =
        new OnlineChanges.Options(
            workload,
            rate,
            lagTime,
            duration,
            kill ? FaultKind.KILL_PRIMARY : FaultKind.STOP_PRIMARY,
            System.nanoTime());
    return DemoCommand.runOnTemporaryCluster(
        SHARD_COUNT,
        /* mysqlOptions= */ null,
        Settings.DEFAULTS,
        PartitionableNetwork.Scope.NONE,
        /* jvmOptions= */ List.of(),
        progress,
        cluster ->
            ReportCommand.printReport(
                new OnlineChanges(
                        cluster.getProcesses(), options, UnaryOperator.identity(), progress)
                    .run()));
  }
}
