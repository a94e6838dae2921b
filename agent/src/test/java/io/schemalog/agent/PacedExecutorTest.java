package io.schemalog.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PacedExecutorTest {
  private static final long INTERVAL_NANOS = 5_000_000;

  @Test
  void runsEveryTaskNoSoonerThanItsInterval() {
    long startNanos = System.nanoTime();
    PacedExecutor executor = new PacedExecutor(Runnable::run, () -> INTERVAL_NANOS);
    List<Long> elapsedNanos = new ArrayList<>();

    for (int count = 0; count < 3; count++) {
      executor.execute(() -> elapsedNanos.add(System.nanoTime() - startNanos));
    }

    for (int index = 0; index < 3; index++) {
      assertThat(elapsedNanos.get(index)).isGreaterThanOrEqualTo((index + 1) * INTERVAL_NANOS);
    }
  }
}
