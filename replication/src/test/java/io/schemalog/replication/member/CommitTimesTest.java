package io.schemalog.replication.member;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CommitTimesTest {
  private static final long FUTURE_MILLIS = 7_200_000;

  private long nowMillis;
  private long offsetMillis;
  private final CommitTimes times =
      new CommitTimes(() -> nowMillis + offsetMillis, () -> nowMillis);

  @Test
  void downsamplingNeverOverstatesAnIndex() {
    for (nowMillis = 1; nowMillis <= 100_000; nowMillis++) {
      times.addSample(nowMillis, FUTURE_MILLIS);
    }

    for (long timeMillis = 1; timeMillis <= 100_000; timeMillis += 7) {
      assertThat(timeMillis - 1 - times.findIndexBefore(timeMillis))
          .isBetween(0L, timeMillis > 96_000 ? 0L : 100L);
    }
  }

  @Test
  void forwardStepDiscardsTheSamplesOfAClockThatWasBehind() {
    times.addSample(5, FUTURE_MILLIS);
    assertThat(times.findIndexBefore(1000)).isEqualTo(5);

    offsetMillis = FUTURE_MILLIS;
    times.addSample(6, FUTURE_MILLIS);

    assertThat(times.findIndexBefore(1000)).isZero();
  }
}
