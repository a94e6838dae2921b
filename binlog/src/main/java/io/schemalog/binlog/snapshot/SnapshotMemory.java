package io.schemalog.binlog.snapshot;

import io.schemalog.binlog.source.RowLimit;
import java.sql.SQLException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Bounds the heap that the rows of one member's snapshots take together. Thread-safe. */
public final class SnapshotMemory {
  private final RowLimit limit;
  private final Semaphore freeBytes;
  private final Lock readLock = new ReentrantLock();

  public SnapshotMemory(RowLimit limit) {
    this.limit = limit;
    this.freeBytes = new Semaphore(limit.maxBytes());
  }

  RowLimit getLimit() {
    return limit;
  }

  /** Is held while a row that may be large is read, since its size is known only afterwards. */
  Lock getReadLock() {
    return readLock;
  }

  /** Each snapshot reserves the size of its largest row, so one can always continue. */
  void reserveBytes(int byteCount) throws SQLException {
    if (!freeBytes.tryAcquire(byteCount)) {
      throw new SQLException("the large rows of other snapshots hold the server's memory");
    }
  }

  void releaseBytes(int byteCount) {
    freeBytes.release(byteCount);
  }
}
