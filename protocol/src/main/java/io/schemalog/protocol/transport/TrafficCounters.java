package io.schemalog.protocol.transport;

import java.util.concurrent.atomic.AtomicLongArray;

/** Bytes of framed messages by service, before TLS. Written by one loop, readable by any thread. */
public final class TrafficCounters {
  private final AtomicLongArray sent = new AtomicLongArray(Service.values().length);
  private final AtomicLongArray received = new AtomicLongArray(Service.values().length);

  public long getSentBytes(Service service) {
    return sent.get(service.ordinal());
  }

  public long getReceivedBytes(Service service) {
    return received.get(service.ordinal());
  }

  void addSent(Service service, int byteCount) {
    sent.setOpaque(service.ordinal(), sent.getPlain(service.ordinal()) + byteCount);
  }

  void addReceived(Service service, int byteCount) {
    received.setOpaque(service.ordinal(), received.getPlain(service.ordinal()) + byteCount);
  }
}
