package io.schemalog.replication.member;

/** Measures for how long an index has stood still below its target. */
final class ProgressTimer {
  private static final double SAMPLE_WEIGHT = 0.125;

  private long index;
  private long progressMillis;
  private boolean pending;
  private double meanStepMillis;

  void update(long newIndex, long targetIndex, long nowMillis) {
    if (pending && newIndex != index) {
      meanStepMillis += SAMPLE_WEIGHT * (nowMillis - progressMillis - meanStepMillis);
    }
    if (!pending || newIndex != index) {
      progressMillis = nowMillis;
    }
    index = newIndex;
    pending = newIndex < targetIndex;
  }

  long getMeanStepMillis() {
    return (long) meanStepMillis;
  }

  long getStallMillis(long nowMillis) {
    return pending ? nowMillis - progressMillis : 0;
  }
}
