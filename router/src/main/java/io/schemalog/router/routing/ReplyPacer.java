package io.schemalog.router.routing;

import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Spreads the replies that a stalled shard releases at once. They and their clients' next
 * statements would otherwise occupy the loop for milliseconds, while other shards' statements wait.
 * A reply is delayed by at most half of its statement's latency. See
 * journal/overload-measurements.md. Owned by the event loop.
 */
public final class ReplyPacer {
  /** A statement that took less is never delayed. */
  public static final Duration MIN_LATENCY = Duration.ofMillis(50);

  /** Several times what a reply and its client's next statement cost the loop. */
  static final Duration MAX_INTERVAL = Duration.ofNanos(750_000);

  /** A burst follows this long without a late reply, and lasts no longer. */
  static final Duration BURST_WINDOW = Duration.ofMillis(15);

  private record Reply(long deadlineNanos, Runnable sender) {}

  private final EventLoop loop;
  private final Queue<Reply> replies;
  private long burstStartNanos;
  private long lastLateNanos;
  private boolean scheduled;

  ReplyPacer(EventLoop loop) {
    this.loop = loop;
    long originNanos = loop.nanoTime();
    this.replies =
        new PriorityQueue<>(Comparator.comparingLong(reply -> reply.deadlineNanos - originNanos));
    this.lastLateNanos = originNanos;
  }

  /** Runs {@code sender} now or later, for a statement that is {@link #MIN_LATENCY} old or more. */
  public void submitReply(long latencyNanos, Runnable sender) {
    long nowNanos = loop.nanoTime();
    if (nowNanos - lastLateNanos >= BURST_WINDOW.toNanos()) {
      burstStartNanos = nowNanos;
    }
    lastLateNanos = nowNanos;
    // A steady stream of late replies is as even as a delay could make it.
    if (nowNanos - burstStartNanos >= BURST_WINDOW.toNanos()) {
      sender.run();
    } else if (scheduled) {
      replies.add(new Reply(nowNanos + latencyNanos / 2, sender));
    } else {
      scheduleNextReply();
      sender.run();
    }
  }

  private void scheduleNextReply() {
    long intervalNanos = MAX_INTERVAL.toNanos();
    if (!replies.isEmpty()) {
      long remainingNanos = replies.element().deadlineNanos - loop.nanoTime();
      intervalNanos = Math.clamp(remainingNanos / replies.size(), 0, intervalNanos);
    }
    scheduled = true;
    loop.schedule(Duration.ofNanos(intervalNanos), this::sendNextReplies);
  }

  /** Sends one reply, and on a loop that lags also all that are overdue. */
  private void sendNextReplies() {
    scheduled = false;
    if (replies.isEmpty()) {
      return;
    }
    try {
      do {
        replies.remove().sender.run();
      } while (!replies.isEmpty() && replies.element().deadlineNanos - loop.nanoTime() <= 0);
    } finally {
      scheduleNextReply();
    }
  }
}
