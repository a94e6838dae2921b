package io.schemalog.replication.raft;

/** Detects an entry or a read round that has waited longer than the hedge delay for a majority. */
final class HedgeTimer {
  private final int delayMillis;
  private long awaitedIndex;
  private long awaitedRound;
  private long deadlineMillis = Leader.NO_DEADLINE;
  private boolean expired;

  HedgeTimer(int delayMillis) {
    this.delayMillis = delayMillis;
  }

  /** Times what is outstanding now, once everything that was timed before has completed. */
  void update(
      long nowMillis, long commitIndex, long lastIndex, long confirmedRound, long startedRound) {
    if (commitIndex >= awaitedIndex && confirmedRound >= awaitedRound) {
      awaitedIndex = lastIndex;
      awaitedRound = startedRound;
      boolean outstanding = commitIndex < lastIndex || confirmedRound < startedRound;
      deadlineMillis = outstanding ? nowMillis + delayMillis : Leader.NO_DEADLINE;
    }
    expired = nowMillis >= deadlineMillis;
  }

  boolean hasExpired() {
    return expired;
  }

  long nextDeadlineMillis() {
    return expired ? Leader.NO_DEADLINE : deadlineMillis;
  }
}
