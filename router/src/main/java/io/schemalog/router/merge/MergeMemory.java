package io.schemalog.router.merge;

import io.schemalog.mysql.server.ConnectionBudget;
import org.jspecify.annotations.Nullable;

/** The part of the router's budget that one merge holds. */
final class MergeMemory {
  /** The budget is shared by all threads, so it is charged in steps. The first is not charged. */
  private static final int STEP_BYTES = 16 << 10;

  /** Larger merges cannot exhaust the memory of those up to this size. */
  private static final int MAX_SHORT_BYTES = 256 << 10;

  private static final int ARRAY_OVERHEAD_BYTES = 24;
  private static final int ROW_OVERHEAD_BYTES = 160;

  private final ConnectionBudget budget;
  private long usedBytes;
  private long reservedBytes;

  MergeMemory(ConnectionBudget budget) {
    this.budget = budget;
  }

  /** Estimates a retained row with its keys. */
  static long estimateBytes(byte[] @Nullable [] row) {
    long byteCount = ROW_OVERHEAD_BYTES;
    for (byte[] value : row) {
      byteCount += Long.BYTES + (value == null ? 0 : ARRAY_OVERHEAD_BYTES + value.length);
    }
    return byteCount;
  }

  /** Throws error 9004 or 9008 unless the budget has {@code byteCount} more bytes. */
  void reserve(long byteCount, String subject) {
    long requiredBytes = (usedBytes + byteCount) / STEP_BYTES * STEP_BYTES;
    if (requiredBytes > reservedBytes) {
      if (!budget.tryReserve(requiredBytes - reservedBytes, requiredBytes <= MAX_SHORT_BYTES)) {
        throw budget.createRefusal(subject, requiredBytes);
      }
      reservedBytes = requiredBytes;
    }
    usedBytes += byteCount;
  }

  void release(long byteCount) {
    usedBytes -= byteCount;
    long keptBytes = (usedBytes / STEP_BYTES + 1) * STEP_BYTES;
    if (reservedBytes > keptBytes) {
      budget.release(reservedBytes - keptBytes);
      reservedBytes = keptBytes;
    }
  }

  void releaseAll() {
    if (reservedBytes > 0) {
      budget.release(reservedBytes);
    }
    reservedBytes = 0;
    usedBytes = 0;
  }
}
