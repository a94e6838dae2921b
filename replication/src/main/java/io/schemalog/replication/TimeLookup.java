package io.schemalog.replication;

/**
 * A search by time that also covers entries whose timestamps are ahead of the corrected clock. Any
 * thread may use it.
 *
 * @param committedIndex an index that the member saw committed before {@code timeMillis}, or 0
 * @param isUnambiguous whether the member's clock has shown that time exactly once since its start
 * @param wasSkipped whether that clock had stepped forward over the time before it showed it
 * @param startIndex the last index of the member's log at its start
 */
public record TimeLookup(
    LogReader reader,
    long timeMillis,
    long committedIndex,
    boolean isUnambiguous,
    boolean wasSkipped,
    long startIndex) {
  private static final long AMBIGUITY_MILLIS = 60_000;

  /** Returns the last index before a time that was derived from the present clock. */
  public long findIndexByPresentClock() {
    return Math.max(committedIndex, reader.findLastIndexBefore(timeMillis));
  }

  /** Returns the last index before the first possible occurrence of a time that a user named. */
  public long findIndex() {
    long index = reader.findLastIndexBefore(timeMillis);
    // Index 1 is the no-op of the shard's first term.
    boolean mayPrecedeStart = index < startIndex || (index > 1 && !wasSkipped);
    return mayPrecedeStart ? index : Math.max(findCorrectedIndex(), index);
  }

  /**
   * Returns {@code committedIndex} if it overrides the timestamps, and otherwise 0. A clock that is
   * set back shows some times twice, possibly first before the member started. If one term spanned
   * that time then, or a timestamp closely follows {@code timeMillis}, the first occurrence is
   * assumed, so that a reader skips nothing.
   */
  public long findCorrectedIndex() {
    if (committedIndex == 0 || !isUnambiguous) {
      return 0;
    }
    long index = reader.findLastIndexBefore(timeMillis);
    boolean isWithinEarlierTerm =
        index < startIndex && reader.findTerm(index) == reader.findTerm(index + 1);
    return isWithinEarlierTerm || reader.findLastIndexBefore(timeMillis + AMBIGUITY_MILLIS) > index
        ? 0
        : committedIndex;
  }
}
