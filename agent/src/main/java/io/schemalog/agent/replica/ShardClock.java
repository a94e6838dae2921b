package io.schemalog.agent.replica;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The median of the clocks of a shard's three servers, so that one wrong clock stamps no entry. It
 * is this server's clock unless both peers provably contradict that. Owned by the event loop.
 */
final class ShardClock {
  private static final Logger LOG = LoggerFactory.getLogger(ShardClock.class);

  /** Covers rounding, and the drift between two samples. */
  private static final long TOLERANCE_MILLIS = 3;

  private static final long WARNING_MILLIS = 1000;
  private static final long MIN_STEP_MILLIS = 10;
  private static final long MAX_SAMPLE_DELAY_MILLIS = 500;

  private static final long CONFIRMATION_TIMEOUT_MILLIS = 1000;

  /** Keeps a clock that runs fast beside a silent peer from delaying entries all the time. */
  private static final long UNCONFIRMED_STEP_INTERVAL_MILLIS = 10_000;

  /**
   * A forward step of this server's clock, which {@code awaitedPeers} have yet to confirm or
   * refute. A further step changes {@code lastStepMillis}, and does not extend the timeout.
   */
  private record Step(
      long monotonicMillis,
      long lastStepMillis,
      long formerCorrectionMillis,
      Set<Integer> awaitedPeers) {}

  /** The bounds of a wall clock minus this server's monotonic clock. */
  private record Offset(long minMillis, long maxMillis) {
    boolean isMuchWiderThan(Offset other) {
      return minMillis <= other.maxMillis
          && other.minMillis <= maxMillis
          && maxMillis - minMillis > other.maxMillis - other.minMillis + MAX_SAMPLE_DELAY_MILLIS;
    }
  }

  private final LongSupplier wallClockMillis;
  private final LongSupplier monotonicMillis;
  private final Runnable stepListener;
  private final Map<Integer, Offset> offsetsByPeer = new HashMap<>();
  private Offset plausibleOffset = new Offset(Long.MIN_VALUE, Long.MAX_VALUE);
  private long reportedCorrectionMillis;
  private Offset lastOwnOffset = plausibleOffset;
  private @Nullable Step step;

  /** {@code stepListener} should request samples, since the peers' clocks may have stepped too. */
  ShardClock(LongSupplier wallClockMillis, LongSupplier monotonicMillis, Runnable stepListener) {
    this.wallClockMillis = wallClockMillis;
    this.monotonicMillis = monotonicMillis;
    this.stepListener = stepListener;
  }

  long getMonotonicMillis() {
    return monotonicMillis.getAsLong();
  }

  /**
   * Adds a reading that {@code peer} took after {@link #getMonotonicMillis} was {@code
   * requestMillis}.
   */
  void addSample(int peer, long requestMillis, long peerWallMillis) {
    offsetsByPeer.merge(
        peer,
        new Offset(
            peerWallMillis - getMonotonicMillis() - TOLERANCE_MILLIS,
            peerWallMillis - requestMillis + TOLERANCE_MILLIS),
        // A reply that a pause has delayed would let this server's own clock win for a while.
        (previous, next) -> next.isMuchWiderThan(previous) ? previous : next);
    if (step != null && requestMillis >= step.lastStepMillis()) {
      step.awaitedPeers().remove(peer);
    }
    if (offsetsByPeer.size() > 1) {
      plausibleOffset =
          new Offset(
              offsetsByPeer.values().stream().mapToLong(Offset::minMillis).min().orElseThrow(),
              offsetsByPeer.values().stream().mapToLong(Offset::maxMillis).max().orElseThrow());
    }
  }

  /**
   * Returns whether this server's clock has just stepped forward, and the samples do not show yet
   * whether its peers' have too. An entry would get either a time that has passed, or one that no
   * later entry could go below.
   */
  boolean isUncertain() {
    var _ = readMillis();
    return step != null
        && getMonotonicMillis() - step.monotonicMillis() < CONFIRMATION_TIMEOUT_MILLIS;
  }

  /** Returns the shard's time. */
  long readMillis() {
    // A pause between the readings must not look like an error of the clock.
    long beforeMillis = getMonotonicMillis();
    long wallMillis = wallClockMillis.getAsLong();
    long minOffsetMillis = wallMillis - getMonotonicMillis();
    long maxOffsetMillis = wallMillis - beforeMillis;
    long correctionMillis =
        (Math.max(maxOffsetMillis, plausibleOffset.minMillis()) - maxOffsetMillis)
            + (Math.min(minOffsetMillis, plausibleOffset.maxMillis()) - minOffsetMillis);
    // A second step and the samples that confirm the first can cancel in the correction.
    boolean hasSteppedForward = minOffsetMillis - MIN_STEP_MILLIS > lastOwnOffset.maxMillis();
    boolean hasSteppedBack = maxOffsetMillis + MIN_STEP_MILLIS < lastOwnOffset.minMillis();
    lastOwnOffset = new Offset(minOffsetMillis, maxOffsetMillis);
    if (step != null && hasSteppedForward) {
      step = createStep(step.monotonicMillis(), beforeMillis, step.formerCorrectionMillis());
    }
    if (step != null
        && (step.awaitedPeers().isEmpty()
            || correctionMillis >= step.formerCorrectionMillis() - MIN_STEP_MILLIS
            || beforeMillis - step.monotonicMillis() > UNCONFIRMED_STEP_INTERVAL_MILLIS)) {
      step = null;
    }
    if (hasSteppedForward
        || hasSteppedBack
        || Math.abs(correctionMillis - reportedCorrectionMillis) > MIN_STEP_MILLIS) {
      if (step == null && correctionMillis < reportedCorrectionMillis) {
        step = createStep(beforeMillis, beforeMillis, reportedCorrectionMillis);
      }
      reportedCorrectionMillis = correctionMillis;
      if (Math.abs(correctionMillis) > WARNING_MILLIS) {
        LOG.warn(
            "The clock differs by {} ms from the median of the shard's servers", -correctionMillis);
      }
      stepListener.run();
    }
    return wallMillis + correctionMillis;
  }

  private Step createStep(long firstStepMillis, long lastStepMillis, long formerCorrectionMillis) {
    return new Step(
        firstStepMillis,
        lastStepMillis,
        formerCorrectionMillis,
        new HashSet<>(offsetsByPeer.keySet()));
  }
}
