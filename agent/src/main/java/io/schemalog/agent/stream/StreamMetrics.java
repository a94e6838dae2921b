package io.schemalog.agent.stream;

import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.protocol.control.ReaderLag;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The metrics of a {@link StreamService}. */
final class StreamMetrics {
  private StreamMetrics() {}

  static void register(
      MetricRegistry registry,
      StreamContext context,
      Supplier<List<ReaderLag>> readers,
      Supplier<Map<String, Double>> exitedLagSeconds) {
    registry.addGauge("stream_readers", "Subscribed readers.", () -> readers.get().size());
    registry.addGauge(
        "stream_oldest_index",
        "Index of the oldest position at which a reader can resume.",
        () -> context.source().getPruneFloor().index());
    registry.addGauge(
        "stream_reader_lag_seconds",
        "Age of the oldest entry that the reader's consumer has not taken.",
        "reader",
        () -> {
          Map<String, Double> lags = new TreeMap<>();
          readers
              .get()
              .forEach(reader -> lags.merge(reader.name(), reader.lagMillis() / 1e3, Math::max));
          exitedLagSeconds.get().forEach(lags::putIfAbsent);
          return lags;
        });
  }
}
