package io.schemalog.cli.bench;

import io.schemalog.cli.ExitStatus;
import io.schemalog.workload.tracker.NotificationBenchmark;
import io.schemalog.workload.tracker.NotificationDesign;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the notification benchmark. */
@Command(
    name = "notification",
    description =
        "Measures cold start, change visibility and notification bytes, with real publishers and subscribers on loopback and no rows. Needs no cluster.",
    footer = "%nExample:%n  schemalog bench notification --shards 256 --routers 40 --tables 5000",
    showDefaultValues = true)
final class NotificationCommand implements Callable<Integer> {
  @Option(names = "--shards", paramLabel = "N", description = "Shards of three publishers.")
  private int shardCount = 64;

  @Option(names = "--routers", paramLabel = "N", description = "Subscribers.")
  private int routerCount = 10;

  @Option(names = "--tables", paramLabel = "N", description = "Tables on each shard.")
  private int tableCount = 5000;

  @Option(names = "--shapes", paramLabel = "N", description = "Distinct definitions among them.")
  private int shapeCount = 300;

  @Option(names = "--design", description = "One of ${COMPLETION-CANDIDATES}, in any case.")
  private NotificationDesign design = NotificationDesign.ONE_SERVER;

  @Option(names = "--rollouts", paramLabel = "N", description = "One-table rollouts to measure.")
  private int rolloutCount = 3;

  @Option(names = "--duration", description = "The duration of each rollout.", defaultValue = "5s")
  private Duration rolloutDuration = Duration.ZERO;

  @Option(
      names = "--migrate",
      paramLabel = "N",
      description = "Finally change N tables on every shard.")
  private int migratedTableCount;

  @Option(names = "--base-port", paramLabel = "P", description = "The first port, on 127.0.1.x.")
  private int basePort = 20_000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    new NotificationBenchmark(
            new NotificationBenchmark.Options(
                shardCount,
                routerCount,
                tableCount,
                shapeCount,
                design,
                rolloutCount,
                rolloutDuration,
                migratedTableCount,
                basePort),
            System.out)
        .run();
    return ExitStatus.SUCCESS;
  }
}
