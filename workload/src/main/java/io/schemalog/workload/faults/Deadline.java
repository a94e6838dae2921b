package io.schemalog.workload.faults;

import java.time.Duration;

/** A point on the monotonic clock. Thread-safe. */
final class Deadline {
  private final long nanos;
  private volatile boolean expired;

  private Deadline(long nanos) {
    this.nanos = nanos;
  }

  static Deadline after(Duration duration) {
    return new Deadline(System.nanoTime() + duration.toNanos());
  }

  /** Makes the deadline pass now. */
  void expire() {
    expired = true;
  }

  boolean hasPassed() {
    return expired || System.nanoTime() - nanos >= 0;
  }
}
