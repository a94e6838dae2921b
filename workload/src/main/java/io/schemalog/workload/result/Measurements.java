package io.schemalog.workload.result;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/**
 * The measurements of one or more processes. Everything merges by addition or union. Only {@link
 * #violations} may be used by several threads.
 */
public final class Measurements {
  private static final int SIGNIFICANT_DIGITS = 2;

  final NavigableMap<String, Long> counters = new TreeMap<>();
  final NavigableMap<String, Histogram> histograms = new TreeMap<>();
  final NavigableMap<String, NavigableMap<Long, Histogram>> series = new TreeMap<>();
  final NavigableMap<String, TableBalance> tableBalances = new TreeMap<>();
  final Set<SchemaObservation> observations = new HashSet<>();
  final List<String> warnings = new ArrayList<>();
  final Violations violations = new Violations();

  public Violations getViolations() {
    return violations;
  }

  public void addToCounter(String name, long amount) {
    counters.merge(name, amount, Long::sum);
  }

  public long getCounter(String name) {
    return counters.getOrDefault(name, 0L);
  }

  /** Returns the histogram of microseconds with this name, and creates it if necessary. */
  public Histogram getHistogram(String name) {
    return histograms.computeIfAbsent(name, _ -> createHistogram());
  }

  /** Returns one second's histogram of a time series, and creates it if necessary. */
  public Histogram getHistogram(String seriesName, long epochSecond) {
    return series
        .computeIfAbsent(seriesName, _ -> new TreeMap<>())
        .computeIfAbsent(epochSecond, _ -> createHistogram());
  }

  /** Adds every second of a series to the histogram with the same name. */
  public void sumSeries(String name) {
    series.getOrDefault(name, new TreeMap<>()).values().forEach(getHistogram(name)::add);
  }

  public void addTableBalance(String table, TableBalance balance) {
    tableBalances.merge(table, balance, TableBalance::add);
  }

  public void addObservation(SchemaObservation observation) {
    observations.add(observation);
  }

  /** Records a reason to distrust the figures. */
  public void addWarning(String warning) {
    warnings.add(warning);
  }

  public void addAll(Measurements other) {
    other.counters.forEach(this::addToCounter);
    other.histograms.forEach((name, histogram) -> getHistogram(name).add(histogram));
    other.series.forEach((name, seconds) ->
        seconds.forEach((second, histogram) -> getHistogram(name, second).add(histogram)));
    other.tableBalances.forEach(this::addTableBalance);
    observations.addAll(other.observations);
    warnings.addAll(other.warnings);
    violations.addAll(other.violations.getSummaries());
  }

  private static Histogram createHistogram() {
    return new Histogram(SIGNIFICANT_DIGITS);
  }
}
