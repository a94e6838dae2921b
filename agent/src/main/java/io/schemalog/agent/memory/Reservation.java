package io.schemalog.agent.memory;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.plan.StatementMemory;

/** One owner's part of a {@link MemoryBudget}. Used by one thread at a time. */
public final class Reservation implements StatementMemory, AutoCloseable {
  /** The budget is charged in these units, so a point query updates it once and so does close. */
  private static final int GRANULE_BYTES = 1024;

  private final MemoryBudget budget;
  private final boolean deletion;
  private long sizeBytes;
  private long chargedBytes;

  Reservation(MemoryBudget budget, boolean deletion) {
    this.budget = budget;
    this.deletion = deletion;
  }

  @Override
  public int getMaxStatementBytes() {
    return budget.getLimits().statementBytes();
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Moves the whole charge to a new reservation, for an owner that outlives this one's. */
  public Reservation transferToNewReservation() {
    Reservation target = new Reservation(budget, deletion);
    target.sizeBytes = sizeBytes;
    target.chargedBytes = chargedBytes;
    sizeBytes = 0;
    chargedBytes = 0;
    return target;
  }

  /** Fails with the retryable error 9004, or with 9008 if an idle server would refuse it too. */
  @Override
  public void reserve(long byteCount) {
    if (tryReserve(byteCount)) {
      return;
    }
    long requiredBytes = roundUp(sizeBytes + byteCount);
    long ceilingBytes = budget.getCeilingBytes(requiredBytes, deletion);
    // The statement's own request is charged to another reservation.
    long ownCeilingBytes = ceilingBytes - 2L * getMaxStatementBytes();
    throw requiredBytes > ownCeilingBytes
        ? new SqlException(
            SqlError.LIMIT_EXCEEDED,
            "The statement or its transaction needs over %d bytes of the server's working memory; split it, or raise server_heap"
                .formatted(ownCeilingBytes))
        : new SqlException(
            SqlError.OVERLOADED,
            "Other statements hold the server's %d bytes of working memory; retry, or raise server_heap"
                .formatted(ceilingBytes));
  }

  /** Charges {@code byteCount} bytes if they are available, and returns whether they were. */
  public boolean tryReserve(long byteCount) {
    long requiredBytes = roundUp(sizeBytes + byteCount);
    if (requiredBytes > chargedBytes) {
      long ceilingBytes = budget.getCeilingBytes(requiredBytes, deletion);
      if (!budget.tryAdd(requiredBytes - chargedBytes, ceilingBytes)) {
        return false;
      }
      chargedBytes = requiredBytes;
    }
    sizeBytes += byteCount;
    return true;
  }

  /** Charges bytes that exist already, such as those that another reservation has just released. */
  public void forceReserve(long byteCount) {
    resize(sizeBytes + byteCount);
  }

  @Override
  public void release(long byteCount) {
    resize(Math.max(0, sizeBytes - byteCount));
  }

  /** Releases everything. The reservation may be used again. */
  @Override
  public void close() {
    resize(0);
  }

  private void resize(long newSizeBytes) {
    sizeBytes = newSizeBytes;
    long requiredBytes = roundUp(newSizeBytes);
    if (requiredBytes != chargedBytes) {
      budget.add(requiredBytes - chargedBytes);
      chargedBytes = requiredBytes;
    }
  }

  private static long roundUp(long byteCount) {
    return (byteCount + GRANULE_BYTES - 1) & -GRANULE_BYTES;
  }
}
