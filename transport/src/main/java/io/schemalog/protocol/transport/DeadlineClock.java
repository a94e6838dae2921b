package io.schemalog.protocol.transport;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;

/**
 * A monotonic clock that also counts the time for which the machine was suspended, as far as the
 * wall clock shows it. A wall clock that is merely set forward makes it early, but never late.
 * Thread-safe.
 */
final class DeadlineClock {
  static final DeadlineClock SYSTEM =
      new DeadlineClock(System::nanoTime, System::currentTimeMillis);

  /** A smaller change between the two clocks may be the time between their readings. */
  private static final long MIN_STEP_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * The steps of the wall clock so far.
   *
   * @param wallOffsetNanos the wall clock minus the monotonic one, as of the last step
   * @param suspendedNanos the sum of the forward steps
   */
  private record Steps(long wallOffsetNanos, long suspendedNanos) {}

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallMillis;
  private final AtomicReference<Steps> steps;

  DeadlineClock(LongSupplier monotonicNanos, LongSupplier wallMillis) {
    this.monotonicNanos = monotonicNanos;
    this.wallMillis = wallMillis;
    this.steps = new AtomicReference<>(new Steps(readWallNanos() - monotonicNanos.getAsLong(), 0));
  }

  long readNanos() {
    while (true) {
      Steps known = steps.get();
      long nowNanos = monotonicNanos.getAsLong();
      long stepNanos = readWallNanos() - nowNanos - known.wallOffsetNanos();
      if (Math.abs(stepNanos) < MIN_STEP_NANOS) {
        return nowNanos + known.suspendedNanos();
      }
      steps.compareAndSet(
          known,
          new Steps(
              known.wallOffsetNanos() + stepNanos,
              known.suspendedNanos() + Math.max(0, stepNanos)));
    }
  }

  private long readWallNanos() {
    return TimeUnit.MILLISECONDS.toNanos(wallMillis.getAsLong());
  }
}
