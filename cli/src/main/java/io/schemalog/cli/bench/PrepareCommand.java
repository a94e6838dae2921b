package io.schemalog.cli.bench;

import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.ExitStatus;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.dataset.DatasetLoader;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Creates and fills the benchmark's tables. */
@Command(
    name = "prepare",
    description =
        "Creates and fills the benchmark's tables. Repeating it completes an interrupted load.",
    footer =
        "%nExample:%n  schemalog bench prepare --tables 5000 --generator 3/40 --routers router3")
final class PrepareCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster = new ClusterOption();
  @Mixin private ShareOptions share = new ShareOptions();

  @Option(
      names = "--tables",
      paramLabel = "N",
      description = "Tables on each shard (default: 5000).")
  private int tableCount = 5_000;

  @Option(names = "--rows", paramLabel = "N", description = "Rows on each shard (default: 100000).")
  private int rowsPerShard = 100_000;

  @Option(
      names = "--sessions",
      paramLabel = "N",
      description = "Parallel sessions for each shard (default: 8).")
  private int sessionsPerShard = 8;

  @Override
  public Integer call() {
    if (sessionsPerShard < 1) {
      throw new IllegalArgumentException("--sessions must be at least 1");
    }
    ClusterDirectory directory = cluster.open();
    Dataset dataset = Dataset.create(directory.config(), tableCount, rowsPerShard);
    List<Integer> shards =
        IntStream.range(0, dataset.getShardCount())
            .filter(shard -> shard % share.getCount() == share.getIndex())
            .boxed()
            .toList();
    long startNanos = System.nanoTime();
    try (IoThread loop = new IoThread("loader")) {
      DatasetLoader loader = new DatasetLoader(loop, share.getTarget(directory, loop), dataset);
      Runnable printProgress =
          () ->
              System.err.println(
                  "loaded "
                      + loader.getLoadedTableCount()
                      + " of "
                      + shards.size() * tableCount
                      + " tables");
      loop.getNettyLoop().scheduleAtFixedRate(printProgress, 5, 5, TimeUnit.SECONDS);
      loader.loadShards(shards, sessionsPerShard);
    }
    System.out.printf(
        Locale.ROOT,
        "loaded %d tables on each of %d shards in %.1f s%n",
        tableCount,
        shards.size(),
        (System.nanoTime() - startNanos) / 1e9);
    return ExitStatus.SUCCESS;
  }
}
