package io.schemalog.plan;

/** The memory that one statement may use. */
public final class HeapLimits {
  /** The limit in a router, which has its process to itself. A server has a budget instead. */
  public static final int MAX_STATEMENT_BYTES =
      computeStatementLimit(Runtime.getRuntime().maxMemory());

  private HeapLimits() {}

  /**
   * Returns the limit on a result, a sort buffer or a transaction's row changes: 32 MiB, or less on
   * a heap under 1 GiB, since each is copied several times on its way. Rounds to a power of two,
   * because a collector reports somewhat less than the configured heap.
   */
  public static int computeStatementLimit(long heapBytes) {
    return (int) Math.min(32 << 20, Long.highestOneBit(heapBytes / 24));
  }
}
