package io.schemalog.cli.bench;

import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.Report;
import io.schemalog.workload.result.ResultFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that give all processes of a benchmark one schedule, and each a result file. */
final class MeasurementOptions {
  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_SECONDS",
      description = "When the warm-up starts (default: as soon as ready).")
  private @Nullable Long startEpochSecond;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      description = "Time that is checked but not measured (default: 10s).")
  private Duration warmUp = Duration.ofSeconds(10);

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Time that is measured (default: 30s).")
  private Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Also writes the result to FILE, for 'bench report'.")
  private @Nullable Path output;

  /** Returns the start of the warm-up. Without {@code --start-at}, the first call fixes it. */
  Instant resolveStart() {
    if (startEpochSecond == null) {
      startEpochSecond = Instant.now().getEpochSecond() + 1;
    }
    return Instant.ofEpochSecond(startEpochSecond);
  }

  boolean hasCommonStart() {
    return startEpochSecond != null;
  }

  Duration getWarmUp() {
    return warmUp;
  }

  Duration getDuration() {
    return duration;
  }

  Instant resolveMeasurementStart() {
    return resolveStart().plus(warmUp);
  }

  Instant resolveEnd() {
    return resolveMeasurementStart().plus(duration);
  }

  /** Fails now, rather than after the run, if the result file cannot be written. */
  void checkOutput() throws IOException {
    if (output != null) {
      Files.writeString(output, "");
    }
  }

  /** Writes and prints the result, and returns the exit status. */
  int publish(Measurements measurements) throws IOException {
    if (output != null) {
      ResultFile.write(output, measurements);
    }
    return ReportCommand.printReport(new Report(measurements));
  }
}
