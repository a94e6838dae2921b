package io.schemalog.replication;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * The state that a {@link ReplicatedLog} replicates. Methods are called on the event loop unless
 * they state otherwise, never from inside a call to the log, and may call the log.
 */
public interface StateMachine {
  /**
   * Applies the next committed entry, no-ops included.
   *
   * @return false to leave the entry unapplied; it is offered again after {@link
   *     ReplicatedLog#resumeApply}
   */
  boolean apply(LogEntry entry);

  /** Called after a run of {@link #apply} calls, to notify subscribers once per batch. */
  default void onBatchApplied() {}

  /**
   * Called when the role, the term or the known leader changes. After a change away from {@link
   * Role#PRIMARY}, an unapplied proposal may still commit: it did if and only if the entry later
   * applied at its index has its term.
   *
   * @param leader the leader's member index, or {@link ReplicatedLog#NO_MEMBER}
   */
  void onRoleChanged(Role role, long term, int leader);

  /** Captures the state as of the last applied entry, in constant time. */
  Snapshot takeSnapshot();

  /**
   * Decodes what a {@link Snapshot} of any member wrote. Called on the background thread, after the
   * checksum is verified, so it must not touch the live state.
   *
   * @param index the last entry that the checkpoint includes
   * @param term that entry's term
   * @return an action that replaces the live state, which is run on the event loop
   */
  Runnable readCheckpoint(long index, long term, InputStream input) throws IOException;

  /**
   * Called once when the member has stopped for good: a write or sync failed, {@link #apply} threw,
   * or the member was replaced. The process should exit.
   */
  void onFailure(Exception cause);

  /** An immutable view of the state. */
  interface Snapshot {
    /** Called exactly once, on the background thread. {@code output} is buffered. */
    void writeTo(OutputStream output) throws IOException;
  }
}
