package io.schemalog.binlog.snapshot;

import io.schemalog.binlog.follow.AppliedSource;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.replication.LogReader;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * A member's applied log, as the threads of its snapshots read it. Thread-safe.
 *
 * @param state gives the state after the last applied entry
 */
public record AppliedLog(LogReader reader, Supplier<AppliedLog.State> state) {
  /** A lag of any length is awaited, as long as the log advances. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** The member's state after the entry at {@code position}. */
  public record State(LogPosition position, AppliedSource source, SchemaHistory history) {}

  boolean isSaved(GtidSet transactions) {
    return state.get().source().getSavedSet().containsAll(transactions);
  }

  /** Returns a state that includes {@code transactions}. */
  State waitUntilSaved(GtidSet transactions) throws SQLException {
    GtidSet unsaved = transactions;
    Deadline deadline = Deadline.after(PROGRESS_TIMEOUT);
    while (true) {
      State current = state.get();
      GtidSet remaining = unsaved.subtract(current.source().getSavedSet());
      if (remaining.isEmpty()) {
        return current;
      } else if (!remaining.equals(unsaved)) {
        unsaved = remaining;
        deadline = Deadline.after(PROGRESS_TIMEOUT);
      } else if (deadline.hasPassed()) {
        throw new SQLException("the primary's transactions " + unsaved + " are not saved");
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
