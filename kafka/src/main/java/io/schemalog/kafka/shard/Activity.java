package io.schemalog.kafka.shard;

/** Notes that a poll has done work without a record, so that the next should follow at once. */
final class Activity {
  private boolean hasProgress;

  void recordProgress() {
    hasProgress = true;
  }

  /** Returns whether there was progress since the last call. */
  boolean pollProgress() {
    boolean result = hasProgress;
    hasProgress = false;
    return result;
  }
}
