package io.schemalog.plan;

/** The memory that one statement may use in this process. */
public final class HeapLimits {
  /**
   * The limit on a result, a sort buffer or a transaction's row changes: 32 MiB, or less on a heap
   * under 1 GiB. Each is copied several times on its way, beside rows that may fill half the heap.
   */
  public static final int MAX_STATEMENT_BYTES =
      computeStatementLimit(Runtime.getRuntime().maxMemory());

  private HeapLimits() {}

  /**
   * Rounds to a power of two, because a collector reports somewhat less than the configured heap.
   */
  private static int computeStatementLimit(long heapBytes) {
    return (int) Math.min(32 << 20, Long.highestOneBit(heapBytes / 24));
  }
}
