package io.schemalog.mysql.server;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bytes that all connections together may hold for one purpose. Per-connection limits alone would
 * let many connections exhaust the heap. Thread-safe.
 */
public final class MemoryBudget {
  /** Packets and results up to this length are bounded by the connection limit instead. */
  static final int EXEMPT_LENGTH = 16 * 1024;

  private final long limit;
  private final AtomicLong reserved = new AtomicLong();

  public MemoryBudget(long limit) {
    this.limit = limit;
  }

  /** Reserves {@code byteCount} bytes if they fit, and returns whether they did. */
  public boolean tryReserve(long byteCount) {
    if (reserved.addAndGet(byteCount) <= limit) {
      return true;
    }
    release(byteCount);
    return false;
  }

  public void release(long byteCount) {
    reserved.addAndGet(-byteCount);
  }

  public SqlException createOverloadError(String subject) {
    return new SqlException(
        SqlError.OVERLOADED,
        "No memory for "
            + subject
            + ": large statements and results may use "
            + limit
            + " bytes in total");
  }
}
