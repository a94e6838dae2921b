package io.schemalog.replication.raft;

import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.message.PeerMessage;
import io.schemalog.replication.message.PeerMessage.VoteRequest;

/** What a {@link RaftNode} needs from its surroundings, besides the log. */
public interface RaftHost {
  /** Returns the time for timeouts. Only liveness depends on it. */
  long monotonicMillis();

  /** Returns the time for entry timestamps. */
  long wallClockMillis();

  void send(int member, PeerMessage message);

  /** Returns once {@code term} is durable. */
  void saveTerm(long term);

  /** Returns whether the creation flag permits this member to help start an empty log. */
  boolean mayCreateLog();

  /** Returns false if {@code candidate} would bring back entries that a restore has discarded. */
  boolean admitCandidate(int candidate, long incarnation, VoteRequest request);

  /**
   * Returns whether {@code term} is the unused one that a restore gave this member, and {@code
   * peerTerm} is from after that restore. Routers would take a second jump for another restore.
   */
  boolean mayDiscardTerm(long term, long peerTerm);

  /** Returns a restore's term after {@code term} if all three disks are copies, and otherwise 0. */
  long computeTermAfterCopy(long term);

  /** Precedes each vote of this member, which may let the log grow past a restored position. */
  void prepareVote();

  /** Returns whether a durable checkpoint covers {@code index}, and begins to obtain one if not. */
  boolean requireCheckpoint(long index);

  ReplicatedLog.Rebuild getRebuild();
}
