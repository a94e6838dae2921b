package io.schemalog.router.routing.shard;

import java.time.Duration;

/**
 * A timeout that converges to the value that a given fraction of requests exceed. Each expiry
 * lengthens it and each timely response shortens it, so below its maximum that fraction also bounds
 * the expiries over time. Owned by one loop.
 */
public final class AdaptiveTimeout {
  private static final double GROWTH_FACTOR = 1.02;

  private final double minimumNanos;
  private final double maximumNanos;
  private final double decayFactor;
  private double nanos;

  AdaptiveTimeout(Duration minimum, Duration maximum, double expiryFraction) {
    this.minimumNanos = (double) minimum.toNanos();
    this.maximumNanos = (double) maximum.toNanos();
    this.decayFactor = Math.pow(GROWTH_FACTOR, -expiryFraction / (1 - expiryFraction));
    this.nanos = minimumNanos;
  }

  long getNanos() {
    return (long) nanos;
  }

  void recordLatency(long latencyNanos) {
    if (latencyNanos > nanos) {
      recordExpiry();
    } else {
      recordTimelyResponse();
    }
  }

  void recordExpiry() {
    nanos = Math.min(nanos * GROWTH_FACTOR, maximumNanos);
  }

  void recordTimelyResponse() {
    nanos = Math.max(nanos * decayFactor, minimumNanos);
  }
}
