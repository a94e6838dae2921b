package io.schemalog.replication;

/** Reads committed entries from disk. Thread-safe. */
public interface LogReader {
  /** Returns the index before the first stored entry: 0 until a prefix is deleted. */
  long baseIndex();

  /**
   * Returns the last index that can be read. While a member copies the log from a peer, this can be
   * lower than its applied index.
   */
  long readableIndex();

  /**
   * Returns the term at {@code index}, or {@link ReplicatedLog#NO_TERM} outside {@link #baseIndex}
   * to {@link #readableIndex}, both inclusive. The term at index 0 is 0. Does no I/O.
   */
  long findTerm(long index);

  /**
   * Returns the index of the last readable entry whose timestamp is before {@code timestampMillis},
   * or {@link #baseIndex} if there is none.
   *
   * @throws LogReadException if an entry on the search path cannot be read
   */
  long findLastIndexBefore(long timestampMillis);

  /**
   * Returns the lowest index through which to prune so that about {@code maxBytes} remain, or
   * {@link #baseIndex} if the log is smaller. Does no I/O.
   */
  long findPruneIndexForSize(long maxBytes);

  /** Returns the size of the stored entries. Does no I/O. */
  long sizeBytes();

  /** Returns a cursor whose first entry is {@code firstIndex}. Does no I/O. */
  LogCursor openCursor(long firstIndex);
}
