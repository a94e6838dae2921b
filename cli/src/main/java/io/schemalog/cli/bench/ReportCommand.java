package io.schemalog.cli.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.cli.ExitStatus;
import io.schemalog.workload.result.GeneratorSpread;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.Report;
import io.schemalog.workload.result.ResultFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Merges result files. */
@Command(
    name = "report",
    description =
        "Merges the result files of one run, and checks it for lost writes. Exits with 1 on a violation.",
    footer = "%nExample:%n  schemalog bench report results/*.json --series latency.csv")
final class ReportCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "Result files of generators, consumers and monitors.")
  private List<Path> files = List.of();

  @Option(
      names = "--series",
      paramLabel = "CSV",
      description = "Writes the percentiles of each second to CSV.")
  private @Nullable Path seriesFile;

  @Option(
      names = "--seconds",
      arity = "2",
      paramLabel = "N",
      description = "Limits the p99 by generator to the measured time between these two seconds.")
  private int[] seconds = {0, Integer.MAX_VALUE};

  @Override
  public Integer call() throws IOException {
    Measurements merged = new Measurements();
    GeneratorSpread spread = new GeneratorSpread(seconds[0], seconds[1]);
    for (Path file : files) {
      try {
        Measurements process = new Measurements();
        ResultFile.readInto(file, process);
        spread.addProcess(process);
        merged.addAll(process);
      } catch (IOException exception) {
        throw new UncheckedIOException(
            "cannot read the result file " + file + ": " + exception.getMessage(), exception);
      }
    }
    Report report = new Report(merged);
    if (seriesFile != null) {
      try (PrintWriter out = new PrintWriter(Files.newBufferedWriter(seriesFile))) {
        report.printSeries(out);
      }
    }
    return printReport(
        report,
        (_, out) -> {
          spread.print(out);
          report.print(out);
        });
  }

  /** Prints {@code report} to standard output and returns the exit status. */
  static int printReport(Report report) {
    return printReport(report, Report::print);
  }

  static int printReport(Report report, BiConsumer<Report, PrintWriter> printer) {
    printer.accept(report, new PrintWriter(System.out, false, UTF_8));
    return report.hasViolations() ? ExitStatus.FAILURE : ExitStatus.SUCCESS;
  }
}
