package io.schemalog.cli.bench;

import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.launcher.FileTrees;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.workload.faults.Demo;
import io.schemalog.workload.faults.TemporaryCluster;
import io.schemalog.workload.mysql.MysqlDemo;
import io.schemalog.workload.mysql.MysqlRun;
import io.schemalog.workload.result.Report;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
  private static final int MAX_VIOLATIONS_SHOWN = 20;

  /** The nodes end before profiling would pay off; see journal/demo-on-two-cores.md. */
  private static final List<String> NODE_JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1");

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "How long the load runs (default: 30s).")
  private Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--mysql",
      description = "Follows temporary mysqld processes from PATH instead, through a failover.")
  private boolean followsMysql;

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
    if (followsMysql) {
      return runOnMysql(progress);
    }
    return runOnTemporaryCluster(
        Demo.SHARD_COUNT,
        Settings.DEFAULTS,
        /* partitionable= */ false,
        NODE_JVM_OPTIONS,
        progress,
        cluster ->
            ReportCommand.printReport(
                new Demo(cluster.getProcesses(), duration, progress).run(), Report::printSummary));
  }

  private int runOnMysql(Consumer<String> progress) throws IOException, InterruptedException {
    if (Stream.of(Objects.requireNonNullElse(System.getenv("PATH"), "").split(File.pathSeparator))
        .noneMatch(directory -> Files.isExecutable(Path.of(directory, "mysqld")))) {
      throw new CommandException(ExitStatus.FAILURE, "--mysql needs MySQL 8.4's mysqld on PATH");
    }
    Path directory = Files.createTempDirectory("schemalog-");
    String evidence = "the data and logs are kept in " + directory;
    MysqlRun.Result result;
    try {
      result = MysqlDemo.run(directory, duration, progress);
    } catch (IOException | SQLException e) {
      throw new CommandException(ExitStatus.FAILURE, e.getMessage() + "\n" + evidence);
    }
    result.counts().forEach((subject, count) -> System.out.printf("%-28s %d%n", subject, count));
    if (!result.violations().isEmpty()) {
      result.violations().stream().limit(MAX_VIOLATIONS_SHOWN).forEach(System.out::println);
      progress.accept(result.violations().size() + " violation(s); " + evidence);
      return ExitStatus.FAILURE;
    }
    System.out.println("No violation.");
    FileTrees.delete(directory);
    return ExitStatus.SUCCESS;
  }

  /** Returns the scenario's exit status. A failure keeps the nodes' logs. */
  static int runOnTemporaryCluster(
      int shardCount,
      Settings settings,
      boolean partitionable,
      List<String> jvmOptions,
      Consumer<String> progress,
      Scenario scenario)
      throws IOException, InterruptedException {
    progress.accept(
        "starting " + shardCount + " shards of 3 servers, and " + ROUTER_COUNT + " routers");
    try (TemporaryCluster cluster =
        TemporaryCluster.start(shardCount, ROUTER_COUNT, settings, partitionable, jvmOptions)) {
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
