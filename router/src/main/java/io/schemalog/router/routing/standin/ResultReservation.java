package io.schemalog.router.routing.standin;

import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.server.ConnectionBudget;
import io.schemalog.plan.ResultRows;
import io.schemalog.plan.StatementMemory;

/**
 * The memory that one statement holds for its calls and their rows. Owned by the statement's loop.
 */
final class ResultReservation {
  /** The connection limit bounds smaller amounts. */
  private static final int EXEMPT_BYTES = 2 << 10;

  /** Larger results cannot exhaust the memory of those up to this size. */
  private static final int MAX_SHORT_BYTES = 64 << 10;

  /** Estimates a call with its part, its listener and its entries in the router's tables. */
  private static final int CALL_BYTES = 320;

  private final ConnectionBudget budget;
  private long byteCount;
  private long reservedBytes;
  private long callBytes;

  ResultReservation(ConnectionBudget budget) {
    this.budget = budget;
  }

  /** Throws a {@link SqlException} if the total would exceed the result limit or the budget. */
  void addBytes(int addedBytes) {
    long totalBytes = byteCount + addedBytes;
    if (addedBytes > 0 && totalBytes > EXEMPT_BYTES) {
      ResultRows.checkSize(totalBytes, StatementMemory.UNACCOUNTED);
      long requiredBytes =
          Math.max(byteCount, reservedBytes) + ConnectionBudget.estimateArrayBytes(addedBytes);
      if (!budget.tryReserve(requiredBytes - reservedBytes, totalBytes <= MAX_SHORT_BYTES)) {
        throw budget.createOverloadError(totalBytes + " bytes of rows from shards");
      }
      reservedBytes = requiredBytes;
    }
    byteCount = totalBytes;
  }

  /** Charges the statement for {@code callCount} calls in all, or throws error 9004. */
  void reserveCalls(int callCount) {
    long requiredBytes = (long) CALL_BYTES * callCount;
    if (requiredBytes > Math.max(callBytes, EXEMPT_BYTES)) {
      if (!budget.tryReserve(requiredBytes - callBytes, /* isShort= */ true)) {
        throw budget.createOverloadError("a statement on " + callCount + " shards");
      }
      callBytes = requiredBytes;
    }
  }

  void release() {
    if (reservedBytes + callBytes > 0) {
      budget.release(reservedBytes + callBytes);
      callBytes = 0;
      reservedBytes = 0;
    }
  }
}
