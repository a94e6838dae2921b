package io.schemalog.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PollSchedulerTest {
  private static final double MAX_NANOS = (double) PollScheduler.MAX_INTERVAL.toNanos();

  @Test
  void addsNoLatencyUnlessBothTheLoopAndTheMachineAreBusy() {
    assertThat(PollScheduler.computeIntervalNanos(1, 0.45)).isZero();
    assertThat(PollScheduler.computeIntervalNanos(0.3, 1)).isZero();
  }

  @Test
  void intervalGrowsWithTheLesserLoadUpToItsMaximum() {
    assertThat(PollScheduler.computeIntervalNanos(1, 0.6)).isStrictlyBetween(0.0, MAX_NANOS);
    assertThat(PollScheduler.computeIntervalNanos(0.5, 1)).isStrictlyBetween(0.0, MAX_NANOS);
    assertThat(PollScheduler.computeIntervalNanos(1, 1)).isEqualTo(MAX_NANOS);
  }
}
