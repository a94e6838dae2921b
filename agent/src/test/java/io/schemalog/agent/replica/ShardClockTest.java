package io.schemalog.agent.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ShardClockTest {
  private static final long ORIGIN_MILLIS = 1_800_000_000_000L;

  private long nowMillis;
  private long errorMillis;
  private int stepCount;
  private final ShardClock clock =
      new ShardClock(
          () -> ORIGIN_MILLIS + nowMillis + errorMillis, () -> nowMillis, () -> stepCount++);

  @ParameterizedTest
  @CsvSource({"7200000, 0", "-10000, 0", "0, 7200000", "0, -10000"})
  void oneWrongClockIsOutvoted(long ownErrorMillis, long peerErrorMillis) {
    errorMillis = ownErrorMillis;
    clock.addSample(1, 0, ORIGIN_MILLIS + peerErrorMillis);
    assertThat(readCorrectionMillis()).isZero();
    clock.addSample(2, 0, ORIGIN_MILLIS);
    nowMillis += 60_000;

    assertThat(readCorrectionMillis()).isCloseTo(-ownErrorMillis, within(3L));
  }

  @ParameterizedTest
  @CsvSource({"30000, false", "0, true"})
  void forwardStepIsUncertainUntilOnePeerConfirmsItOrBothRefuteIt(
      long peerStepMillis, boolean needsBothPeers) {
    stepOwnClock();
    clock.addSample(1, nowMillis, ORIGIN_MILLIS + nowMillis + peerStepMillis);
    assertThat(clock.isUncertain()).isEqualTo(needsBothPeers);
    clock.addSample(2, nowMillis, ORIGIN_MILLIS + nowMillis + peerStepMillis);

    assertThat(clock.isUncertain()).isFalse();
    assertThat(errorMillis + readCorrectionMillis()).isCloseTo(peerStepMillis, within(3L));
  }

  @Test
  void silentPeersDelayEntriesForOneSecondDespiteFurtherSteps() {
    stepOwnClock();
    nowMillis += 1000;
    errorMillis += 1000;

    assertThat(clock.isUncertain()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1000", "30000", "60000"})
  void samplesOfTheFirstStepDoNotRefuteTheSecond(long secondStepMillis) {
    stepOwnClock();
    long requestMillis = nowMillis;
    nowMillis += 3;
    clock.addSample(1, requestMillis, ORIGIN_MILLIS + requestMillis + errorMillis);
    clock.addSample(2, requestMillis, ORIGIN_MILLIS + requestMillis + errorMillis);
    errorMillis += secondStepMillis;

    assertThat(clock.isUncertain()).isTrue();
    assertThat(stepCount).isEqualTo(2);
    clock.addSample(1, nowMillis, ORIGIN_MILLIS + nowMillis + errorMillis);
    assertThat(clock.isUncertain()).isFalse();
    assertThat(readCorrectionMillis()).isZero();
  }

  @Test
  void stepThatChangesOnlyThePeersMedianIsReported() {
    errorMillis = 7_200_000;
    clock.addSample(1, 0, ORIGIN_MILLIS);
    clock.addSample(2, 0, ORIGIN_MILLIS + errorMillis);
    assertThat(readCorrectionMillis()).isZero();

    errorMillis = 0;

    assertThat(readCorrectionMillis()).isZero();
    assertThat(stepCount).isOne();
  }

  private void stepOwnClock() {
    clock.addSample(1, 0, ORIGIN_MILLIS);
    clock.addSample(2, 0, ORIGIN_MILLIS);
    assertThat(clock.isUncertain()).isFalse();
    nowMillis += 50;
    errorMillis = 30_000;
    assertThat(clock.isUncertain()).isTrue();
  }

  @Test
  void delayedSamplesCorrectNothing() {
    nowMillis = 60_000;
    clock.addSample(1, 0, ORIGIN_MILLIS);
    clock.addSample(2, 0, ORIGIN_MILLIS);

    assertThat(readCorrectionMillis()).isZero();
  }

  @Test
  void stepOfAllClocksIsAdoptedWithTheSamplesThatItRequests() {
    clock.addSample(1, 0, ORIGIN_MILLIS);
    clock.addSample(2, 0, ORIGIN_MILLIS);
    errorMillis = 500;
    assertThat(readCorrectionMillis()).isNegative();
    assertThat(stepCount).isOne();

    clock.addSample(1, 0, ORIGIN_MILLIS + errorMillis);
    assertThat(readCorrectionMillis()).isZero();
  }

  @Test
  void replyThatAPauseDelayedDoesNotLetAWrongClockWin() {
    errorMillis = 3000;
    clock.addSample(1, 0, ORIGIN_MILLIS);
    clock.addSample(2, 0, ORIGIN_MILLIS);
    nowMillis += 10_000;
    clock.addSample(1, 0, ORIGIN_MILLIS + nowMillis);

    assertThat(readCorrectionMillis()).isCloseTo(-errorMillis, within(3L));
  }

  private long readCorrectionMillis() {
    return clock.readMillis() - (ORIGIN_MILLIS + nowMillis + errorMillis);
  }
}
