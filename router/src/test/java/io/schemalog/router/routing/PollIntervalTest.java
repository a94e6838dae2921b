package io.schemalog.router.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PollIntervalTest {
  private static final long TICK_NANOS = QueryRouter.TICK.toNanos();

  private PollInterval interval = new PollInterval(Duration.ofMillis(1), 0);
  private long nowNanos;

  @Test
  void isOneTenthOfTheLatencyOnASlowNetwork() {
    assertThat(runLoad(12_000, 5000)).isBetween(490_000L, 510_000L);
  }

  @Test
  void isZeroForOneClientThatWaitsForEachAnswer() {
    assertThat(runLoad(10_000, 100)).isZero();
  }

  @Test
  void isZeroWhileFewEventsWouldShareAWakeUp() {
    assertThat(runLoad(4000, 5000)).isZero();
  }

  @Test
  void isAtMostTheMaximum() {
    assertThat(runLoad(12_000, 20_000)).isEqualTo(1_000_000);
    interval = new PollInterval(Duration.ZERO, nowNanos);
    assertThat(runLoad(12_000, 20_000)).isZero();
  }

  @Test
  void returnsToZeroWhenTheLatencyFalls() {
    assertThat(runLoad(12_000, 5000)).isPositive();
    assertThat(runLoad(12_000, 250)).isZero();
  }

  /** Returns the interval after one second of the load. */
  private long runLoad(int callsPerSecond, int latencyMicros) {
    long nanos = 0;
    for (int tick = 0; tick < 40; tick++) {
      for (int call = 0; call < callsPerSecond / 40; call++) {
        interval.recordCall();
      }
      nowNanos += TICK_NANOS;
      nanos = interval.update(nowNanos, callsPerSecond * latencyMicros / 1_000_000);
    }
    return nanos;
  }
}
