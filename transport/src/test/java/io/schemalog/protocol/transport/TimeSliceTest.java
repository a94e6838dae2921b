package io.schemalog.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

final class TimeSliceTest {
  private static final Path SCHEDULER_FILE = Path.of("/proc/thread-self/sched");

  @Test
  void onlyTheLoopsOwnThreadGetsAShortSlice() throws Exception {
    assumeTrue(Files.exists(SCHEDULER_FILE));
    String[] version = System.getProperty("os.version").split("\\D", -1);
    assumeTrue(1000 * Integer.parseInt(version[0]) + Integer.parseInt(version[1]) >= 6012);
    long usualNanos = readSliceNanos();
    try (IoThread thread = new IoThread("loop")) {
      TimeSlice.shorten(thread.getNettyLoop());
      FutureTask<Long> childSlice = new FutureTask<>(TimeSliceTest::readSliceNanos);
      thread.getNettyLoop().execute(() -> new Thread(childSlice).start());

      assertThat(thread.getNettyLoop().submit(TimeSliceTest::readSliceNanos).get())
          .isLessThan(usualNanos);
      assertThat(childSlice.get()).isEqualTo(usualNanos);
    }
  }

  private static long readSliceNanos() throws Exception {
    return Files.readAllLines(SCHEDULER_FILE).stream()
        .filter(line -> line.startsWith("se.slice"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
