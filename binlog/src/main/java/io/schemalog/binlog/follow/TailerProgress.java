package io.schemalog.binlog.follow;

import org.jspecify.annotations.Nullable;

/** What the tailer's thread and the event loop tell each other. Thread-safe. */
final class TailerProgress {
  /**
   * A wait for a majority.
   *
   * @param ddl null unless a schema change waits
   */
  record Pending(long startNanos, @Nullable String ddl) {}

  private volatile @Nullable Pending pending;
  private volatile @Nullable String waitReason = "connecting to MySQL";
  private volatile long resyncIndex = -1;

  @Nullable Pending getPending() {
    return pending;
  }

  void setPending(@Nullable Pending newPending) {
    pending = newPending;
  }

  /** Returns why the tailer has no connection to a primary, or null if it has one. */
  @Nullable String getWaitReason() {
    return waitReason;
  }

  void setWaitReason(@Nullable String reason) {
    waitReason = reason;
  }

  /** Returns the {@link AppliedSource#attachedIndex} that is to be superseded, or -1. */
  long getResyncIndex() {
    return resyncIndex;
  }

  void setResyncIndex(long attachedIndex) {
    resyncIndex = attachedIndex;
  }
}
