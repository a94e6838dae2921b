package io.schemalog.cli.bench;

import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.workload.faults.FaultHarness;
import io.schemalog.workload.faults.PartitionableNetwork;
import io.schemalog.workload.history.FaultKind;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the fault harness. */
@Command(
    name = "faults",
    description =
        "Runs load, rollouts, readers and random faults on a temporary cluster, and checks the recorded history. Exits with 1 on a violation.",
    footer = "%nExample:%n  schemalog bench faults --duration 30m")
final class FaultsCommand implements Callable<Integer> {
  /** A zone's fault excludes all others for up to 25 s, so it would fill a shorter run. */
  private static final Duration MIN_ZONE_RUN = Duration.ofMinutes(2);

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description =
          "Uses this running cluster, which must have no tables, and injects no faults: they come from outside.")
  private @Nullable Path externalCluster;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "How long faults go on (default: 2m).")
  private Duration duration = Duration.ofMinutes(2);

  @Option(names = "--rate", paramLabel = "N", description = "Requests a second (default: 1000).")
  private double rate = 1_000;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Shards of the temporary cluster (default: 4).")
  private int shardCount = 4;

  @Option(
      names = "--concurrent-faults",
      paramLabel = "N",
      description = "Shards or routers that may have a fault at once (default: 2).")
  private int concurrentFaultCount = 2;

  @Option(
      names = "--kinds",
      paramLabel = "KIND",
      split = ",",
      description = "Injects only these of ${COMPLETION-CANDIDATES}.")
  private List<FaultKind> selectedKinds = List.of();

  @Option(
      names = "--mysql",
      description =
          "Runs on temporary mysqld processes from PATH, which get faults and direct DDL too.")
  private boolean isMysql;

  @Option(
      names = "--mysqld-option",
      paramLabel = "NAME=VALUE",
      description = "With --mysql, a further option of every mysqld, such as sync-relay-log=1.")
  private List<String> mysqlOptions = List.of();

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A setting of the temporary cluster.")
  private Map<String, String> settingOverrides = Map.of();

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seeds the requests and the faults (default: random).")
  private long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

  @Override
  public Integer call() throws Exception {
    Consumer<String> progress = text -> System.err.println(Instant.now() + " " + text);
    if (externalCluster != null) {
      FaultHarness.Options options = new FaultHarness.Options(duration, rate, 0, List.of(), seed);
      return ReportCommand.printReport(
          new FaultHarness(ClusterDirectory.open(externalCluster), null, null, options, progress)
              .run());
    }
    if (!isMysql && !mysqlOptions.isEmpty()) {
      throw new IllegalArgumentException("--mysqld-option needs --mysql");
    }
    List<FaultKind> defaultKinds =
        isMysql ? FaultHarness.DEFAULT_MYSQL_FAULT_KINDS : FaultHarness.DEFAULT_FAULT_KINDS;
    List<FaultKind> faultKinds =
        selectedKinds.isEmpty()
            ? defaultKinds.stream()
                .filter(kind -> !kind.strikesZone() || duration.compareTo(MIN_ZONE_RUN) >= 0)
                .toList()
            : selectedKinds;
    for (FaultKind kind : faultKinds) {
      if (!defaultKinds.contains(kind)) {
        throw new IllegalArgumentException(
            "--kinds " + kind + (isMysql ? " excludes" : " needs") + " --mysql");
      }
    }
    Settings settings = Settings.DEFAULTS;
    for (Map.Entry<String, String> override : settingOverrides.entrySet()) {
      settings = settings.with(override.getKey(), override.getValue());
    }
    FaultHarness.Options options =
        new FaultHarness.Options(duration, rate, concurrentFaultCount, faultKinds, seed);
    return DemoCommand.runOnTemporaryCluster(
        shardCount,
        isMysql ? mysqlOptions.stream().map(option -> "--" + option).toList() : null,
        settings,
        faultKinds.stream().anyMatch(FaultKind::strikesZone)
            ? PartitionableNetwork.Scope.NODES_AND_MYSQL
            : faultKinds.stream().anyMatch(FaultKind::isPartition)
                ? PartitionableNetwork.Scope.NODES
                : PartitionableNetwork.Scope.NONE,
        /* jvmOptions= */ List.of(),
        progress,
        cluster ->
            ReportCommand.printReport(
                new FaultHarness(
                        cluster.getProcesses().getDirectory(),
                        cluster.getNetwork(),
                        cluster.getFleet(),
                        options,
                        progress)
                    .run()));
  }
}
