package io.schemalog.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

final class HedgeTimerTest {
  private static final int ENTRY_COUNT = 1000;

  private long nowMillis;
  private long commitIndex;

  @Test
  void hedgesAFifthOfTheEntriesWhenAllExceedTheMinimumDelay() {
    SplittableRandom random = new SplittableRandom(1);
    assertThat(countHedges(new HedgeTimer(4, 60), () -> random.nextInt(5, 25))).isBetween(170, 260);
  }

  @Test
  void delayStaysWithinItsLimits() {
    HedgeTimer timer = new HedgeTimer(4, 60);
    assertThat(countHedges(timer, () -> 60)).isEqualTo(ENTRY_COUNT);
    assertThat(countHedges(timer, () -> 3)).isZero();
    timer.update(nowMillis, commitIndex, commitIndex + 1);
    assertThat(timer.nextDeadlineMillis()).isEqualTo(nowMillis + 4);
  }

  @Test
  void zeroDelayHedgesEveryEntry() {
    assertThat(countHedges(new HedgeTimer(0, 60), () -> 7)).isEqualTo(ENTRY_COUNT);
  }

  @Test
  void eachEntryIsTimedFromItsOwnStart() {
    HedgeTimer timer = new HedgeTimer(4, 60);
    timer.update(0, 0, 1);
    timer.update(1, 0, 2);
    timer.update(3, 1, 2);
    assertThat(timer.nextDeadlineMillis()).isEqualTo(5);
  }

  private int countHedges(HedgeTimer timer, IntSupplier latencyMillis) {
    int hedgeCount = 0;
    for (int entryCount = 0; entryCount < ENTRY_COUNT; entryCount++) {
      timer.update(nowMillis, commitIndex, commitIndex + 1);
      nowMillis += latencyMillis.getAsInt();
      timer.update(nowMillis, commitIndex, commitIndex + 1);
      hedgeCount += timer.hasExpired() ? 1 : 0;
      commitIndex++;
      timer.update(nowMillis, commitIndex, commitIndex);
    }
    return hedgeCount;
  }
}
