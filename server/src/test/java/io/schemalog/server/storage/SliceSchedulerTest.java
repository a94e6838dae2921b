package io.schemalog.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.transport.SteppedLoop;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SliceSchedulerTest {
  private static final long TASK_BYTES = 100_000_000;
  private static final int SPEED = 3;

  private final SteppedLoop loop = new SteppedLoop();
  private long usedHeapBytes;
  private final SliceScheduler slices = new SliceScheduler(loop, () -> usedHeapBytes, SPEED);

  @Test
  void maintenanceHasLimitedAllocationRateUntilQueriesStop() {
    slices.addMaintenance(this::allocateStep);
    runQueriesForOneSecond();
    assertThat(usedHeapBytes).isBetween(SPEED * 4_800_000L, SPEED * 5_200_000L);
    loop.runFor(Duration.ofMillis(300));
    assertThat(usedHeapBytes).isEqualTo(TASK_BYTES);
  }

  @Test
  void awaitedTaskHasNoAllocationLimit() {
    slices.add(this::allocateStep);
    runQueriesForOneSecond();
    assertThat(usedHeapBytes).isEqualTo(TASK_BYTES);
  }

  private boolean allocateStep() {
    usedHeapBytes += 2_000;
    return usedHeapBytes == TASK_BYTES;
  }

  private void runQueriesForOneSecond() {
    for (int count = 0; count < 100; count++) {
      slices.recordQuery();
      loop.runFor(Duration.ofMillis(10));
    }
  }
}
