package io.schemalog.cli.bench;

import io.schemalog.cli.ExitStatus;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.workload.faults.Demo;
import io.schemalog.workload.faults.PartitionableNetwork;
import io.schemalog.workload.faults.TemporaryCluster;
import io.schemalog.workload.result.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the main job on a temporary cluster. */
@Command(
    name = "demo",
    description =
        "Rolls out a change under load on a temporary cluster while a replica lags, a primary is killed and a consumer restarts. Checks every answer, and exits with 1 on a violation.",
    footer = "%nExample:%n  schemalog demo")
public final class DemoCommand implements Callable<Integer> {
  private static final int ROUTER_COUNT = 2;

  /** The nodes end before profiling would pay off; see journal/bugs/demo-on-two-cores.md. */
  private static final List<String> NODE_JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1");

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "How long the load runs (default: 30s).")
  private Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--mysql",
      description =
          "Runs on temporary mysqld processes from PATH instead of stand-ins, and adds direct DDL.")
  private boolean isMysql;

  /** A run that prints its report and returns the exit status. */
  interface Scenario {
    int run(TemporaryCluster cluster) throws InterruptedException;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Consumer<String> progress =
        text ->
            System.err.printf(
                Locale.ROOT, "%5.1fs  %s%n", (System.nanoTime() - startNanos) / 1e9, text);

    return runOnTemporaryCluster(
        isMysql ? Demo.MYSQL_SHARD_COUNT : Demo.SHARD_COUNT,
        isMysql ? List.of() : null,
        Settings.DEFAULTS,
        PartitionableNetwork.Scope.NONE,
        NODE_JVM_OPTIONS,
        progress,
        cluster ->
            ReportCommand.printReport(
                new Demo(cluster, duration, progress).run(), Report::printSummary));
  }

  /**
   * Returns the scenario's exit status. A failure keeps the nodes' logs. {@code mysqlOptions} is
   * null for stand-ins.
   */
  static int runOnTemporaryCluster(
      int shardCount,
      @Nullable List<String> mysqlOptions,
      Settings settings,
      PartitionableNetwork.Scope relays,
      List<String> jvmOptions,
      Consumer<String> progress,
      Scenario scenario)
      throws IOException, InterruptedException {
    progress.accept(
        "starting "
            + shardCount
            + " shards of 3 servers"
            + (mysqlOptions == null ? "" : " and 3 mysqld")
            + ", and "
            + ROUTER_COUNT
            + " routers");
    try (TemporaryCluster cluster =
        TemporaryCluster.start(
            shardCount, ROUTER_COUNT, settings, relays, jvmOptions, mysqlOptions)) {
      int status = ExitStatus.FAILURE;
      try {
        status = scenario.run(cluster);
        return status;
      } finally {
        if (status != ExitStatus.SUCCESS) {
          progress.accept("the nodes' data and logs are kept in " + cluster.keepDirectory());
        }
      }
    }
  }
}
