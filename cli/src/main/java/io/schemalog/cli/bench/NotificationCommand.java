package io.schemalog.cli.bench;

import io.schemalog.cli.ExitStatus;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.workload.tracker.MachineShare;
import io.schemalog.workload.tracker.NotificationBenchmark;
import io.schemalog.workload.tracker.NotificationDesign;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the notification benchmark. */
@Command(
    name = "notification",
    description =
        "Measures cold start, change visibility and notification bytes, with real publishers and subscribers and no rows. Needs no running cluster.",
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

  @Option(names = "--tls", description = "Uses TLS on loopback too.")
  private boolean usesTls;

  @ArgGroup(
      exclusive = false,
      heading = "On several machines, in place of --shards, --routers and --base-port:%n")
  private @Nullable Machines machines;

  static final class Machines {
    @Option(
        names = "--cluster",
        paramLabel = "DIR",
        required = true,
        description = "A copy of a directory from 'cluster init --hosts', with no node running.")
    Path directory = Path.of("");

    @Option(names = "--host", required = true, description = "This machine's name in it.")
    String host = "";

    @Option(
        names = "--start",
        paramLabel = "SECONDS",
        required = true,
        description =
            "The Unix time of the first step, the same on all machines, and late enough for the publishers to start.")
    long startSeconds;

    @Option(names = "--step", defaultValue = "30s", description = "The time allowed for each step.")
    Duration stepInterval = Duration.ZERO;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (machines == null) {
      createBenchmark(shardCount, routerCount)
          .runLocally(Settings.DEFAULTS.with(Settings.TLS.key(), usesTls ? "always" : "auto"));
    } else {
      ClusterDirectory cluster = ClusterDirectory.open(machines.directory);
      createBenchmark(cluster.config().shardCount(), cluster.config().routerCount())
          .runShare(
              new MachineShare(
                  cluster,
                  machines.host,
                  Instant.ofEpochSecond(machines.startSeconds),
                  machines.stepInterval));
    }
    return ExitStatus.SUCCESS;
  }

  private NotificationBenchmark createBenchmark(int shards, int routers) {
    return new NotificationBenchmark(
        new NotificationBenchmark.Options(
            shards,
            routers,
            tableCount,
            shapeCount,
            design,
            rolloutCount,
            rolloutDuration,
            migratedTableCount,
            basePort),
        System.out);
  }
}
