package io.schemalog.binlog.follow;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.binlog.topology.Topology;
import java.util.ArrayList;
import java.util.List;

/**
 * The age of the oldest transaction that no replica has, from samples of the primary's executed
 * set. It does not depend on MySQL's clock. Thread-safe.
 */
final class PendingAge {
  /** Samples are this fraction of the oldest one's age apart, which bounds their number. */
  private static final double SAMPLE_INTERVAL_FRACTION = 0.05;

  private record Sample(long timeNanos, GtidSet executed) {}

  private final List<Sample> samples = new ArrayList<>();

  synchronized void addSample(ServerState primary, GtidSet saved) {
    long nowNanos = System.nanoTime();
    samples.removeIf(sample ->
        !primary.executed().containsAll(sample.executed()) || saved.containsAll(sample.executed()));
    if (samples.isEmpty()
        || nowNanos - samples.getLast().timeNanos()
            >= SAMPLE_INTERVAL_FRACTION * (nowNanos - samples.getFirst().timeNanos())) {
      samples.add(new Sample(nowNanos, primary.executed()));
    }
  }

  /** Returns 0 if every sampled transaction is saved or on a replica of {@code source}. */
  synchronized long computeNanos(Topology topology, int source, GtidSet saved) {
    for (Sample sample : samples) {
      GtidSet unsaved = sample.executed().subtract(saved);
      if (!unsaved.isEmpty() && !topology.getReplicatedSet(source).containsAll(unsaved)) {
        return System.nanoTime() - sample.timeNanos();
      }
    }
    return 0;
  }
}
