package io.schemalog.protocol.datagram;

import io.schemalog.codec.ByteWriter;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * Numbers the reliable messages of one connection from 1, and keeps those that left in datagrams
 * until they are acknowledged. It never repeats one in a datagram: what is late goes over TCP, as
 * does everything for a while afterwards. Owned by the event loop.
 */
final class OrderedSender {
  /** A connection with more in flight fills its own TCP segments. */
  static final int MAX_UNACKNOWLEDGED_COUNT = 32;

  /** Ticks and not time, so that a pause of this process repeats nothing. */
  private static final int TIMEOUT_TICKS = 3;

  private static final long BACKOFF_NANOS = Duration.ofSeconds(1).toNanos();

  /** Sends a message again, over TCP. */
  interface Repeater {
    void repeatMessage(long number, byte[] content);
  }

  private record Entry(long number, byte[] content, long tickCount) {}

  private final Repeater repeater;
  private final ArrayDeque<Entry> unacknowledged = new ArrayDeque<>(2);
  private long sentCount;
  private long backoffEndNanos;
  private boolean isBackingOff;
  private boolean isWaiting;

  OrderedSender(Repeater repeater) {
    this.repeater = repeater;
  }

  boolean mayUseDatagrams(DatagramPath path) {
    isBackingOff = isBackingOff && path.multiplexer.loop.nanoTime() - backoffEndNanos < 0;
    return !isBackingOff;
  }

  /** Returns the number with which {@code message} goes in a datagram, or 0 if it must use TCP. */
  long admitMessage(DatagramPath path, ByteWriter message) {
    if (unacknowledged.size() == MAX_UNACKNOWLEDGED_COUNT
        || !path.tryAddUnacknowledgedBytes(message.size())) {
      backOff(path);
      return 0;
    }
    unacknowledged.add(
        new Entry(++sentCount, message.toByteArray(), path.multiplexer.getTickCount()));
    if (!isWaiting) {
      isWaiting = true;
      path.addWaitingSender(this);
    }
    return sentCount;
  }

  /** Counts a message that has followed {@link #repeatMessages} on TCP, and so needs no number. */
  void countTcpMessage() {
    sentCount++;
  }

  /** Forgets the messages up to {@code number}. */
  void acknowledgeMessages(DatagramPath path, long number) {
    while (!unacknowledged.isEmpty() && unacknowledged.getFirst().number() <= number) {
      path.removeUnacknowledgedBytes(unacknowledged.removeFirst().content().length);
    }
  }

  /** Hands every unacknowledged message to TCP. */
  void repeatMessages(DatagramPath path) {
    for (Entry entry = unacknowledged.poll(); entry != null; entry = unacknowledged.poll()) {
      path.removeUnacknowledgedBytes(entry.content().length);
      repeater.repeatMessage(entry.number(), entry.content());
    }
  }

  /** Repeats the messages if the oldest is late, and returns whether any still waits. */
  boolean checkTimeout(DatagramPath path) {
    Entry oldest = unacknowledged.peek();
    if (oldest != null && path.multiplexer.getTickCount() - oldest.tickCount() >= TIMEOUT_TICKS) {
      backOff(path);
      repeatMessages(path);
    }
    isWaiting = !unacknowledged.isEmpty();
    return isWaiting;
  }

  private void backOff(DatagramPath path) {
    isBackingOff = true;
    backoffEndNanos = path.multiplexer.loop.nanoTime() + BACKOFF_NANOS;
  }
}
