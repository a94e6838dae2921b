package io.schemalog.stream;

import io.schemalog.protocol.stream.StreamMessage.Credit;
import io.schemalog.protocol.stream.StreamRecord;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Bounds the bytes of one shard that wait for the consumer, across connections. Owned by the event
 * loop, except for {@link #release} and {@link #progress}.
 */
final class ReceiveWindow {
  private record Mark(long queuedTotal, long timestampMillis) {}

  final PollProgress progress = new PollProgress();

  private final int shard;
  private final int sizeBytes;
  private final Runnable creditSender;
  private final Queue<Mark> marks = new ArrayDeque<>();
  private long queuedTotal;
  private long queuedBeforeConnection;

  // Written by the thread that has claimed the shard's DeliveryQueue.
  private volatile long releasedTotal;
  private long announcedTotal;

  /** {@code creditSender} runs on the consumer's thread when half the window has been released. */
  ReceiveWindow(int shard, int sizeBytes, Runnable creditSender) {
    this.shard = shard;
    this.sizeBytes = sizeBytes;
    this.creditSender = creditSender;
  }

  int getShard() {
    return shard;
  }

  void startConnection() {
    queuedBeforeConnection = queuedTotal;
  }

  /** Accounts for a queued batch that yields the events of {@code records}. */
  void acquire(int cost, byte[] records) {
    removeReleasedMarks();
    queuedTotal += cost;
    if (records.length > 0) {
      marks.add(new Mark(queuedTotal, StreamRecord.readFirstTimestampMillis(records)));
    }
  }

  /** Accounts for a batch that the consumer has taken. */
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

  /** Returns {@link Credit#oldestUnpolledMillis}. */
  long getOldestUnpolledMillis() {
    removeReleasedMarks();
    Mark oldest = marks.peek();
    return oldest == null ? Credit.NONE_UNPOLLED : oldest.timestampMillis();
  }

  private void removeReleasedMarks() {
    while (!marks.isEmpty() && marks.element().queuedTotal() <= releasedTotal) {
      marks.remove();
    }
  }
}
