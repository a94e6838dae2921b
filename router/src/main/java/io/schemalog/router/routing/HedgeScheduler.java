package io.schemalog.router.routing;

import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Decides when a request to a replica is late enough to be sent to the other replica too. It has no
 * timer, which would wake the loop: later requests and the router's tick find the late ones. Owned
 * by one loop, and shared by its shards.
 */
final class HedgeScheduler {
  private static final double LATE_FRACTION = 0.05;

  private record Request(ServerLink link, long correlationId, long sentNanos, Runnable onLate) {}

  private final EventLoop loop;
  private final Queue<Request> requests = new ArrayDeque<>();
  private final AdaptiveTimeout delay =
      new AdaptiveTimeout(Duration.ofMillis(1), Duration.ofSeconds(10), LATE_FRACTION);

  HedgeScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code onLate} if the request just sent on {@code link} outlasts the hedge delay. */
  void addRequest(ServerLink link, long correlationId, Runnable onLate) {
    long nowNanos = loop.nanoTime();
    if (isOldestRequestLate(nowNanos)) {
      // Its response may be among the events of this iteration.
      loop.executeAfterIteration(this::hedgeLateRequests);
    }
    requests.add(new Request(link, correlationId, nowNanos, onLate));
  }

  long getDelayNanos() {
    return delay.getNanos();
  }

  void hedgeLateRequests() {
    long nowNanos = loop.nanoTime();
    while (isOldestRequestLate(nowNanos)) {
      delay.recordExpiry();
      requests.remove().onLate().run();
    }
  }

  /** Discards the oldest requests while they are answered, and examines the next. */
  private boolean isOldestRequestLate(long nowNanos) {
    for (Request oldest = requests.peek(); oldest != null; oldest = requests.peek()) {
      if (oldest.link().hasReceiver(oldest.correlationId())) {
        return nowNanos - oldest.sentNanos() >= delay.getNanos();
      }
      requests.remove();
      delay.recordTimelyResponse();
    }
    return false;
  }
}
