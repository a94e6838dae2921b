package io.schemalog.binlog.follow;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.protocol.control.ControlRequest;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** What the tailer's thread and the event loop tell each other. Thread-safe. */
final class TailerProgress {
  /**
   * A wait for a majority.
   *
   * @param gtids the transactions that wait
   * @param ddl null unless a schema change waits
   */
  record Pending(GtidSet gtids, long startNanos, @Nullable String ddl) {}

  /** A primary whose history has passed the fork checks. */
  record VerifiedSource(int server, String uuid, long connectionNumber) {}

  private final Map<Integer, Long> markedConnections = new ConcurrentHashMap<>();
  private final Queue<ControlRequest.InvalidateTable> invalidations = new ConcurrentLinkedQueue<>();
  private final PendingAge pendingAge = new PendingAge();
  private volatile @Nullable VerifiedSource verifiedSource;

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
  }

  void setMarkedConnection(int server, long connectionNumber) {
    markedConnections.put(server, connectionNumber);
  }

  /**
   * Returns whether the server's binary log was last marked during that connection of its poller.
   */
  boolean isMarkedConnection(int server, long connectionNumber) {
    return markedConnections.getOrDefault(server, -1L) == connectionNumber;
  }

  boolean isHistoryFull() {
    return isHistoryFull;
  }

  void setHistoryFull(boolean isFull) {
    isHistoryFull = isFull;
  }

  /** Returns the requests that the tailer has yet to take. */
  Queue<ControlRequest.InvalidateTable> getInvalidations() {
    return invalidations;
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
