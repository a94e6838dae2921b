package io.schemalog.agent.query;

import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;

/**
 * Rolls back the transactions of a router that is paused or cut off, which releases their locks. It
 * counts ticks, not time, so that a pause of the server blames no router. Owned by the event loop.
 */
final class RouterWatchdog {
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final Duration MIN_TIMEOUT = QueryRequest.KeepAlive.INTERVAL.multipliedBy(5);

  private final EventLoop loop;
  private final RouterChannel channel;
  private final long maxSilentTickCount;
  private long silentTickCount;

  private boolean isTicking;

  RouterWatchdog(EventLoop loop, Duration queryTimeout, RouterChannel channel) {
    this.loop = loop;
    this.channel = channel;
    // One large request or result can occupy the connection for query_timeout.
    this.maxSilentTickCount = Math.max(MIN_TIMEOUT.dividedBy(TICK), queryTimeout.dividedBy(TICK));
  }

  void onRequest() {
    silentTickCount = 0;
    scheduleTick();
  }

  private void scheduleTick() {
    if (!isTicking && !channel.isClosed()) {
      isTicking = true;
      loop.schedule(TICK, this::onTick);
    }
  }

  private void onTick() {
    isTicking = false;
    if (++silentTickCount < maxSilentTickCount) {
      scheduleTick();
    } else if (!channel.isClosed()) {
      channel.getSession().rollBackAll();
    }
  }
}
