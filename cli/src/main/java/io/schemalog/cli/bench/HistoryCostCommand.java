package io.schemalog.cli.bench;

import io.schemalog.cli.ExitStatus;
import io.schemalog.workload.tracker.HistoryBenchmark;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the history benchmark. */
@Command(
    name = "history",
    description =
        "Measures the log, checkpoint and heap bytes of one changed table. Needs no cluster.",
    footer = "%nExample:%n  schemalog bench history --tables 50,5000,20000",
    showDefaultValues = true)
final class HistoryCostCommand implements Callable<Integer> {
  @Option(
      names = "--tables",
      paramLabel = "N",
      split = ",",
      description = "Table counts to compare.",
      defaultValue = "50,5000,20000")
  private List<Integer> tableCounts = List.of();

  @Option(
      names = "--shapes",
      paramLabel = "N",
      description = "Distinct definitions among the tables.")
  private int shapeCount = 300;

  @Option(names = "--changes", paramLabel = "N", description = "Changes to apply.")
  private int changeCount = 20_000;

  @Override
  public Integer call() {
    if (shapeCount < 1 || changeCount < 1 || tableCounts.stream().anyMatch(count -> count < 1)) {
      throw new IllegalArgumentException("--tables, --shapes and --changes must be at least 1");
    }
    HistoryBenchmark.run(tableCounts, shapeCount, changeCount, System.out);
    return ExitStatus.SUCCESS;
  }
}
