package io.schemalog.agent.replica;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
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

  /** The bounds of a peer's wall clock minus this server's monotonic clock. */
  private record Offset(long minMillis, long maxMillis) {}

  private final LongSupplier wallClockMillis;
  private final LongSupplier monotonicMillis;
  private final Runnable stepListener;
  private final Map<Integer, Offset> offsetsByPeer = new HashMap<>();
  private Offset plausibleOffset = new Offset(Long.MIN_VALUE, Long.MAX_VALUE);
  private long reportedCorrectionMillis;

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
    offsetsByPeer.put(
        peer,
        new Offset(
            peerWallMillis - getMonotonicMillis() - TOLERANCE_MILLIS,
            peerWallMillis - requestMillis + TOLERANCE_MILLIS));
    if (offsetsByPeer.size() > 1) {
      plausibleOffset =
          new Offset(
              offsetsByPeer.values().stream().mapToLong(Offset::minMillis).min().orElseThrow(),
              offsetsByPeer.values().stream().mapToLong(Offset::maxMillis).max().orElseThrow());
    }
  }

  /** Returns what must be added to this server's wall clock. */
  long getCorrectionMillis() {
    // A pause between the readings must not look like an error of the clock.
    long beforeMillis = getMonotonicMillis();
    long wallMillis = wallClockMillis.getAsLong();
    long minOffsetMillis = wallMillis - getMonotonicMillis();
    long maxOffsetMillis = wallMillis - beforeMillis;
    long correctionMillis =
        (Math.max(maxOffsetMillis, plausibleOffset.minMillis()) - maxOffsetMillis)
            + (Math.min(minOffsetMillis, plausibleOffset.maxMillis()) - minOffsetMillis);
    if (Math.abs(correctionMillis - reportedCorrectionMillis) > MIN_STEP_MILLIS) {
      reportedCorrectionMillis = correctionMillis;
      if (Math.abs(correctionMillis) > WARNING_MILLIS) {
        LOG.warn(
            "The clock differs by {} ms from the median of the shard's servers", -correctionMillis);
      }
      stepListener.run();
    }
    return correctionMillis;
  }
}
