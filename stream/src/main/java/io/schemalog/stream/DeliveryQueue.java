package io.schemalog.stream;

import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One shard's deliveries, bounded by its {@link ReceiveWindow}. While it has any, it is either in
 * {@code readyQueues} or claimed by the one thread that took it from there, so shards are handled
 * in turn, in parallel, and each in order. Thread-safe.
 */
final class DeliveryQueue {
  private final Deque<DeliveryQueue> readyQueues;
  private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
  private final AtomicInteger size = new AtomicInteger();
  private volatile boolean hasDeliveredBatch;
  private volatile boolean isDiscarded;

  DeliveryQueue(Deque<DeliveryQueue> readyQueues) {
    this.readyQueues = readyQueues;
  }

  void add(Delivery delivery) {
    deliveries.add(delivery);
    if (size.getAndIncrement() == 0) {
      markReady();
    }
  }

  /** Returns the next delivery. Called once by the thread that has claimed this queue. */
  Delivery remove() {
    Delivery delivery = deliveries.remove();
    if (delivery instanceof Delivery.Events events && events.cost() > 0) {
      hasDeliveredBatch = true;
    }
    return delivery;
  }

  /** Marks the deliveries as not to be handled, also later ones. */
  void discard() {
    isDiscarded = true;
  }

  boolean isDiscarded() {
    return isDiscarded;
  }

  /** Ends the claim. */
  void release() {
    if (size.decrementAndGet() > 0) {
      markReady();
    }
  }

  /** A shard that connects late would otherwise wait for a batch of every other shard. */
  private void markReady() {
    if (hasDeliveredBatch) {
      readyQueues.addLast(this);
    } else {
      readyQueues.addFirst(this);
    }
  }
}
