package io.schemalog.replication.raft;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;

import io.schemalog.replication.ReplicationSettings;

/** The state that all roles of one {@link RaftNode} share. */
final class RaftContext {
  final int self;
  final int[] peers;
  final long incarnation;
  final ReplicationSettings settings;
  final RaftLog log;
  final RaftHost host;

  /** The incarnation in each peer's most recently received message. */
  final long[] peerIncarnations = new long[MEMBER_COUNT];

  long term;
  long commitIndex;

  /** The highest index that a leader is known to have applied, which every later read reflects. */
  long leaderAppliedIndex;

  /** Whether the log may lack entries that an earlier incarnation acknowledged. */
  boolean recovering = true;

  RaftContext(
      int self, long incarnation, ReplicationSettings settings, RaftLog log, RaftHost host) {
    this.self = self;
    this.peers = new int[] {(self + 1) % MEMBER_COUNT, (self + 2) % MEMBER_COUNT};
    this.incarnation = incarnation;
    this.settings = settings;
    this.log = log;
    this.host = host;
  }

  long nowMillis() {
    return host.monotonicMillis();
  }
}
