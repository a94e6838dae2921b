package io.schemalog.binlog.snapshot;

import io.schemalog.binlog.source.RowLimit;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Bounds what one member's snapshots take together: connections and time of MySQL's primary, and
 * heap. Thread-safe.
 */
public final class SnapshotLimits {
  /** The usual size of the rows that one statement reads. */
  static final int CHUNK_BYTES = 256 << 10;

  /** The heap that a snapshot has without a reservation. */
  private static final int UNRESERVED_BYTES = 2 * CHUNK_BYTES;

  private static final int MAX_SNAPSHOT_COUNT = 32;

  /** Reads take at most one part in this many of the elapsed time. */
  private static final int ELAPSED_PER_BUSY_TIME = 2;

  /** A longer read has waited for a lock, or for a paused process. */
  private static final Duration MAX_CHARGED_TIME = Duration.ofMillis(200);

  private final RowLimit rowLimit;
  private final int maxReadAheadBytes;
  private final Semaphore freeSlots;
  private final Semaphore freeBytes;
  private final Lock largeReadLock = new ReentrantLock();
  private final AtomicLong nextReadNanos = new AtomicLong(System.nanoTime());

  public SnapshotLimits(RowLimit rowLimit) {
    this.rowLimit = rowLimit;
    maxReadAheadBytes = rowLimit.maxBytes() / 4;
    freeSlots =
        new Semaphore(Math.clamp(rowLimit.maxBytes() / UNRESERVED_BYTES, 2, MAX_SNAPSHOT_COUNT));
    freeBytes = new Semaphore(rowLimit.maxBytes() + maxReadAheadBytes);
  }

  RowLimit getRowLimit() {
    return rowLimit;
  }

  /** Is held while a row that may be large is read, since its size is known only afterwards. */
  Lock getLargeReadLock() {
    return largeReadLock;
  }

  /**
   * Charges a read that began at {@code startNanos} and ends now, and waits in proportion. Reads of
   * a busy primary take longer, and so become rarer.
   */
  void throttleRead(long startNanos) {
    long chargedNanos =
        ELAPSED_PER_BUSY_TIME
            * Math.min(System.nanoTime() - startNanos, MAX_CHARGED_TIME.toNanos());
    long endNanos =
        nextReadNanos.updateAndGet(
            next -> (next - startNanos > 0 ? next : startNanos) + chargedNanos);
    LockSupport.parkNanos(endNanos - System.nanoTime());
  }

  /** Admits a snapshot, which must close the result. */
  public Allocation allocate() throws SQLException {
    if (!freeSlots.tryAcquire()) {
      throw new SQLException("too many snapshots of the shard are in progress");
    }
    return new Allocation();
  }

  /** The share of one snapshot. Thread-safe. */
  public final class Allocation implements AutoCloseable {
    private long usedBytes;
    private int reservedBytes;
    private boolean isClosed;

    private Allocation() {}

    SnapshotLimits getLimits() {
      return SnapshotLimits.this;
    }

    synchronized void addBytes(long byteCount) throws SQLException {
      int missingBytes =
          Math.clamp(
              usedBytes + byteCount - UNRESERVED_BYTES - reservedBytes, 0, Integer.MAX_VALUE);
      if (isClosed) {
        throw new SQLException("the snapshot is closed");
      } else if (!freeBytes.tryAcquire(missingBytes)) {
        throw new SQLException("the server has no memory for more rows of snapshots");
      }
      usedBytes += byteCount;
      reservedBytes += missingBytes;
    }

    /** Keeps the reservation, so that a snapshot of large rows can always continue. */
    synchronized void removeBytes(long byteCount) {
      usedBytes -= byteCount;
    }

    /** Releases the part of the reservation that is not in use. */
    synchronized void trimReservation() {
      int neededBytes = Math.clamp(usedBytes - UNRESERVED_BYTES, 0, reservedBytes);
      freeBytes.release(reservedBytes - neededBytes);
      reservedBytes = neededBytes;
    }

    /** Returns whether the snapshot may read more rows while earlier ones cannot yet be sent. */
    synchronized boolean mayReadAhead() {
      return usedBytes < maxReadAheadBytes
          && (usedBytes < reservedBytes
              || freeBytes.availablePermits() > rowLimit.maxBytes() + CHUNK_BYTES);
    }

    @Override
    public synchronized void close() {
      if (!isClosed) {
        isClosed = true;
        freeBytes.release(reservedBytes);
        reservedBytes = 0;
        freeSlots.release();
      }
    }
  }
}
