package io.schemalog.replication.raft;

import io.schemalog.replication.LogEntry;
import io.schemalog.replication.message.PeerMessage.AppendAccepted;
import java.util.ArrayDeque;
import java.util.List;

/** What a leader knows about, and has sent to, one incarnation of a follower. */
final class FollowerProgress {
  private record Batch(long lastIndex, long byteCount) {}

  private final ArrayDeque<Batch> inFlightBatches = new ArrayDeque<>();
  private long inFlightBytes;

  long nextIndex;

  /** False while the leader searches, with empty appends, for the end of the common prefix. */
  boolean pipelining;

  /** The highest index that the follower has reported as matching, synced or not. */
  long matchIndex;

  /** The highest index that counts toward a majority: synced, and reported after recovery. */
  long acknowledgedIndex;

  /** The highest read round that the follower has confirmed after its recovery. */
  long acknowledgedRound;

  /** When the deferred entries and commit index must be sent. */
  long flushDeadlineMillis = Leader.NO_DEADLINE;

  /** Whether entries were left unsent last time, and so are not deferred. True for a new term. */
  boolean backlogged = true;

  long sentCommitIndex;
  long sentReadRound;
  int silentHeartbeatCount;
  long syncMillis;

  /** Until when the follower's last report of a backlog of unapplied entries holds. */
  long applyLagEndMillis = Long.MIN_VALUE;

  FollowerProgress(long nextIndex, boolean pipelining) {
    this.nextIndex = nextIndex;
    this.pipelining = pipelining;
  }

  long inFlightBytes() {
    return inFlightBytes;
  }

  void recordSent(List<LogEntry> entries) {
    long byteCount = 0;
    for (LogEntry entry : entries) {
      byteCount += entry.footprintBytes();
    }
    nextIndex += entries.size();
    inFlightBatches.add(new Batch(nextIndex - 1, byteCount));
    inFlightBytes += byteCount;
  }

  void recordAccepted(AppendAccepted reply) {
    syncMillis = reply.syncMillis();
    matchIndex = Math.max(matchIndex, reply.matchIndex());
    if (!reply.recovering()) {
      acknowledgedIndex = Math.max(acknowledgedIndex, reply.durableIndex());
      acknowledgedRound = Math.max(acknowledgedRound, reply.readRound());
    }
    nextIndex = pipelining ? Math.max(nextIndex, matchIndex + 1) : matchIndex + 1;
    pipelining = true;
    while (!inFlightBatches.isEmpty()
        && inFlightBatches.getFirst().lastIndex() <= reply.durableIndex()) {
      inFlightBytes -= inFlightBatches.removeFirst().byteCount();
    }
  }

  void restartSearchAfter(long index) {
    nextIndex = index + 1;
    pipelining = false;
    inFlightBatches.clear();
    inFlightBytes = 0;
  }
}
