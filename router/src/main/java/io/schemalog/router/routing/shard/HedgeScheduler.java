package io.schemalog.router.routing.shard;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * One loop's hedge delay, hedge budget and loss timeout. It has no timer, which would wake the
 * loop: later lookups and the router's tick find the late ones. See journal/read-state-machine.md.
 */
public final class HedgeScheduler {
  /** A read by key, which a second request may answer sooner. */
  public interface Lookup {
    ShardClient getShard();

    long getSentNanos();

    /** Returns whether the main attempt is a lookup in flight that has not been late yet. */
    boolean isHedgeable();

    /** Sends the hedge if {@code allowed}, and returns whether any server could take it. */
    boolean onLate(boolean allowed);
  }

  /** The hedges that may be spent at once. */
  public static final int MAX_TOKEN_COUNT = 100;

  private static final double TOKENS_PER_LOOKUP = 0.1;

  /** The delay converges to where this fraction of main attempts answer after it. */
  private static final double LATE_FRACTION = 0.04;

  /** Fewer lookups since a late one are no evidence of the router's own delay. */
  public static final int MIN_COMPARED_LOOKUP_COUNT = 16;

  private static final long MIN_LOSS_TIMEOUT_NANOS = Duration.ofMillis(50).toNanos();
  private static final int DELAYS_PER_LOSS_TIMEOUT = 4;
  private static final int MEDIANS_PER_STALL = 2;

  private final EventLoop loop;
  private final Admission admission;
  private final PollInterval pollInterval;
  private final Deque<Lookup> lookups = new ArrayDeque<>();
  private final Map<NodeName, ProcessBacklog> backlogs = new HashMap<>();
  private final Runnable hedgeTask = this::hedgeLateLookups;
  private final AdaptiveTimeout delay =
      new AdaptiveTimeout(Duration.ofMillis(1), Duration.ofMillis(250), LATE_FRACTION);
  private final AdaptiveTimeout medianLatency =
      new AdaptiveTimeout(Duration.ofMillis(1), Duration.ofMillis(250), 0.5);
  private double tokenCount = MAX_TOKEN_COUNT;
  private boolean scheduled;

  /** When the newest lookup that has been answered was sent. */
  private long answeredSentNanos;

  public HedgeScheduler(EventLoop loop, Admission admission, PollInterval pollInterval) {
    this.pollInterval = pollInterval;
    this.loop = loop;
    this.admission = admission;
    this.answeredSentNanos = loop.nanoTime();
  }

  /** Calls {@link Lookup#onLate} if the attempt that was just sent outlasts the hedge delay. */
  public void addLookup(Lookup lookup) {
    tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + TOKENS_PER_LOOKUP);
    if (!scheduled && isOldestLookupLate(lookup.getSentNanos())) {
      // Its response may be among the events of this iteration.
      scheduled = true;
      loop.executeAfterIteration(hedgeTask);
    }
    lookups.add(lookup);
  }

  /** Records a response to a main attempt. A lost one says nothing about latency. */
  public void recordResponse(long sentNanos) {
    answeredSentNanos = sentNanos - answeredSentNanos > 0 ? sentNanos : answeredSentNanos;
    long latencyNanos = loop.nanoTime() - sentNanos;
    delay.recordLatency(latencyNanos);
    medianLatency.recordLatency(latencyNanos);
    pollInterval.recordLookup(latencyNanos);
  }

  ProcessBacklog getBacklog(NodeName process) {
    return backlogs.computeIfAbsent(process, _ -> new ProcessBacklog(this));
  }

  long getDelayNanos() {
    return delay.getNanos();
  }

  /**
   * Returns whether a lookup of {@code sentNanos} is late, and one that followed well after it has
   * been answered. A few slow machines raise the hedge delay to their own latency, but not the
   * median.
   */
  boolean isOvertaken(long sentNanos, long nowNanos) {
    long lateNanos = Math.min(delay.getNanos(), MEDIANS_PER_STALL * medianLatency.getNanos());
    return nowNanos - sentNanos >= lateNanos
        && answeredSentNanos - sentNanos >= lateNanos / 2
        && !admission.isLagging();
  }

  public boolean isLost(long sentNanos) {
    return loop.nanoTime() - sentNanos
        >= Math.max(MIN_LOSS_TIMEOUT_NANOS, DELAYS_PER_LOSS_TIMEOUT * delay.getNanos());
  }

  public void hedgeLateLookups() {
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
    for (Lookup oldest = lookups.peek(); oldest != null; oldest = lookups.peek()) {
      if (oldest.isHedgeable()) {
        return nowNanos - oldest.getSentNanos() >= delay.getNanos() && !isDelayShared(oldest);
      }
      lookups.remove();
    }
    return false;
  }

  /**
   * Returns whether the lookups that followed {@code oldest} by half the delay are all unanswered
   * too. The router's own machine or link is then the cause, to which a hedge would only add
   * packets; see journal/growth.md.
   */
  private boolean isDelayShared(Lookup oldest) {
    long laterNanos = oldest.getSentNanos() + delay.getNanos() / 2;
    return lookups.size() >= MIN_COMPARED_LOOKUP_COUNT
        && answeredSentNanos - laterNanos < 0
        && lookups.getLast().getSentNanos() - laterNanos >= 0
        && !lookups.getLast().getShard().equals(oldest.getShard());
  }
}
