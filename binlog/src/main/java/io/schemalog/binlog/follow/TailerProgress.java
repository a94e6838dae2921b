package io.schemalog.binlog.follow;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What the tailer's thread and the event loop tell each other. Thread-safe. */
final class TailerProgress {
  /**
   * A wait for a majority.
   *
   * @param ddl null unless a schema change waits
   */
  record Pending(long startNanos, @Nullable String ddl) {}

  /** A primary whose history has passed the fork checks, or from which the definitions are read. */
  record VerifiedSource(int server, String uuid, long connectionNumber) {}

  private final Map<Integer, Long> auditedConnections = new ConcurrentHashMap<>();
  private final PendingAge pendingAge = new PendingAge();
  private volatile @Nullable VerifiedSource verifiedSource;
  private volatile @Nullable VerifiedSource formerSource;
  private volatile @Nullable Pending pending;
  private volatile @Nullable String waitReason = "connecting to MySQL";
  private volatile boolean isHistoryFull;
  private volatile long resyncIndex = -1;

  /** Returns null unless the tailer is connected to such a primary. */
  @Nullable VerifiedSource getVerifiedSource() {
    return verifiedSource;
  }

  void setVerifiedSource(@Nullable VerifiedSource source) {
    verifiedSource = source;
    if (source != null) {
      formerSource = source;
    }
  }

  /** Returns this term's last verified primary, or null if the shard has stopped since. */
  @Nullable VerifiedSource getFormerSource() {
    return formerSource;
  }

  void clearFormerSource() {
    formerSource = null;
    auditedConnections.clear();
  }

  void setAuditedConnection(int server, long connectionNumber) {
    auditedConnections.put(server, connectionNumber);
  }

  /** Returns whether that connection began beside a verified primary, with no stop since. */
  boolean isAuditedConnection(int server, long connectionNumber) {
    return auditedConnections.getOrDefault(server, 0L) == connectionNumber;
  }

  boolean isHistoryFull() {
    return isHistoryFull;
  }

  void setHistoryFull(boolean isFull) {
    isHistoryFull = isFull;
  }

  PendingAge getPendingAge() {
    return pendingAge;
  }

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
