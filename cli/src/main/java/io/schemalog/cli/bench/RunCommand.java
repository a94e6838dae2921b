package io.schemalog.cli.bench;

import io.schemalog.cli.ClusterOption;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.workload.dataset.DatasetLoader;
import io.schemalog.workload.load.ClientSettings;
import io.schemalog.workload.load.LoadGenerator;
import io.schemalog.workload.load.LoadSettings;
import io.schemalog.workload.load.TableRange;
import io.schemalog.workload.load.Workload;
import io.schemalog.workload.route.LoadTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one process's share of an open-loop load. */
@Command(
    name = "run",
    description =
        "Sends open-loop load, checks every answer and prints latencies. Exits with 1 on a violation.",
    footer =
        "%nExample:%n  schemalog bench run --rate 300000 --duration 20m --generator 3/40 --routers router3 \\%n      --start-at 1800000000 --output generator3.json")
final class RunCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster = new ClusterOption();
  @Mixin private ShareOptions share = new ShareOptions();
  @Mixin private MeasurementOptions measurement = new MeasurementOptions();

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description = "One of ${COMPLETION-CANDIDATES}, in any case (default: steady).")
  private Workload workload = Workload.STEADY;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Requests a second, from all generators together (default: 2000).")
  private double totalRate = 2_000;

  @Option(
      names = "--surge",
      paramLabel = "FACTOR",
      description =
          "Multiplies the rate during the middle third of the measured time (default: 1).")
  private double surgeFactor = 1;

  @Option(names = "--threads", paramLabel = "N", description = "Generator threads (default: 1).")
  private int threadCount = 1;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Connections for primaries; half as many more read replicas (default: 256).")
  private int connectionCount = 256;

  @Option(
      names = "--pool-size",
      paramLabel = "N",
      description =
          "Splits the connections into pools of N, each shared by all shards, as in applications"
              + " that use HikariCP (default: one pool a thread, with a cap for each shard).")
  private int poolSize = ClientSettings.CAPPED_POOL;

  @Option(
      names = "--pool-timeout",
      paramLabel = "DURATION",
      description =
          "Refuses a request that waits this long for a connection, and counts it apart from"
              + " failures and latencies (default: it waits until its own timeout).")
  private @Nullable Duration poolTimeout;

  @Option(
      names = "--no-overload-retry",
      description = "Counts a request that gets error 9004 as failed, instead of retrying it.")
  private boolean skipOverloadRetry;

  @Option(names = "--no-prepare", description = "Sends every statement as text.")
  private boolean skipPrepare;

  @Option(
      names = "--table-range",
      arity = "2",
      paramLabel = "INDEX",
      description =
          "Uses and audits only the tables from the first index to the second (default: all).")
  private int @Nullable [] tableIndexes;

  @Option(
      names = "--changing-tables",
      paramLabel = "N",
      description = "How many of the busiest tables are reported as changing (default: 10).")
  private int changingTableCount = StatementsCommand.DEFAULT_TABLE_COUNT;

  @Option(
      names = "--view-interval",
      paramLabel = "DURATION",
      description =
          "How often the routers' views are polled, to detect changes and failovers (default: 250ms).")
  private Duration viewInterval = Duration.ofMillis(250);

  @Option(
      names = "--no-audit",
      description =
          "Skips the check for lost writes, which fails if other clients write to the tables.")
  private boolean skipAudit;

  @Option(names = "--seed", paramLabel = "N", description = "Seeds the requests (default: random).")
  private long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (share.getCount() > 1 && !measurement.hasCommonStart()) {
      throw new IllegalArgumentException("several generators need a common --start-at");
    }
    measurement.checkOutput();
    ClusterDirectory directory = cluster.open();

    LoadSettings settings =
        new LoadSettings(
            workload,
            totalRate / share.getCount(),
            threadCount,
            new ClientSettings(
                connectionCount, poolSize, poolTimeout, !skipOverloadRetry, !skipPrepare),
            tableIndexes == null
                ? TableRange.ALL
                : new TableRange(tableIndexes[0], tableIndexes[1]),
            changingTableCount,
            0,
            share.getIndex(),
            share.getCount(),
            seed);
    try (IoThread loop = new IoThread("progress");
        LoadGenerator generator = createGenerator(directory, loop, settings)) {
      generator.setSurgeFactor(surgeFactor);
      if (!skipAudit) {
        generator.beginAudit();
      }
      generator.pollViews(viewInterval, _ -> {});
      // Moves the set-up's objects out of the young generation, which keeps later pauses short.
      System.gc();
      System.err.println("seed " + seed + "; starting at " + measurement.resolveStart());
      generator.start(
          measurement.resolveStart(), measurement.getWarmUp(), measurement.getDuration());
      Runnable printProgress =
          () ->
              System.err.println(
                  generator.getCompletedCount()
                      + " requests, "
                      + generator.getViolations().getCount()
                      + " violations");
      loop.getNettyLoop().scheduleAtFixedRate(printProgress, 10, 10, TimeUnit.SECONDS);
      return measurement.publish(generator.awaitMeasurements());
    }
  }

  private LoadGenerator createGenerator(
      ClusterDirectory directory, IoThread loop, LoadSettings settings) {
    LoadTarget target = share.getTarget(directory, loop);
    return new LoadGenerator(
        target, DatasetLoader.readDataset(loop, target, directory.config()), settings, _ -> {});
  }
}
