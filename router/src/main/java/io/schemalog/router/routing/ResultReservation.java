package io.schemalog.router.routing;

import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.server.ConnectionBudget;
import io.schemalog.plan.ResultRows;
import io.schemalog.plan.StatementMemory;

/** The memory that one statement holds for its shards' rows. Owned by the statement's loop. */
final class ResultReservation {
  /** Smaller results are not reserved, so that large ones cannot make them fail. */
  private static final int EXEMPT_BYTES = 64 << 10;

  private final ConnectionBudget budget;
  private long byteCount;
  private long reservedBytes;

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
      if (!budget.tryReserve(requiredBytes - reservedBytes)) {
        throw budget.createOverloadError(totalBytes + " bytes of rows from shards");
      }
      reservedBytes = requiredBytes;
    }
    byteCount = totalBytes;
  }

  void release() {
    if (reservedBytes > 0) {
      budget.release(reservedBytes);
      reservedBytes = 0;
    }
  }
}
