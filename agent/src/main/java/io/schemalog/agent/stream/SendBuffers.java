package io.schemalog.agent.stream;

import io.schemalog.agent.memory.Reservation;

/**
 * The working memory of the large batches in all readers' send queues. Smaller batches are bounded
 * by the connection limit. Owned by the event loop.
 */
final class SendBuffers {
  static final int MAX_UNRESERVED_BYTES = 256 << 10;

  private final Reservation reservation;
  private int batchCount;

  SendBuffers(Reservation reservation) {
    this.reservation = reservation;
  }

  /** One batch is always admitted, so that no entry is too large to be streamed. */
  boolean tryReserve(int byteCount) {
    if (batchCount == 0) {
      reservation.forceReserve(byteCount);
    } else if (!reservation.tryReserve(byteCount)) {
      return false;
    }
    batchCount++;
    return true;
  }

  void release(int byteCount) {
    reservation.release(byteCount);
    batchCount--;
  }
}
