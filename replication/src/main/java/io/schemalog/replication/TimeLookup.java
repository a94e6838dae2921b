package io.schemalog.replication;

/**
 * A search by time that also covers entries whose timestamps are ahead of the corrected clock. Any
 * thread may use it.
 *
 * @param committedIndex an index that the member saw committed before {@code timeMillis}, or 0
 * @param nowMillis the member's clock at the request
 */
public record TimeLookup(LogReader reader, long timeMillis, long committedIndex, long nowMillis) {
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
   * set back shows some times twice. If a past timestamp closely follows {@code timeMillis}, the
   * first occurrence is assumed, so that a reader skips nothing.
   */
  public long findCorrectedIndex() {
    if (committedIndex == 0 || timeMillis > nowMillis + 1) {
      return 0;
    }
    long limitMillis = Math.min(nowMillis, timeMillis + AMBIGUITY_MILLIS);
    return reader.findLastIndexBefore(limitMillis + 1) == reader.findLastIndexBefore(timeMillis)
        ? committedIndex
        : 0;
  }
}
