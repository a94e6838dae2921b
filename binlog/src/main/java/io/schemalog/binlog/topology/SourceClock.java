package io.schemalog.binlog.topology;

import io.schemalog.agent.leader.ClockReading;
import io.schemalog.agent.log.ClockInterval;
import io.schemalog.agent.state.ClockIntervals;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Watches the clock of the followed server, which gives transactions their commit times, and
 * reports the times that it skips or repeats. Thread-safe.
 */
public final class SourceClock {
  private final Consumer<ClockInterval> listener;
  private ClockIntervals reported = ClockIntervals.EMPTY;
  private long latestMillis;
  private int lastServer = Topology.NO_SERVER;
  private @Nullable ClockReading lastReading;

  /** {@code latestMillis} is a commit time that the log already has. */
  public SourceClock(long latestMillis, Consumer<ClockInterval> listener) {
    this.latestMillis = latestMillis;
    this.listener = listener;
  }

  /** The clocks of two servers may differ, as long as the later one repeats no time. */
  synchronized void addReading(int server, ClockReading reading) {
    if (lastReading != null && server == lastServer) {
      reportInterval(reading.findStepSince(lastReading));
    }
    reportInterval(reading.findLagBehind(latestMillis));
    lastServer = server;
    lastReading = reading;
    latestMillis = Math.max(latestMillis, reading.wallMillis());
  }

  private void reportInterval(@Nullable ClockInterval interval) {
    if (interval != null && !reported.contains(interval)) {
      reported = reported.add(interval);
      listener.accept(interval);
    }
  }
}
