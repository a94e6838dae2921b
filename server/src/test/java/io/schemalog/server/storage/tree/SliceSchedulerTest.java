package io.schemalog.server.storage.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.transport.SteppedLoop;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SliceSchedulerTest {
  private static final Duration STEP = Duration.ofNanos(25_000);
  private static final Duration STALL = Duration.ofMillis(2);
  private static final Duration RUN = Duration.ofSeconds(10);

  private final SteppedLoop loop = new SteppedLoop();
  private long usedHeapBytes;
  private final SliceScheduler slices = new SliceScheduler(loop, () -> usedHeapBytes, 1);
  private long workNanos;

  @Test
  void maintenanceThatCausesNoCollectionGetsHalfOfTheTime() {
    slices.addMaintenance(() -> runStep(STEP));
    assertThat(measureShareUnderQueries()).isBetween(0.49, 0.51);
  }

  @Test
  void collectionsThatMaintenanceCausesTakeHalfAPercentOfTheTime() {
    slices.addMaintenance(this::collectInStep);
    assertThat(measureShareUnderQueries()).isBetween(0.0045, 0.0055);
  }

  @Test
  void preemptedMaintenanceYieldsTheCore() {
    slices.addMaintenance(() -> runStep(STALL));
    assertThat(measureShareUnderQueries()).isBetween(0.08, 0.1);
  }

  @Test
  void maintenanceWithoutQueriesIsNotPaced() {
    slices.addMaintenance(this::collectInStep);
    loop.runFor(RUN.plusSeconds(1));
    assertThat(workNanos).isEqualTo(RUN.toNanos());
  }

  @Test
  void awaitedTaskIsNotPaced() {
    slices.add(this::collectInStep);
    assertThat(measureShareUnderQueries()).isEqualTo(1);
  }

  private boolean collectInStep() {
    usedHeapBytes--;
    return runStep(STALL);
  }

  private boolean runStep(Duration duration) {
    loop.advanceClock(duration);
    workNanos += duration.toNanos();
    return workNanos >= RUN.toNanos();
  }

  private double measureShareUnderQueries() {
    long startNanos = loop.nanoTime();
    while (loop.nanoTime() - startNanos < RUN.toNanos()) {
      slices.recordQuery();
      loop.runFor(Duration.ofMillis(10));
    }
    return (double) workNanos / RUN.toNanos();
  }
}
