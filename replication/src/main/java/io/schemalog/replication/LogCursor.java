package io.schemalog.replication;

import io.schemalog.codec.ByteReader;
import java.util.ArrayList;
import java.util.List;

/**
 * A sequential reader of committed entries, used by one thread at a time. It holds no file and no
 * buffer between calls, so it needs no closing and does not delay pruning.
 */
public interface LogCursor {
  /** Receives entries without a copy. */
  interface Visitor {
    /** The bytes of {@code payload} are valid only during the call. */
    void visitEntry(long term, long index, long timestampMillis, ByteReader payload);

    /** Returns a visitor that adds a copy of each entry to {@code entries}. */
    static Visitor collectInto(List<LogEntry> entries) {
      return (term, index, timestampMillis, payload) ->
          entries.add(
              new LogEntry(term, index, timestampMillis, payload.readRaw(payload.remaining())));
    }
  }

  /** Returns the index of the entry that is read next. */
  long nextIndex();

  /**
   * Visits consecutive entries up to {@code throughIndex} and {@link LogReader#readableIndex}:
   * about {@code maxBytes} of them, and at least one unless the cursor is past either index.
   *
   * @throws LogReadException if the next entry is deleted or damaged; the cursor does not move
   */
  void scan(long throughIndex, int maxBytes, Visitor visitor);

  /** Returns copies of the entries that {@link #scan} visits. */
  default List<LogEntry> read(long throughIndex, int maxBytes) {
    List<LogEntry> entries = new ArrayList<>();
    scan(throughIndex, maxBytes, Visitor.collectInto(entries));
    return entries;
  }
}
