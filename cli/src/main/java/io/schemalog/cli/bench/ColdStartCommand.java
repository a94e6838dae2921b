package io.schemalog.cli.bench;

import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.ExitStatus;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.dataset.DatasetLoader;
import io.schemalog.workload.tracker.ColdStartBenchmark;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the cold-start benchmark. */
@Command(
    name = "cold-start",
    description =
        "Kills a router of this machine, starts it, and measures the time until it answers a read of all shards. Needs 'bench prepare'.",
    footer = "%nExample:%n  schemalog bench cold-start --router router3")
final class ColdStartCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--router",
      paramLabel = "NODE",
      description = "The router to restart (default: router0).")
  private NodeName router = NodeName.router(0);

  @Option(
      names = "--start-at",
      paramLabel = "SECONDS",
      description = "The Unix time of the start, for several routers at once (default: now).")
  private long startSeconds;

  @Override
  public Integer call() {
    if (router.isServer()) {
      throw new IllegalArgumentException(router + " is not a router");
    }
    try (ColdStartBenchmark benchmark =
        new ColdStartBenchmark(cluster.open(), router, DatasetLoader.PARAMETER_TABLE)) {
      benchmark.killRouter();
      Futures.sleep(Duration.between(Instant.now(), Instant.ofEpochSecond(startSeconds)));
      Instant start = Instant.now();
      ColdStartBenchmark.Result result = benchmark.startRouter();
      System.out.printf(
          Locale.ROOT,
          "%s: read all shards after %d ms, with %d ms of CPU; started at %s%n",
          router,
          result.elapsedTime().toMillis(),
          result.cpuTime().toMillis(),
          start);
    }
    return ExitStatus.SUCCESS;
  }
}
