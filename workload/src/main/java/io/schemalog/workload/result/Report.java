package io.schemalog.workload.result;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Completes the checks that need every process's measurements, and prints the figures. */
public final class Report {
  private static final String ROW_FORMAT = "%-58s %11s %9s %9s %9s %9s%n";

  private final Measurements measurements;

  /** Takes ownership of {@code measurements}. */
  public Report(Measurements measurements) {
    this.measurements = measurements;
    checkTableBalances();
    VisibilityDelays.record(measurements);
  }

  public boolean hasViolations() {
    return measurements.violations.getCount() > 0;
  }

  public void print(PrintWriter out) {
    print(out, _ -> true);
  }

  /** Omits the breakdown of latencies and the generator's own figures. */
  public void printSummary(PrintWriter out) {
    print(
        out,
        name -> !name.matches("(reads|writes|schema change), .*") && !name.startsWith("generator"));
  }

  private void print(PrintWriter out, Predicate<String> isShown) {
    out.printf(ROW_FORMAT, "Latency in ms", "count", "p50", "p99", "p99.9", "max");
    measurements.histograms.forEach((name, histogram) -> {
      if (histogram.getTotalCount() > 0 && isShown.test(name)) {
        out.printf(
            ROW_FORMAT,
            name,
            histogram.getTotalCount(),
            formatPercentile(histogram, 50),
            formatPercentile(histogram, 99),
            formatPercentile(histogram, 99.9),
            formatPercentile(histogram, 100));
      }
    });
    out.println();
    measurements.counters.keySet().stream()
        .filter(isShown)
        .forEach(name -> printCounter(out, name, measurements.getCounter(name)));
    measurements.warnings.stream()
        .filter(isShown)
        .forEach(warning -> out.println("WARNING: " + warning));
    out.printf("%-58s %11d%n", "violations", measurements.violations.getCount());
    measurements
        .violations
        .getSummaries()
        .forEach((kind, summary) -> {
          out.println(kind + ": " + summary.count());
          summary.examples().forEach(example -> out.println("  " + example));
        });
    out.flush();
  }

  /** Prints one CSV line for each second of each series. */
  public void printSeries(PrintWriter out) {
    out.println("series,epoch_second,count,p50_ms,p99_ms,p999_ms,max_ms");
    measurements.series.forEach((name, seconds) ->
        seconds.forEach((second, histogram) -> {
          out.print(name + "," + second + "," + histogram.getTotalCount());
          for (double percentile : new double[] {50, 99, 99.9, 100}) {
            out.print("," + formatPercentile(histogram, percentile));
          }
          out.println();
        }));
    out.flush();
  }

  private void printCounter(PrintWriter out, String name, long value) {
    switch (name) {
      case Metric.DECLARED_GENERATORS -> {}
      case Metric.GENERATOR_SECONDS ->
          printRatio(
              out,
              "requests per second",
              countRequests() * measurements.getCounter(Metric.GENERATORS),
              value);
      case Metric.GENERATOR_CPU_MICROS ->
          printRatio(out, name + " per request", value, countRequests());
      case Metric.CONSUMER_CPU_MICROS ->
          printRatio(out, name + " per event", value, measurements.getCounter(Metric.EVENTS));
      default -> out.printf("%-58s %11d%n", name, value);
    }
  }

  private long countRequests() {
    return Stream.of(Metric.READS, Metric.WRITES)
        .map(measurements.histograms::get)
        .filter(Objects::nonNull)
        .mapToLong(Histogram::getTotalCount)
        .sum();
  }

  private void checkTableBalances() {
    long generatorCount = measurements.getCounter(Metric.GENERATORS);
    if (generatorCount == 0) {
      return;
    }
    if (measurements.getCounter(Metric.DECLARED_GENERATORS) != generatorCount * generatorCount) {
      measurements.addWarning(
          "lost writes were not checked, which needs the result file of every generator");
      return;
    }
    long auditedCount = 0;
    for (Map.Entry<String, TableBalance> entry : measurements.tableBalances.entrySet()) {
      if (entry.getValue().auditCount() == 1) {
        auditedCount++;
        if (!entry.getValue().matchesAcknowledgements()) {
          measurements.violations.add(ViolationKind.LOST_OR_REPEATED_WRITE, entry.toString());
        }
      }
    }
    measurements.addToCounter("tables audited for lost writes", auditedCount);
  }

  private static void printRatio(PrintWriter out, String name, long numerator, long denominator) {
    if (denominator > 0) {
      out.printf(Locale.ROOT, "%-58s %11.1f%n", name, (double) numerator / denominator);
    }
  }

  private static String formatPercentile(Histogram histogram, double percentile) {
    return formatMillis(histogram.getValueAtPercentile(percentile));
  }

  static String formatMillis(long micros) {
    return String.format(Locale.ROOT, "%.2f", micros / 1000.0);
  }
}
