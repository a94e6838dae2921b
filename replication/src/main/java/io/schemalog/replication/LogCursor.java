package io.schemalog.replication;

import java.util.List;

/**
 * A sequential reader of committed entries, used by one thread at a time. It holds no file and no
 * buffer between calls, so it needs no closing and does not delay pruning.
 */
public interface LogCursor {
  /** Returns the index of the entry that {@link #read} returns next. */
  long nextIndex();

  /**
   * Reads consecutive entries up to {@code throughIndex} and {@link LogReader#readableIndex}: about
   * {@code maxBytes} of them, and at least one unless the cursor is past either index.
   *
   * @throws LogReadException if the next entry is deleted or damaged; the cursor does not move
   */
  List<LogEntry> read(long throughIndex, int maxBytes);
}
