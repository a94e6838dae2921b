package io.schemalog.binlog.source;

/** The size of the largest row, or other event, that a member loads into memory. */
public record RowLimit(int maxBytes) {
  /** A row event must fit one log entry. */
  public static final RowLimit LARGEST = new RowLimit(46 << 20);

  /** A row is copied several times on its way to the log and to readers. */
  private static final int HEAP_DIVISOR = 16;

  public static RowLimit forHeap(long heapBytes) {
    return new RowLimit((int) Math.min(LARGEST.maxBytes, heapBytes / HEAP_DIVISOR));
  }

  /** Throws if {@code subject} has too many bytes. */
  public void checkSize(String subject, long byteCount) throws UnfollowableException {
    if (byteCount > maxBytes) {
      throw new UnfollowableException(
          subject + " has " + byteCount + " bytes, and " + describeLimit());
    }
  }

  /** Returns the end of an error message. */
  public String describeLimit() {
    return "the limit is "
        + maxBytes
        + (equals(LARGEST) ? "" : "; raise server_heap, of which that is 1/" + HEAP_DIVISOR);
  }
}
