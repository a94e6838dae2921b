package io.schemalog.router.routing.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PollIntervalTest {
  private static final long TICK_NANOS = ShardClient.TICK.toNanos();

  private PollInterval interval = new PollInterval(PollInterval.DEFAULT_MAXIMUM, 0);
  private long nowNanos;

  @Test
  void isOneTenthOfTheLatencyOnASlowNetwork() {
    assertThat(runLoad(12_000, 5000)).isBetween(480_000L, 520_000L);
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
    assertThat(runLoad(12_000, 200_000)).isBetween(4_900_000L, 5_000_000L);
    interval = new PollInterval(Duration.ZERO, nowNanos);
    assertThat(runLoad(12_000, 20_000)).isZero();
  }

  @Test
  void isZeroWhileOnlyAMinorityOfLookupsIsSlow() {
    assertThat(runLoad(12_000, 300, 300, 200_000)).isZero();
  }

  @Test
  void returnsToZeroWhenTheLatencyFalls() {
    assertThat(runLoad(12_000, 5000)).isPositive();
    assertThat(runLoad(12_000, 250)).isZero();
  }

  /** Returns the interval after one second of lookups that take {@code latenciesMicros} in turn. */
  private long runLoad(int callsPerSecond, int... latenciesMicros) {
    long nanos = 0;
    for (int tick = 0; tick < 40; tick++) {
      for (int call = 0; call < callsPerSecond / 40; call++) {
        interval.recordLookup(latenciesMicros[call % latenciesMicros.length] * 1000L);
      }
      nowNanos += TICK_NANOS;
      nanos = interval.update(nowNanos);
    }
    return nanos;
  }
}
