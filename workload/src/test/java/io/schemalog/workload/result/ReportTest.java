package io.schemalog.workload.result;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReportTest {
  @TempDir Path directory;

  @Test
  void acceptsWritesOfTwoGeneratorsWithOneUnknownOutcome() throws IOException {
    assertThat(mergeTwoGenerators(15).hasViolations()).isFalse();
    assertThat(mergeTwoGenerators(16).hasViolations()).isFalse();
  }

  @Test
  void detectsLostAndRepeatedWrite() throws IOException {
    assertThat(mergeTwoGenerators(14).hasViolations()).isTrue();
    assertThat(mergeTwoGenerators(17).hasViolations()).isTrue();
  }

  @Test
  void warnsInsteadOfAuditingWhenResultFileIsMissing() {
    Report report = new Report(createGeneratorResult(new TableBalance(10, 10, 0, 0, 1, 15, 0)));
    assertThat(report.hasViolations()).isFalse();
    assertThat(print(report::print)).contains("lost writes were not checked");
  }

  @Test
  void mergesHistogramsAndSeries() throws IOException {
    Report report = mergeTwoGenerators(15);
    assertThat(print(report::print)).containsPattern("reads +2 +0.10");
    assertThat(print(report::printSeries)).contains("reads,1800000000,2,0.10");
  }

  @Test
  void measuresVisibilityUntilSlowestRouter() {
    Measurements measurements = new Measurements();
    List.of(
            new SchemaObservation("router0", 0, 5, 0),
            new SchemaObservation("router1", 0, 5, 900),
            new SchemaObservation(SchemaObservation.LOG, 0, 8, 1000),
            new SchemaObservation(SchemaObservation.COMMIT, 0, 8, 1003),
            new SchemaObservation(SchemaObservation.ACKNOWLEDGEMENT, 0, 9, 1025),
            new SchemaObservation("router0", 0, 8, 1004),
            new SchemaObservation("router0", 0, 8, 1200),
            new SchemaObservation("router1", 0, 9, 1020))
        .forEach(measurements::addObservation);
    assertThat(print(new Report(measurements)::print))
        .containsPattern("from log entry to all routers +1 +20\\.")
        .containsPattern("from saved to all routers +1 +17\\.")
        .containsPattern("acknowledged by all +1 +22\\.");
  }

  private Report mergeTwoGenerators(long observedRevisionChange) throws IOException {
    Measurements merged = new Measurements();
    for (TableBalance balance :
        List.of(
            new TableBalance(10, 10, 0, 0, 1, observedRevisionChange, 0),
            new TableBalance(5, 6, 0, 0, 0, 0, 0))) {
      Path file = directory.resolve("result.json");
      ResultFile.write(file, createGeneratorResult(balance));
      ResultFile.readInto(file, merged);
    }
    return new Report(merged);
  }

  private static Measurements createGeneratorResult(TableBalance balance) {
    Measurements measurements = new Measurements();
    measurements.addToCounter(Metric.GENERATORS, 1);
    measurements.addToCounter(Metric.DECLARED_GENERATORS, 2);
    measurements.addTableBalance("orders_0000", balance);
    measurements.getHistogram(Metric.READS).recordValue(100);
    measurements.getHistogram(Metric.READS, 1_800_000_000).recordValue(100);
    return measurements;
  }

  private static String print(Consumer<PrintWriter> printer) {
    StringWriter text = new StringWriter();
    printer.accept(new PrintWriter(text));
    return text.toString();
  }
}
