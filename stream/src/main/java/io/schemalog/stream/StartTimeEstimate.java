package io.schemalog.stream;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;

/**
 * A lower bound of the time that one server's clock showed at a {@link StartPoint.Now}. The server
 * reads its clock before the reply arrives, so a delayed reply only lowers the bound, and no write
 * is skipped. Further samples tighten it.
 */
final class StartTimeEstimate {
  private static final int MAX_SAMPLE_COUNT = 6;
  private static final long PRECISE_ROUND_TRIP_NANOS = Duration.ofMillis(4).toNanos();

  /** The two clocks' rates differ by at most one part in this many: twice NTP's limit. */
  private static final int RATE_ERROR_DIVISOR = 1_000;

  private final long startNanos;
  private final Instant latestBound;
  private long requestNanos = System.nanoTime();
  private Instant lowerBound = Instant.MIN;
  private int sampleCount;

  StartTimeEstimate(StartPoint.Now start) {
    startNanos = start.nanoTime();
    // A resumed reading understates the elapsed time if the machine was suspended in between.
    latestBound = Objects.requireNonNullElse(start.serverTime(), Instant.MAX);
  }

  /** Adds the server time that has just arrived, and returns whether another sample is needed. */
  boolean addSample(Instant serverTime) {
    long nowNanos = System.nanoTime();
    long elapsedNanos = nowNanos - startNanos;
    Instant bound = serverTime.minusNanos(elapsedNanos + elapsedNanos / RATE_ERROR_DIVISOR);
    lowerBound = bound.isAfter(lowerBound) ? bound : lowerBound;
    boolean precise = nowNanos - requestNanos <= PRECISE_ROUND_TRIP_NANOS;
    requestNanos = nowNanos;
    return !precise && ++sampleCount < MAX_SAMPLE_COUNT;
  }

  /** Returns the bound at the resolution of log timestamps. */
  Instant getLowerBound() {
    return (lowerBound.isAfter(latestBound) ? latestBound : lowerBound)
        .truncatedTo(ChronoUnit.MILLIS);
  }
}
