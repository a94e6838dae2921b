package io.schemalog.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.transport.SteppedLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans of seconds whose plans have no estimate, which share one simulated processor. */
final class ScanQueueTest {
  private static final Duration STEP = Duration.ofMillis(1);
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(9).toNanos();

  private final SteppedLoop loop = new SteppedLoop();
  private final ScanQueue queue = new ScanQueue(loop, TIMEOUT_NANOS);
  private final Queue<SimulatedScan> runnable = new ArrayDeque<>();

  @ParameterizedTest
  @ValueSource(ints = {300, 700, 1_500, 2_500, 4_000})
  void twoScansOfAnIdleTableBothFinish(int costMillis) {
    assertThat(runScans(2, costMillis)).allMatch(scan -> scan.remainingStepCount == 0);
  }

  @ParameterizedTest
  @CsvSource({"8, 500", "8, 900", "16, 100", "16, 450"})
  void burstThatFitsInTheTimeoutFinishes(int count, int costMillis) {
    assertThat(runScans(count, costMillis)).allMatch(scan -> scan.remainingStepCount == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 1_500, 4_000})
  void manyScansEndWithinFourTimesTheirCost(int costMillis) {
    List<SimulatedScan> scans = runScans(64, costMillis);

    assertThat(scans).anyMatch(scan -> scan.remainingStepCount == 0);
    assertThat(Duration.ofNanos(loop.nanoTime())).isLessThan(Duration.ofMillis(4L * costMillis));
  }

  private List<SimulatedScan> runScans(int count, int costMillis) {
    List<SimulatedScan> scans =
        IntStream.range(0, count).mapToObj(index -> new SimulatedScan(index, costMillis)).toList();
    runnable.addAll(scans);
    while (!runnable.isEmpty()) {
      runnable.remove().runStep();
    }
    return scans;
  }

  private final class SimulatedScan {
    private final ScanQueue.Scan scan;
    private int remainingStepCount;

    SimulatedScan(int index, int stepCount) {
      byte[] plan = {(byte) index};
      scan = queue.new Scan("item", plan, TIMEOUT_NANOS, () -> runnable.add(this), () -> {});
      scan.addCost(1);
      remainingStepCount = stepCount;
    }

    void runStep() {
      if (!scan.tryAdmit()) {
        return;
      }
      loop.runFor(STEP);
      scan.addCost(STEP.toNanos());
      if (--remainingStepCount > 0) {
        runnable.add(this);
      } else {
        scan.leave();
      }
    }
  }
}
