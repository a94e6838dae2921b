package io.schemalog.protocol.transport;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** Bytes of framed messages by service, before TLS. Written by one loop, readable by any thread. */
public final class TrafficCounters {
  private final AtomicLongArray sent = new AtomicLongArray(Service.values().length);
  private final AtomicLongArray received = new AtomicLongArray(Service.values().length);

  private final AtomicLong sentDatagramCount = new AtomicLong();

  public long getSentDatagramCount() {
    return sentDatagramCount.get();
  }

  public long getSentBytes(Service service) {
    return sent.get(service.ordinal());
  }

  public long getReceivedBytes(Service service) {
    return received.get(service.ordinal());
  }

  public void addSent(Service service, int byteCount) {
    sent.setOpaque(service.ordinal(), sent.getPlain(service.ordinal()) + byteCount);
  }

  /** Counts a datagram whose first message is this node's. */
  public void countSentDatagram() {
    sentDatagramCount.setOpaque(sentDatagramCount.getPlain() + 1);
  }

  public void addReceived(Service service, int byteCount) {
    received.setOpaque(service.ordinal(), received.getPlain(service.ordinal()) + byteCount);
  }
}
