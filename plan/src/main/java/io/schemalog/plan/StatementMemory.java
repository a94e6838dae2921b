package io.schemalog.plan;

import io.schemalog.catalog.SqlException;

/** The memory of one statement. Used by one thread at a time. */
public interface StatementMemory {
  /** For a router, which accounts for whole statements and results. */
  StatementMemory UNACCOUNTED = createUnaccounted(HeapLimits.MAX_STATEMENT_BYTES);

  /** Returns the size limit of a result, of a sort buffer and of a transaction's row changes. */
  int getMaxStatementBytes();

  /**
   * Charges {@code byteCount} bytes that the statement is about to allocate and keep.
   *
   * @throws SqlException if they are not available, in which case nothing is charged
   */
  void reserve(long byteCount);

  /** Returns reserved bytes early. The owner returns the remainder when the statement ends. */
  void release(long byteCount);

  /** Reserves or releases memory for a change in the length of retained, decoded values. */
  default void chargeRetainedValues(long lengthChange) {
    // A string with any character outside Latin-1 takes two bytes for each.
    if (lengthChange > 0) {
      reserve(2 * lengthChange);
    } else if (lengthChange < 0) {
      release(-2 * lengthChange);
    }
  }

  /** Returns memory that has only a size limit, for a caller that does its own accounting. */
  static StatementMemory createUnaccounted(int maxStatementBytes) {
    return new StatementMemory() {
      @Override
      public int getMaxStatementBytes() {
        return maxStatementBytes;
      }

      @Override
      public void reserve(long byteCount) {}

      @Override
      public void release(long byteCount) {}
    };
  }
}
