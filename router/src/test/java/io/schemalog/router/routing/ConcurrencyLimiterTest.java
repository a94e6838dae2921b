package io.schemalog.router.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/** A limiter in front of a simulated first-in, first-out server, in steps of one millisecond. */
final class ConcurrencyLimiterTest {
  private static final int CAPACITY = 20;
  private static final long MILLISECOND = 1_000_000;

  private record Answer(long startNanos, long arrivalNanos) {}

  private final ConcurrencyLimiter limiter = new ConcurrencyLimiter();
  private final ArrayDeque<Long> queue = new ArrayDeque<>();
  private final ArrayDeque<Answer> answers = new ArrayDeque<>();
  private long nowNanos;
  private int networkMillis = 1;
  private int refusedCount;
  private int servedCount;
  private long maxLatencyMillis;

  @Test
  void twiceTheCapacityKeepsThroughputAndLatencyAndRecovers() {
    warmUp();
    run(6_000, 2 * CAPACITY, CAPACITY);
    run(10_000, 2 * CAPACITY, CAPACITY);
    assertThat(servedCount).isEqualTo(10_000 * CAPACITY);
    assertThat(maxLatencyMillis).isLessThan(40);
    run(200, CAPACITY / 2, CAPACITY);
    run(5_000, CAPACITY / 2, CAPACITY);
    assertThat(refusedCount).isZero();
    assertThat(maxLatencyMillis).isLessThan(5);
  }

  @Test
  void pausesAtNinetyPercentOfCapacityShedNothing() {
    warmUp();
    for (int pause = 0; pause < 10; pause++) {
      run(100, CAPACITY * 9 / 10, 0);
      assertThat(refusedCount).isZero();
      run(1_500, CAPACITY * 9 / 10, CAPACITY);
      assertThat(refusedCount).isZero();
    }
  }

  @Test
  void aColdServerAndTheBacklogOfAFailoverShedNothing() {
    warmUp();
    run(2_000, CAPACITY / 2, 0);
    assertThat(refusedCount).isZero();
    limiter.restartWarmUp();
    run(10_000, CAPACITY / 2, CAPACITY / 4);
    assertThat(refusedCount).isZero();
    run(60_000, CAPACITY / 2, CAPACITY);
    assertThat(refusedCount).isZero();
  }

  @Test
  void aDistantServerIsNotOverloaded() {
    networkMillis = 150;
    warmUp();
    run(20_000, CAPACITY / 2, CAPACITY);
    assertThat(refusedCount).isZero();
  }

  @Test
  void aNetworkThatBecomesSlowIsSoonToldFromAQueue() {
    warmUp();
    networkMillis = 150;
    run(5_000, CAPACITY / 2, CAPACITY);
    assertThat(refusedCount).isLessThan(servedCount / 4);
    run(20_000, CAPACITY / 2, CAPACITY);
    assertThat(refusedCount).isZero();
  }

  private void warmUp() {
    run(70_000, CAPACITY / 2, CAPACITY);
    assertThat(refusedCount).isZero();
  }

  /** Resets the counts and runs; both rates are per millisecond. */
  private void run(int millis, int arrivalRate, int serviceRate) {
    refusedCount = 0;
    servedCount = 0;
    maxLatencyMillis = 0;
    for (int step = 0; step < millis; step++) {
      nowNanos += MILLISECOND;
      for (int count = 0; count < arrivalRate; count++) {
        if (limiter.shouldRefuse()) {
          refusedCount++;
        } else {
          limiter.onStarted();
          queue.add(nowNanos);
        }
      }
      for (int count = 0; count < serviceRate && !queue.isEmpty(); count++) {
        answers.add(new Answer(queue.remove(), nowNanos + networkMillis * MILLISECOND));
      }
      while (!answers.isEmpty() && answers.element().arrivalNanos() <= nowNanos) {
        long startNanos = answers.remove().startNanos();
        limiter.onFinished(startNanos, nowNanos);
        servedCount++;
        maxLatencyMillis = Math.max(maxLatencyMillis, (nowNanos - startNanos) / MILLISECOND);
      }
    }
  }
}
