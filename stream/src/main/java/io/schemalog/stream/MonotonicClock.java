package io.schemalog.stream;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;

/** Creates and resumes {@link StartPoint.Now}, whose reading is valid until the machine reboots. */
final class MonotonicClock {
  /** Exceeds the error of a {@link StartTimeEstimate} on a local network. */
  private static final Duration START_DELAY = Duration.ofMillis(10);

  private static final String ID = readClockId();

  private MonotonicClock() {}

  static StartPoint.Now createStart() {
    long startNanos = System.nanoTime() + START_DELAY.toNanos();
    while (System.nanoTime() - startNanos < 0) {
      LockSupport.parkNanos(startNanos - System.nanoTime());
    }
    return new StartPoint.Now(ID, startNanos, null);
  }

  /** Returns {@code start} if its reading is of this clock, and else a start that skips nothing. */
  static StartPoint resumeStart(StartPoint.Now start) {
    if (start.clockId().equals(ID) && System.nanoTime() - start.nanoTime() >= 0) {
      return start;
    }
    return start.serverTime() != null
        ? new StartPoint.Time(start.serverTime())
        : StartPoint.EARLIEST;
  }

  /**
   * On Linux all processes share {@link System#nanoTime}'s origin. Elsewhere none is assumed to.
   */
  private static String readClockId() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException _) {
      return UUID.randomUUID().toString();
    }
  }
}
