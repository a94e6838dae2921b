package io.schemalog.protocol.transport;

import java.util.concurrent.atomic.AtomicLongArray;

/** Bytes of framed messages by service, before TLS. Written by one loop, readable by any thread. */
public final class TrafficCounters {
  private static final int SENT_DATAGRAMS_INDEX = 2 * Service.values().length;

  /** One array, so that a message misses the cache once. Each service has two adjacent elements. */
  private final AtomicLongArray counts = new AtomicLongArray(SENT_DATAGRAMS_INDEX + 1);

  public long getSentDatagramCount() {
    return counts.get(SENT_DATAGRAMS_INDEX);
  }

  public long getSentBytes(Service service) {
    return counts.get(2 * service.ordinal());
  }

  public long getReceivedBytes(Service service) {
    return counts.get(2 * service.ordinal() + 1);
  }

  public void addSent(Service service, int byteCount) {
    addCount(2 * service.ordinal(), byteCount);
  }

  /** Counts a datagram whose first message is this node's. */
  public void countSentDatagram() {
    addCount(SENT_DATAGRAMS_INDEX, 1);
  }

  public void addReceived(Service service, int byteCount) {
    addCount(2 * service.ordinal() + 1, byteCount);
  }

  private void addCount(int index, int amount) {
    counts.setOpaque(index, counts.getPlain(index) + amount);
  }
}
