package io.schemalog.replication.raft;

import io.schemalog.replication.LogEntry;
import java.util.List;

/** The entries that a {@link RaftNode} works on. Appended entries become durable later. */
public interface RaftLog {
  /** Returns the index before the first stored entry. Everything through it is committed. */
  long baseIndex();

  /** Returns an upper bound of the timestamps through {@link #baseIndex}. */
  long baseTimestampMillis();

  long lastIndex();

  /** Returns an upper bound of all timestamps. */
  long lastTimestampMillis();

  /** Returns the last index that survives a power loss. */
  long durableIndex();

  /** Returns the term at an index from {@link #baseIndex} to {@link #lastIndex}. */
  long getTerm(long index);

  /** Returns about {@code maxBytes} of entries, or none while {@code firstIndex} is damaged. */
  List<LogEntry> readEntries(long firstIndex, int maxBytes);

  void append(LogEntry entry);

  /**
   * Deletes the entries after {@code index}, unless it returns false because of damage. The
   * deletion is durable before the node's next input or step.
   */
  boolean truncateAfter(long index);

  /**
   * Deletes all entries, as durably as {@link #truncateAfter}, and continues after {@code
   * baseIndex}.
   */
  void reset(long baseIndex, long baseTerm, long baseTimestampMillis);

  /** Returns whether the entry at {@code index} is stored, and is of {@code term}. */
  default boolean holdsEntry(long index, long term) {
    return index > baseIndex() && index <= lastIndex() && getTerm(index) == term;
  }

  default long lastTerm() {
    return getTerm(lastIndex());
  }

  /**
   * Returns the last index up to {@code maxIndex} whose term is at most {@code maxTerm}, or {@link
   * #baseIndex} if no stored entry qualifies.
   */
  default long findLastIndexWithin(long maxIndex, long maxTerm) {
    long low = baseIndex();
    long high = Math.min(maxIndex, lastIndex());
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (getTerm(middle) <= maxTerm) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
