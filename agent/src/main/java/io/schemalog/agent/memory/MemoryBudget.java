package io.schemalog.agent.memory;

import java.util.concurrent.atomic.AtomicLong;

/**
 * One server's memory limits and the working memory that it has reserved. The server does the
 * accounting itself, so servers that share a heap do not affect each other. Thread-safe.
 */
public final class MemoryBudget {
  /** Larger reservations leave a quarter of the working memory to the smaller ones. */
  private static final int SMALL_RESERVATION_BYTES = 64 << 10;

  private final MemoryLimits limits;
  private final AtomicLong reservedBytes = new AtomicLong();

  public MemoryBudget(MemoryLimits limits) {
    this.limits = limits;
  }

  public MemoryLimits getLimits() {
    return limits;
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  /** Returns an empty reservation of working memory, which its owner must close. */
  public Reservation createReservation() {
    return new Reservation(this, false);
  }

  /** Returns a reservation for a DELETE, which has headroom that no other statement can take. */
  public Reservation createDeleteReservation() {
    return new Reservation(this, true);
  }

  /** Returns the total up to which a reservation may grow to {@code sizeBytes}. */
  long getCeilingBytes(long sizeBytes, boolean deletion) {
    if (deletion) {
      return limits.workingBytes() + 3L * limits.statementBytes();
    }
    return sizeBytes <= SMALL_RESERVATION_BYTES
        ? limits.workingBytes()
        : limits.workingBytes() / 4 * 3;
  }

  boolean tryAdd(long byteCount, long ceilingBytes) {
    while (true) {
      long current = reservedBytes.get();
      if (current + byteCount > ceilingBytes) {
        return false;
      } else if (reservedBytes.compareAndSet(current, current + byteCount)) {
        return true;
      }
    }
  }

  void add(long byteCount) {
    reservedBytes.addAndGet(byteCount);
  }
}
