package io.schemalog.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.Metric;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LatencyLogTest {
  private static final long WARM_UP_START_NANOS = 123_456;
  private static final long ORIGIN_NANOS = 3_000_000_000L;

  @Test
  void reportsOnlyRequestsIntendedAfterTheWarmUp() {
    LatencyLog log = new LatencyLog(WARM_UP_START_NANOS, ORIGIN_NANOS, 0);
    for (long intendedNanos :
        List.of(
            WARM_UP_START_NANOS, ORIGIN_NANOS - 1, ORIGIN_NANOS, ORIGIN_NANOS + 1_000_000_000)) {
      log.record(createRead(intendedNanos));
    }
    Measurements measurements = new Measurements();
    log.addHistograms(
        new ShardTimeline(List.of(), 1, measurements.getViolations()), 50_000, measurements);

    assertThat(measurements.getHistogram(Metric.READS).getTotalCount()).isEqualTo(2);
    assertThat(measurements.getHistogram(Metric.READS, 50).getTotalCount()).isEqualTo(1);
    assertThat(measurements.getHistogram(Metric.READS, 51).getTotalCount()).isEqualTo(1);
  }

  private static CompletedOperation createRead(long intendedNanos) {
    return new CompletedOperation(
        OperationKind.READ_ALL_COLUMNS,
        0,
        0,
        0,
        false,
        0,
        intendedNanos,
        intendedNanos,
        intendedNanos + 1_000_000,
        RequestOutcome.SUCCEEDED,
        0,
        0,
        0);
  }
}
