package io.schemalog.monitoring;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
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
import java.util.function.Supplier;

/**
 * The metrics of one node. A metric is a callback that runs on the HTTP server's thread when it is
 * scraped, so recording costs the hot path one field increment. Names get the prefix {@code
 * schemalog_}, and counters the suffix {@code _total}.
 */
public final class MetricRegistry {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private static final String NO_LABEL = "";

  private record Metric(
      String name,
      String help,
      boolean isCounter,
      String label,
      Supplier<Map<String, ? extends Number>> values) {}

  private final List<Metric> metrics = new CopyOnWriteArrayList<>();

  public void addCounter(String name, String help, DoubleSupplier value) {
    addCounter(name, help, NO_LABEL, () -> Map.of(NO_LABEL, value.getAsDouble()));
  }

  /** Adds a counter with one sample for each value of {@code label}. */
  public void addCounter(
      String name, String help, String label, Supplier<Map<String, ? extends Number>> values) {
    metrics.add(new Metric("schemalog_" + name, help, true, label, values));
  }

  public void addGauge(String name, String help, DoubleSupplier value) {
    addGauge(name, help, NO_LABEL, () -> Map.of(NO_LABEL, value.getAsDouble()));
  }

  /** Adds a gauge with one sample for each value of {@code label}. */
  public void addGauge(
      String name, String help, String label, Supplier<Map<String, ? extends Number>> values) {
    metrics.add(new Metric("schemalog_" + name, help, false, label, values));
  }

  /** Returns the current values in the Prometheus text format. */
  byte[] scrape() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create()
          .write(
              output,
              new MetricSnapshots(metrics.stream().map(MetricRegistry::takeSnapshot).toList()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private static MetricSnapshot takeSnapshot(Metric metric) {
    CounterSnapshot.Builder counter =
        CounterSnapshot.builder().name(metric.name()).help(metric.help());
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(metric.name()).help(metric.help());
    metric
        .values()
        .get()
        .forEach((labelValue, value) -> {
          Labels labels =
              metric.label().equals(NO_LABEL)
                  ? Labels.EMPTY
                  : Labels.of(metric.label(), labelValue);
          if (metric.isCounter()) {
            counter.dataPoint(
                CounterSnapshot.CounterDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.doubleValue())
                    .build());
          } else {
            gauge.dataPoint(
                GaugeSnapshot.GaugeDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.doubleValue())
                    .build());
          }
        });
    return metric.isCounter() ? counter.build() : gauge.build();
  }
}
