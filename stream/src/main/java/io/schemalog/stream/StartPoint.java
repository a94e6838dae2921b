package io.schemalog.stream;

import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.stream.LogMark;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Where a reader starts, or continues, on one shard. */
public sealed interface StartPoint {
  /** Everything that is still retained. */
  StartPoint EARLIEST = new Earliest();

  /** A copy of the existing rows, then the changes after it. */
  StartPoint SNAPSHOT = new Snapshot(false);

  /**
   * Returns the start that delivers everything written after this call, also on a shard that is
   * unreachable at first. It blocks for 10 ms, which separates the writes acknowledged before it.
   */
  static StartPoint now() {
    return MonotonicClock.createStart();
  }

  /**
   * Returns where a shard continues after {@code event}, if that ends a transaction or statement.
   */
  static @Nullable After findAfter(ChangeEvent event) {
    return switch (event) {
      case ChangeEvent.RowChanged row when row.lastInTransaction() ->
          new After(row.position(), LogMark.computePartialChecksum(row.savedMillis()), null);
      case ChangeEvent.SchemaChanged change when !change.isSnapshot() ->
          new After(change.position(), LogMark.computePartialChecksum(change.savedMillis()), null);
      default -> null;
    };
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

  /**
   * See {@link #now}. Each shard's primary subtracts the time that has elapsed since this reading
   * from its own clock, so the reader's wall clock has no influence.
   *
   * @param clockId identifies the origin of {@code nanoTime}
   * @param nanoTime a reading of {@link System#nanoTime}
   * @param serverTime the same instant by another shard's clock, for a reader that resumes with
   *     another {@code clockId}; null until a shard has answered
   */
  record Now(String clockId, long nanoTime, @Nullable Instant serverTime) implements StartPoint {}

  /**
   * The changes after {@code position}.
   *
   * @param checksum of the entry at {@code position}, which is verified on resuming; 0 if unknown
   * @param notBefore if not null, changes logged before this time are skipped. Only checkpoints of
   *     releases before 0.5.0 have it.
   */
  record After(LogPosition position, long checksum, @Nullable Instant notBefore)
      implements StartPoint {
    public After(LogPosition position) {
      this(position, LogMark.NO_CHECKSUM, null);
    }
  }
}
