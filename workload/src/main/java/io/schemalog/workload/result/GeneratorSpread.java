package io.schemalog.workload.result;

import static io.schemalog.workload.result.Report.formatMillis;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Compares the p99 of each generator, since a few slow machines can decide the merged one. */
public final class GeneratorSpread {
  private static final String ROW_FORMAT = "%-58s %11s %9s %9s %9s%n";

  private final int firstSecond;
  private final int endSecond;
  private final Measurements merged = new Measurements();
  private final Map<String, List<Long>> percentiles = new TreeMap<>();

  /** Covers the measured seconds from {@code firstSecond} until {@code endSecond}, exclusive. */
  public GeneratorSpread(int firstSecond, int endSecond) {
    this.firstSecond = firstSecond;
    this.endSecond = endSecond;
  }

  /** Ignores the measurements of a process that is not a generator. */
  public void addProcess(Measurements process) {
    for (String name : List.of(Metric.READS, Metric.WRITES)) {
      NavigableMap<Long, Histogram> seconds = process.series.get(name);
      if (seconds != null) {
        Histogram sum = new Measurements().getHistogram(name);
        long start = seconds.firstKey();
        seconds.subMap(start + firstSecond, start + endSecond).values().forEach(sum::add);
        merged.getHistogram(name).add(sum);
        percentiles.computeIfAbsent(name, _ -> new ArrayList<>()).add(sum.getValueAtPercentile(99));
      }
    }
  }

  public void print(PrintWriter out) {
    out.printf(ROW_FORMAT, "p99 in ms, by generator", "merged", "best", "median", "worst");
    percentiles.forEach((name, values) -> {
      List<Long> sorted = values.stream().sorted().toList();
      out.printf(
          ROW_FORMAT,
          "p99 of " + name,
          formatMillis(merged.getHistogram(name).getValueAtPercentile(99)),
          formatMillis(sorted.getFirst()),
          formatMillis(sorted.get(sorted.size() / 2)),
          formatMillis(sorted.getLast()));
    });
    out.println();
  }
}
