package io.schemalog.plan;

/** The memory that one statement may use. */
public final class HeapLimits {
  /** The limit in a router, which has its process to itself. A server has a budget instead. */
  public static final int MAX_STATEMENT_BYTES =
      computeStatementLimit(Runtime.getRuntime().maxMemory());

  private static final long FULL_COUNT_HEAP_BYTES = 256 << 20;

  private HeapLimits() {}

  /** Scales a limit on a statement's tokens or values down to a heap of less than 256 MiB. */
  public static int scaleCountLimit(int count) {
    long heapBytes = Math.min(Runtime.getRuntime().maxMemory(), FULL_COUNT_HEAP_BYTES);
    return (int) (count * heapBytes / FULL_COUNT_HEAP_BYTES);
  }

  /**
   * Returns the limit on a result, a sort buffer or a transaction's row changes: 32 MiB, or less on
   * a heap under 1 GiB, since each is copied several times on its way. Rounds to a power of two,
   * because a collector reports somewhat less than the configured heap.
   */
  public static int computeStatementLimit(long heapBytes) {
    return (int) Math.min(32 << 20, Long.highestOneBit(heapBytes / 24));
  }
}
