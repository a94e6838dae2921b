package io.schemalog.stream;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One shard's deliveries, bounded by its {@link ReceiveWindow}. While it has any, it is either in
 * {@code readyQueues} or claimed by the one thread that took it from there, so shards are handled
 * in turn, in parallel, and each in order. Thread-safe.
 */
final class DeliveryQueue {
  private final Queue<DeliveryQueue> readyQueues;
  private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
  private final AtomicInteger size = new AtomicInteger();

  DeliveryQueue(Queue<DeliveryQueue> readyQueues) {
    this.readyQueues = readyQueues;
  }

  void add(Delivery delivery) {
    deliveries.add(delivery);
    if (size.getAndIncrement() == 0) {
      readyQueues.add(this);
    }
  }

  /** Returns the next delivery. Called once by the thread that has claimed this queue. */
  Delivery remove() {
    return deliveries.remove();
  }

  /** Ends the claim. */
  void release() {
    if (size.decrementAndGet() > 0) {
      readyQueues.add(this);
    }
  }
}
