package io.schemalog.server.query;

import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.server.primary.ServerContext;
import java.time.Duration;
import java.util.List;

/**
 * Rolls back the transactions of a router that is paused or cut off, which releases their locks. It
 * counts ticks, not time, so that a pause of the server blames no router. Owned by the event loop.
 */
final class RouterWatchdog {
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final Duration MIN_TIMEOUT = QueryRequest.KeepAlive.INTERVAL.multipliedBy(5);

  private final EventLoop loop;
  private final RouterConnection connection;
  private final long maxSilentTickCount;
  private long silentTickCount;
  private boolean isEnabled;
  private boolean isTicking;

  RouterWatchdog(ServerContext context, RouterConnection connection) {
    this.loop = context.loop();
    this.connection = connection;
    // One large request or result can occupy the connection for query_timeout.
    this.maxSilentTickCount =
        Math.max(MIN_TIMEOUT.dividedBy(TICK), context.options().queryTimeout().dividedBy(TICK));
  }

  /** A router before release 0.4.1 sends no keep-alives, so its silence means nothing. */
  void onRequest(QueryRequest request) {
    isEnabled |= request instanceof QueryRequest.KeepAlive;
    silentTickCount = 0;
    scheduleTick();
  }

  private void scheduleTick() {
    if (isEnabled && !isTicking && !connection.isClosed()) {
      isTicking = true;
      loop.schedule(TICK, this::onTick);
    }
  }

  private void onTick() {
    isTicking = false;
    if (++silentTickCount < maxSilentTickCount) {
      scheduleTick();
    } else {
      List.copyOf(connection.getTransactions().values()).forEach(OpenTransaction::close);
    }
  }
}
