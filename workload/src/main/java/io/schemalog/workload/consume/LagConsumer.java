package io.schemalog.workload.consume;

import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.Metric;
import io.schemalog.workload.result.SchemaObservation;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.HdrHistogram.Histogram;

/**
 * A consumer of all shards that checks every event and measures its lag, from the primary's
 * timestamp to this machine's wall clock.
 */
public final class LagConsumer {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private LagConsumer() {}

  /** Reads from {@code start} until {@code end}, and records lag from {@code measurementStart}. */
  public static Measurements consume(
      ClusterDirectory cluster,
      String name,
      StartPoint start,
      Instant measurementStart,
      Instant end)
      throws StreamRefusedException, InterruptedException {
    Measurements measurements = new Measurements();
    EventChecker checker =
        new EventChecker(cluster.config().shardCount(), measurements.getViolations());
    long measurementStartMillis = measurementStart.toEpochMilli();
    long eventCount = 0;
    try (ChangeStreamReader reader =
        ChangeStreamReader.open(cluster.path(), new ReaderOptions(name).from(start))) {
      while (Instant.now().isBefore(end)) {
        List<ChangeEvent> events = reader.poll(POLL_TIMEOUT);
        long nowMillis = System.currentTimeMillis();
        Histogram lags =
            nowMillis >= measurementStartMillis
                ? measurements.getHistogram(Metric.STREAM_LAG, nowMillis / 1000)
                : null;
        for (ChangeEvent event : events) {
          if (event instanceof ChangeEvent.RowChanged row && checker.checkEvent(row)) {
            eventCount++;
            if (lags != null) {
              lags.recordValue(Math.max(0, nowMillis - row.timestampMillis()) * 1000);
            }
          } else if (event instanceof ChangeEvent.SchemaChanged change) {
            measurements.addToCounter(Metric.SCHEMA_EVENTS, 1);
            LogPosition position = change.position();
            measurements.addObservation(
                new SchemaObservation(
                    SchemaObservation.LOG,
                    position.shard(),
                    position.index(),
                    change.timestampMillis()));
          }
        }
      }
    }
    measurements.sumSeries(Metric.STREAM_LAG);
    measurements.addToCounter(Metric.EVENTS, eventCount);
    measurements.addToCounter("consumers", 1);
    return measurements;
  }
}
