package io.schemalog.binlog.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.agent.leader.ClockReading;
import io.schemalog.agent.log.ClockInterval;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceClockTest {
  private final List<ClockInterval> intervals = new ArrayList<>();
  private final SourceClock clock = new SourceClock(100_000, intervals::add);

  @Test
  void failoversBetweenClocksThatRepeatNoTimeRefuseNothing() {
    clock.addReading(0, new ClockReading(100_000, 0));
    clock.addReading(1, new ClockReading(108_000, 5000));
    clock.addReading(1, new ClockReading(208_000, 105_000));
    clock.addReading(2, new ClockReading(210_000, 110_000));

    assertThat(intervals).isEmpty();
  }

  @Test
  void promotedServerThatIsBehindIsReportedOnce() {
    clock.addReading(0, new ClockReading(200_000, 0));
    clock.addReading(1, new ClockReading(150_000, 5000));
    clock.addReading(1, new ClockReading(150_500, 5500));

    assertThat(intervals).containsExactly(new ClockInterval(150_000, 200_000));
  }

  @Test
  void clockBehindTheLogAndItsCorrectionAreReported() {
    clock.addReading(0, new ClockReading(50_000, 0));
    clock.addReading(0, new ClockReading(120_000, 500));

    assertThat(intervals)
        .containsExactly(new ClockInterval(50_000, 100_000), new ClockInterval(50_000, 120_000));
  }
}
