package io.schemalog.replication;

/**
 * A search by time that also covers entries whose timestamps are ahead of the corrected clock. Any
 * thread may use it.
 *
 * @param committedIndex an index that the member saw committed before {@code timeMillis}, or 0
 * @param isUnambiguous whether the member's clock has shown that time exactly once since its start
 */
public record TimeLookup(
    LogReader reader, long timeMillis, long committedIndex, boolean isUnambiguous) {
  private static final long AMBIGUITY_MILLIS = 60_000;

  /** Returns the last index before a time that was derived from the present clock. */
  public long findIndexByPresentClock() {
    return Math.max(committedIndex, reader.findLastIndexBefore(timeMillis));
  }

  /** Returns the last index before a time that a user has named. */
  public long findIndex() {
    return Math.max(findCorrectedIndex(), reader.findLastIndexBefore(timeMillis));
  }

  /**
   * Returns {@code committedIndex} if it overrides the timestamps, and otherwise 0. A clock that is
   * set back shows some times twice, possibly first before the member started. If a timestamp
   * closely follows {@code timeMillis}, the first occurrence is assumed, so that a reader skips
   * nothing.
   */
  public long findCorrectedIndex() {
    if (committedIndex == 0 || !isUnambiguous) {
      return 0;
    }
    long limitMillis = timeMillis + AMBIGUITY_MILLIS;
    return reader.findLastIndexBefore(limitMillis + 1) == reader.findLastIndexBefore(timeMillis)
        ? committedIndex
        : 0;
  }
}
