package io.schemalog.plan;

import io.schemalog.catalog.SqlException;

/** The memory of one statement. Used by one thread at a time. */
public interface StatementMemory {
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
