package io.schemalog.replication.raft;

import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.message.PeerMessage;

/** What a {@link RaftNode} needs from its surroundings, besides the log. */
public interface RaftHost {
  /** Returns the time for timeouts. Only liveness depends on it. */
  long monotonicMillis();

  /** Returns the time for entry timestamps. */
  long wallClockMillis();

  void send(int member, PeerMessage message);

  /** Runs {@code continuation} once {@code term} is durable. The node gets no input until then. */
  void saveTerm(long term, Runnable continuation);

  /** Returns whether the creation flag permits this member to help start an empty log. */
  boolean mayCreateLog();

  /** Returns whether this member replaces one whose data no operator has given up. */
  boolean isNonVoter();

  /** Returns whether a durable checkpoint covers {@code index}, and begins to obtain one if not. */
  boolean requireCheckpoint(long index);

  /** See {@link ReplicatedLog#estimateSyncMillis}. */
  long estimateSyncMillis();

  ReplicatedLog.Rebuild getRebuild();
}
