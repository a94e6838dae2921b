package io.schemalog.router.routing.shard;

/**
 * Since when one server process has left one loop's lookups unanswered. A loop sends a shard too
 * few to notice a stall in time, so all shards of a process share this. See
 * journal/stalled-processes.md.
 */
final class ProcessBacklog {
  /** After this many hedge delays, the next lookup tests the process again. */
  private static final int DELAYS_PER_EXPIRY = 8;

  private final HedgeScheduler hedges;
  private boolean isWaiting;

  /** When the first lookup after the newest answered one was sent. */
  private long waitingSinceNanos;

  ProcessBacklog(HedgeScheduler hedges) {
    this.hedges = hedges;
  }

  void recordLookup(long sentNanos) {
    if (!isWaitingAt(sentNanos)) {
      isWaiting = true;
      waitingSinceNanos = sentNanos;
    }
  }

  void recordResponse(long sentNanos) {
    isWaiting &= sentNanos - waitingSinceNanos < 0;
  }

  /** Returns whether its lookup is late, while other processes have answered later ones. */
  boolean isStalled(long nowNanos) {
    return isWaitingAt(nowNanos) && hedges.isOvertaken(waitingSinceNanos, nowNanos);
  }

  private boolean isWaitingAt(long nanos) {
    return isWaiting && nanos - waitingSinceNanos < DELAYS_PER_EXPIRY * hedges.getDelayNanos();
  }
}
