package io.schemalog.stream;

import io.schemalog.catalog.LogPosition;
import java.time.Instant;

/** Where a reader starts, or continues, on one shard. */
public sealed interface StartPoint {
  /** Everything that is still retained. */
  StartPoint EARLIEST = new Earliest();

  /** A copy of the existing rows, then the changes after it. */
  StartPoint SNAPSHOT = new Snapshot(false);

  /**
   * Returns the start that skips what is already written. It is a time, so that a shard that is
   * unreachable at first still delivers everything written after this call.
   */
  static StartPoint now() {
    return new Time(Instant.ofEpochMilli(System.currentTimeMillis() + 1));
  }

  /** See {@link #EARLIEST}. */
  record Earliest() implements StartPoint {}

  /**
   * See {@link #SNAPSHOT}.
   *
   * @param interrupted whether rows of an earlier, incomplete snapshot may have been delivered
   */
  record Snapshot(boolean interrupted) implements StartPoint {}

  /** The changes logged at or after {@code time}, by the clock of the shard's primary. */
  record Time(Instant time) implements StartPoint {}

  /** The changes after {@code position}. */
  record After(LogPosition position) implements StartPoint {}
}
