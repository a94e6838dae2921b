package io.schemalog.monitoring;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Durations in fixed buckets. Recording costs a few comparisons and two additions. Thread-safe. */
public final class LatencyHistogram {
  /** Each bucket's inclusive limit. A further bucket holds the longer durations. */
  private static final long[] UPPER_BOUND_NANOS =
      DoubleStream.of(
              0.25, 0.5, 1, 2, 3, 5, 7.5, 10, 15, 25, 50, 100, 250, 500, 1_000, 2_500, 10_000)
          .mapToLong(millis -> (long) (millis * 1e6))
          .toArray();

  private final LongAdder[] counts =
      Stream.generate(LongAdder::new).limit(UPPER_BOUND_NANOS.length + 1).toArray(LongAdder[]::new);
  private final LongAdder sumNanos = new LongAdder();

  public void recordNanos(long nanos) {
    // Most durations are in the first buckets, where a scan is faster than a binary search.
    int bucket = 0;
    while (bucket < UPPER_BOUND_NANOS.length && nanos > UPPER_BOUND_NANOS[bucket]) {
      bucket++;
    }
    counts[bucket].increment();
    sumNanos.add(nanos);
  }

  public long getCount() {
    return Arrays.stream(counts).mapToLong(LongAdder::sum).sum();
  }

  public double getSumSeconds() {
    return sumNanos.sum() / 1e9;
  }

  ClassicHistogramBuckets getBuckets() {
    double[] upperBoundSeconds =
        DoubleStream.concat(
                Arrays.stream(UPPER_BOUND_NANOS).mapToDouble(nanos -> nanos / 1e9),
                DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();
    return ClassicHistogramBuckets.of(
        upperBoundSeconds, Arrays.stream(counts).mapToLong(LongAdder::sum).toArray());
  }
}
