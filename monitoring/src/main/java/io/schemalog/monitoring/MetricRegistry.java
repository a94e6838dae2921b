package io.schemalog.monitoring;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The metrics of one node. A metric is a callback that runs on the HTTP server's thread when it is
 * scraped, so recording costs the hot path one field increment. Names get the prefix {@code
 * schemalog_}, and counters the suffix {@code _total}.
 */
public final class MetricRegistry {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private static final String PREFIX = "schemalog_";

  private final List<Supplier<MetricSnapshot>> metrics = new CopyOnWriteArrayList<>();

  public void addCounter(String name, String help, DoubleSupplier value) {
    addLabeledCounter(
        name, help, () -> Map.of(Labels.EMPTY, value.getAsDouble()), labels -> labels);
  }

  /** Adds a counter with one sample for each value of {@code label}. */
  public void addCounter(
      String name, String help, String label, Supplier<Map<String, ? extends Number>> values) {
    addLabeledCounter(name, help, values, key -> Labels.of(label, key));
  }

  /** Adds a counter whose keys hold one value for each of {@code labels}. */
  public void addCounter(
      String name,
      String help,
      List<String> labels,
      Supplier<Map<List<String>, ? extends Number>> values) {
    addLabeledCounter(name, help, values, key -> Labels.of(labels, key));
  }

  public void addGauge(String name, String help, DoubleSupplier value) {
    addLabeledGauge(name, help, () -> Map.of(Labels.EMPTY, value.getAsDouble()), labels -> labels);
  }

  /** Adds a gauge with one sample for each value of {@code label}. */
  public void addGauge(
      String name, String help, String label, Supplier<Map<String, ? extends Number>> values) {
    addLabeledGauge(name, help, values, key -> Labels.of(label, key));
  }

  /** Adds a gauge whose keys hold one value for each of {@code labels}. */
  public void addGauge(
      String name,
      String help,
      List<String> labels,
      Supplier<Map<List<String>, ? extends Number>> values) {
    addLabeledGauge(name, help, values, key -> Labels.of(labels, key));
  }

  /** Adds a histogram of seconds for each value of {@code label}. */
  public void addHistogram(
      String name, String help, String label, Map<String, LatencyHistogram> histograms) {
    metrics.add(() -> {
      HistogramSnapshot.Builder result = HistogramSnapshot.builder().name(PREFIX + name).help(help);
      histograms.forEach((key, histogram) ->
          result.dataPoint(
              HistogramDataPointSnapshot.builder()
                  .labels(Labels.of(label, key))
                  .classicHistogramBuckets(histogram.getBuckets())
                  .sum(histogram.getSumSeconds())
                  .build()));
      return result.build();
    });
  }

  /** Returns the current values in the Prometheus text format. */
  byte[] scrape() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create()
          .write(output, new MetricSnapshots(metrics.stream().map(Supplier::get).toList()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private <K> void addLabeledCounter(
      String name,
      String help,
      Supplier<Map<K, ? extends Number>> values,
      Function<K, Labels> labeler) {
    metrics.add(() -> {
      CounterSnapshot.Builder counter = CounterSnapshot.builder().name(PREFIX + name).help(help);
      values
          .get()
          .forEach((key, value) ->
              counter.dataPoint(
                  CounterDataPointSnapshot.builder()
                      .labels(labeler.apply(key))
                      .value(value.doubleValue())
                      .build()));
      return counter.build();
    });
  }

  private <K> void addLabeledGauge(
      String name,
      String help,
      Supplier<Map<K, ? extends Number>> values,
      Function<K, Labels> labeler) {
    metrics.add(() -> {
      GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(PREFIX + name).help(help);
      values
          .get()
          .forEach((key, value) ->
              gauge.dataPoint(
                  GaugeDataPointSnapshot.builder()
                      .labels(labeler.apply(key))
                      .value(value.doubleValue())
                      .build()));
      return gauge.build();
    });
  }
}
