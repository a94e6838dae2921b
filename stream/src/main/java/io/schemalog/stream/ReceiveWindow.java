package io.schemalog.stream;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Bounds the bytes of one shard that wait for the consumer, across connections. Owned by the event
 * loop, except for {@link #release}.
 */
final class ReceiveWindow {
  private record Mark(long queuedTotal, long timestampMillis) {}

  private final int shard;
  private final int sizeBytes;
  private final Runnable creditSender;
  private final Queue<Mark> marks = new ArrayDeque<>();
  private long queuedTotal;
  private long queuedBeforeConnection;

  // Written by the consumer's thread.
  private volatile long releasedTotal;
  private long announcedTotal;

  /** {@code creditSender} runs on the consumer's thread when half the window has been released. */
  ReceiveWindow(int shard, int sizeBytes, Runnable creditSender) {
    this.shard = shard;
    this.sizeBytes = sizeBytes;
    this.creditSender = creditSender;
  }

  int shard() {
    return shard;
  }

  void startConnection() {
    queuedBeforeConnection = queuedTotal;
  }

  /** Accounts for a queued batch whose oldest entry was logged at {@code timestampMillis}. */
  void acquire(int cost, long timestampMillis) {
    removeReleasedMarks();
    queuedTotal += cost;
    marks.add(new Mark(queuedTotal, timestampMillis));
  }

  /** Accounts for a batch that the consumer has taken. Called by the consumer's thread only. */
  void release(int cost) {
    long total = releasedTotal + cost;
    releasedTotal = total;
    if (total - announcedTotal > sizeBytes / 2) {
      announcedTotal = total;
      creditSender.run();
    }
  }

  long getCreditLimit() {
    return sizeBytes + releasedTotal - queuedBeforeConnection;
  }

  /** Returns the age of the oldest entry that waits for the consumer, or 0. */
  long getLagMillis() {
    removeReleasedMarks();
    Mark oldest = marks.peek();
    return oldest == null ? 0 : Math.max(0, System.currentTimeMillis() - oldest.timestampMillis());
  }

  private void removeReleasedMarks() {
    while (!marks.isEmpty() && marks.element().queuedTotal() <= releasedTotal) {
      marks.remove();
    }
  }
}
