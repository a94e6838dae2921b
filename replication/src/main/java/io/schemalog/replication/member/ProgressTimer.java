package io.schemalog.replication.member;

/** Measures for how long an index has stood still below its target. */
final class ProgressTimer {
  private long index;
  private long progressMillis;
  private boolean pending;

  void update(long newIndex, long targetIndex, long nowMillis) {
    if (!pending || newIndex != index) {
      progressMillis = nowMillis;
    }
    index = newIndex;
    pending = newIndex < targetIndex;
  }

  long getStallMillis(long nowMillis) {
    return pending ? nowMillis - progressMillis : 0;
  }
}
