package io.schemalog.mysql.server;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bytes that all connections together may hold for one purpose. Per-connection limits alone would
 * let many connections exhaust the heap. Thread-safe.
 */
public final class ConnectionBudget {
  /** Longer commands and replies cannot exhaust the memory of those up to this length. */
  static final int EXEMPT_LENGTH = 16 * 1024;

  private static final long LARGE_PAGE_BYTES = 2 << 20;

  /** ZGC gives each longer array whole pages of its own. Heaps under 256 MiB do not use it. */
  private static final long MAX_SHARED_PAGE_ARRAY_BYTES =
      Math.clamp(Long.highestOneBit(Runtime.getRuntime().maxMemory() / 256), 1 << 20, 4 << 20);

  private final long limit;
  private final AtomicLong reserved = new AtomicLong();
  private final AtomicLong refusalCount = new AtomicLong();

  public ConnectionBudget(long limit) {
    this.limit = limit;
  }

  /** Returns the heap that an array of {@code length} bytes occupies. */
  public static long estimateArrayBytes(long length) {
    return length < MAX_SHARED_PAGE_ARRAY_BYTES
        ? length
        : (length / LARGE_PAGE_BYTES + 1) * LARGE_PAGE_BYTES;
  }

  /** Reserves {@code byteCount} bytes if they fit, and returns whether they did. */
  public boolean tryReserve(long byteCount) {
    return tryReserve(byteCount, /* isShort= */ false);
  }

  /** A short statement or result may exceed the limit by an eighth, which long ones cannot take. */
  public boolean tryReserve(long byteCount, boolean isShort) {
    if (reserved.addAndGet(byteCount) <= (isShort ? limit + limit / 8 : limit)) {
      return true;
    }
    refusalCount.incrementAndGet();
    release(byteCount);
    return false;
  }

  long getRefusalCount() {
    return refusalCount.get();
  }

  /**
   * Returns whether the budget is over half full, and {@code heldBytes} exceeds one of {@code
   * shareCount} equal parts of half the reserve for short statements.
   */
  public boolean exceedsShare(long heldBytes, int shareCount) {
    return heldBytes > limit / 16 / shareCount && reserved.get() > limit / 2;
  }

  long getReservedBytes() {
    return reserved.get();
  }

  public void release(long byteCount) {
    reserved.addAndGet(-byteCount);
  }

  /**
   * Returns error 9004, or 9008 if {@code requiredBytes} would not fit on an idle router either.
   */
  public SqlException createRefusal(String subject, long requiredBytes) {
    if (requiredBytes <= limit) {
      return createOverloadError(subject);
    }
    return new SqlException(
        SqlError.LIMIT_EXCEEDED,
        "No memory for %s: it needs %d bytes, and the router has %d; split it, or raise router_heap"
            .formatted(subject, requiredBytes, limit));
  }

  public SqlException createOverloadError(String subject) {
    return new SqlException(
        SqlError.OVERLOADED,
        "No memory for "
            + subject
            + ": statements and results may use "
            + limit
            + " bytes in total");
  }
}
