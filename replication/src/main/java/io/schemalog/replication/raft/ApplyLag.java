package io.schemalog.replication.raft;

/**
 * Detects a backlog of committed entries, by timing how long a sampled commit index takes to be
 * applied. It uses no entry timestamps, which come from another member's clock.
 */
final class ApplyLag {
  private final int limitMillis;
  private long sampledIndex;
  private long sampleMillis;
  private boolean lagging;

  ApplyLag(int limitMillis) {
    this.limitMillis = limitMillis;
  }

  boolean isLagging() {
    return lagging;
  }

  void update(long appliedIndex, long commitIndex, long nowMillis) {
    boolean overdue = sampledIndex > 0 && nowMillis - sampleMillis > limitMillis;
    if (appliedIndex >= commitIndex) {
      lagging = false;
      sampledIndex = 0;
    } else if (appliedIndex >= sampledIndex) {
      lagging = overdue;
      sampledIndex = commitIndex;
      sampleMillis = nowMillis;
    } else {
      lagging |= overdue;
    }
  }
}
