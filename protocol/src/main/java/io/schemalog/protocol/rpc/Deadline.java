package io.schemalog.protocol.rpc;

import java.time.Duration;

/** A point on the monotonic clock, for callers that block. Event loops use their own clock. */
public record Deadline(long nanos) {
  public static Deadline after(Duration duration) {
    return new Deadline(System.nanoTime() + duration.toNanos());
  }

  public boolean hasPassed() {
    return System.nanoTime() - nanos >= 0;
  }
}
