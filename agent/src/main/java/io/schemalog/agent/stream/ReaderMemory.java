package io.schemalog.agent.stream;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.agent.memory.Reservation;
import io.schemalog.protocol.stream.TableFilter;

/**
 * The working memory of all readers' filters and of their snapshots' table lists. Readers may hold
 * it for long, so they get only half. Owned by the event loop.
 */
final class ReaderMemory {
  /** Smaller filters are bounded by the connection limit. */
  private static final int MAX_UNRESERVED_BYTES = 1024;

  /** A table's view and its entries in the snapshot's maps. */
  private static final int SNAPSHOT_BYTES_PER_TABLE = 160;

  private final Reservation reservation;
  private final long limitBytes;

  ReaderMemory(MemoryBudget budget) {
    this.reservation = budget.createReservation();
    this.limitBytes = budget.getLimits().workingBytes() / 2;
  }

  static long estimateFilterBytes(TableFilter filter) {
    long byteCount = filter.estimateHeapBytes();
    return byteCount > MAX_UNRESERVED_BYTES ? byteCount : 0;
  }

  static long estimateSnapshotBytes(int tableCount) {
    return (long) SNAPSHOT_BYTES_PER_TABLE * tableCount;
  }

  /** One reader is always admitted, so that no filter or schema is too large to be read. */
  boolean tryReserve(long byteCount) {
    if (byteCount == 0 || reservation.getSizeBytes() == 0) {
      reservation.forceReserve(byteCount);
      return true;
    }
    return reservation.getSizeBytes() + byteCount <= limitBytes
        && reservation.tryReserve(byteCount);
  }

  void release(long byteCount) {
    reservation.release(byteCount);
  }
}
