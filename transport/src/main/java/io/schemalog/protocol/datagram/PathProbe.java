package io.schemalog.protocol.datagram;

import io.schemalog.protocol.transport.Backoff;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Decides by pings whether datagrams reach a server and return. It pings a usable path only after
 * {@link #start}, and a blocked one with backoff. Owned by the event loop.
 */
final class PathProbe {
  static final Duration PING_TIMEOUT = Duration.ofMillis(250);
  static final int MAX_LOST_PING_COUNT = 4;

  /** A path that answered this recently is not probed again. */
  private static final long VALIDITY_NANOS = Duration.ofSeconds(1).toNanos();

  private final EventLoop loop;
  private final Runnable pingSender;
  private final Consumer<Boolean> listener;
  private final Backoff backoff = new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(30));
  private boolean usable;
  private boolean probing;
  private int lostPingCount;
  private long pongNanos;
  private EventLoop.Timer timer = () -> {};

  /**
   * {@code listener} receives each change of whether the path is usable, which at first it is not.
   */
  PathProbe(EventLoop loop, Runnable pingSender, Consumer<Boolean> listener) {
    this.loop = loop;
    this.pingSender = pingSender;
    this.listener = listener;
  }

  boolean isUsable() {
    return usable;
  }

  void start() {
    if (!probing && (!usable || loop.nanoTime() - pongNanos >= VALIDITY_NANOS)) {
      probing = true;
      lostPingCount = 0;
      sendPing();
    }
  }

  void onPong() {
    timer.cancel();
    probing = false;
    pongNanos = loop.nanoTime();
    backoff.reset();
    setUsable(true);
  }

  void close() {
    timer.cancel();
  }

  private void sendPing() {
    timer = loop.schedule(PING_TIMEOUT, this::onTimeout);
    pingSender.run();
  }

  private void onTimeout() {
    if (++lostPingCount < MAX_LOST_PING_COUNT) {
      sendPing();
    } else {
      timer = loop.schedule(backoff.nextDelay(), this::sendPing);
      setUsable(false);
    }
  }

  private void setUsable(boolean newUsable) {
    if (usable != newUsable) {
      usable = newUsable;
      listener.accept(usable);
    }
  }
}
