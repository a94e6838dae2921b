package io.schemalog.router.routing;

import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One loop's hedge delay, hedge budget and loss timeout. It has no timer, which would wake the
 * loop: later lookups and the router's tick find the late ones. See journal/read-state-machine.md.
 */
final class HedgeScheduler {
  /** The hedges that may be spent at once. */
  static final int MAX_TOKEN_COUNT = 100;

  private static final double TOKENS_PER_LOOKUP = 0.1;

  /** The delay converges to where this fraction of main attempts answer after it. */
  private static final double LATE_FRACTION = 0.04;

  private static final long MIN_LOSS_TIMEOUT_NANOS = Duration.ofMillis(50).toNanos();
  private static final int DELAYS_PER_LOSS_TIMEOUT = 4;

  private final EventLoop loop;
  private final Admission admission;
  private final Queue<ReadCall> lookups = new ArrayDeque<>();
  private final Runnable hedgeTask = this::hedgeLateLookups;
  private final AdaptiveTimeout delay =
      new AdaptiveTimeout(Duration.ofMillis(1), Duration.ofMillis(250), LATE_FRACTION);
  private double tokenCount = MAX_TOKEN_COUNT;
  private boolean scheduled;

  HedgeScheduler(EventLoop loop, Admission admission) {
    this.loop = loop;
    this.admission = admission;
  }

  /** Calls {@link ReadCall#onLate} if the attempt that was just sent outlasts the hedge delay. */
  void addLookup(ReadCall lookup) {
    tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + TOKENS_PER_LOOKUP);
    if (!scheduled && isOldestLookupLate(lookup.getSentNanos())) {
      // Its response may be among the events of this iteration.
      scheduled = true;
      loop.executeAfterIteration(hedgeTask);
    }
    lookups.add(lookup);
  }

  /** Records a response to a main attempt. A lost one says nothing about latency. */
  void recordLatency(long latencyNanos) {
    if (latencyNanos > delay.getNanos()) {
      delay.recordExpiry();
    } else {
      delay.recordTimelyResponse();
    }
  }

  boolean isLost(long sentNanos) {
    return loop.nanoTime() - sentNanos
        >= Math.max(MIN_LOSS_TIMEOUT_NANOS, DELAYS_PER_LOSS_TIMEOUT * delay.getNanos());
  }

  void hedgeLateLookups() {
    scheduled = false;
    long nowNanos = loop.nanoTime();
    while (isOldestLookupLate(nowNanos)) {
      if (lookups.remove().onLate(tokenCount >= 1 && !admission.isLagging())) {
        tokenCount--;
      }
    }
  }

  /** Discards the oldest lookups while they have ended, and examines the next. */
  private boolean isOldestLookupLate(long nowNanos) {
    for (ReadCall oldest = lookups.peek(); oldest != null; oldest = lookups.peek()) {
      if (oldest.isHedgeable()) {
        return nowNanos - oldest.getSentNanos() >= delay.getNanos();
      }
      lookups.remove();
    }
    return false;
  }
}
