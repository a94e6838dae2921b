package io.schemalog.protocol.rpc;

import java.time.Duration;

/**
 * A point on the monotonic clock, for callers that block; event loops use their own. Thread-safe.
 */
public final class Deadline {
  private final long nanos;
  private volatile boolean expired;

  private Deadline(long nanos) {
    this.nanos = nanos;
  }

  public static Deadline after(Duration duration) {
    return new Deadline(System.nanoTime() + duration.toNanos());
  }

  /** Makes the deadline pass now. */
  public void expire() {
    expired = true;
  }

  public boolean hasPassed() {
    return expired || System.nanoTime() - nanos >= 0;
  }
}
