package io.schemalog.replication.message;

import io.schemalog.replication.LogEntry;
import java.util.List;

/** A message between two members. Any message may be lost, delayed, duplicated or reordered. */
public sealed interface PeerMessage {
  long NO_TOKEN = 0;

  /** Returns whether the sender expects an answer from a healthy recipient. */
  default boolean isRequest() {
    return this instanceof Append
        || this instanceof VoteRequest
        || this instanceof Probe
        || this instanceof Ping
        || this instanceof CheckpointRequest
        || this instanceof RepairRequest;
  }

  /** Has no effect beyond the fields of its {@link Envelope}. */
  record Hello() implements PeerMessage {}

  /** A message between the members' hosts, which compare their wall clocks. */
  sealed interface ClockMessage extends PeerMessage {}

  /** {@code requestMillis} is a reading of the sender's monotonic clock, which the reply echoes. */
  record ClockRequest(long requestMillis) implements ClockMessage {}

  /** {@code hearsThirdMember} is about the member that is neither the sender nor the recipient. */
  record ClockReply(long requestMillis, long wallClockMillis, boolean hearsThirdMember)
      implements ClockMessage {}

  /** Tells the recipient that its sample of the sender's clock may be outdated. */
  record ClockStepNotice() implements ClockMessage {}

  /** A message of the consensus protocol. */
  sealed interface RaftMessage extends PeerMessage {}

  /**
   * Asks for the recipient's term, after a start, and consumes the token that it holds for the
   * sender.
   *
   * @param stopToken from the {@link StopReply} that the sender's disk has, or {@link #NO_TOKEN}
   */
  record Probe(long stopToken) implements RaftMessage {}

  record ProbeReply(long recipientIncarnation, long term, boolean acceptsToken)
      implements RaftMessage {}

  /** Asks for a token. The sender has recovered, and will neither vote nor acknowledge again. */
  record StopRequest() implements RaftMessage {}

  /** Has {@link #NO_TOKEN} if the sender is stopping too, or would not answer a probe. */
  record StopReply(long recipientIncarnation, long stopToken) implements RaftMessage {}

  /** Asks a silent leader for a heartbeat. */
  record Ping() implements RaftMessage {}

  /** Precedes a leader's pause, or an {@link Append} whose transfer may look like silence. */
  record DelayNotice() implements RaftMessage {}

  /** Tells the leader, once per heartbeat interval, that the sender has a backlog to apply. */
  record ApplyLagNotice() implements RaftMessage {}

  /**
   * Tells the leader, once per heartbeat interval, that the sender is rebuilding its state. A
   * leader that waits for that returns it.
   */
  record RebuildNotice() implements RaftMessage {}

  /**
   * Asks for a {@link ContactReply}, whose age the sender can then bound by its own clock.
   *
   * @param revokesLease whether the recipient must give up its lease for quorum reads
   */
  record ContactProbe(long sentMillis, boolean revokesLease) implements RaftMessage {}

  /**
   * Answers {@code probe}.
   *
   * @param term the term that the sender leads or witnesses, or 0
   * @param lastIndex the sender's last index if it leads, and otherwise 0
   */
  record ContactReply(
      long recipientIncarnation, ContactProbe probe, long term, long lastIndex, boolean grantsLease)
      implements RaftMessage {}

  /**
   * Asks for a vote in {@code term}. A pre-vote changes no member's term.
   *
   * @param syncMillis how long the sender's syncs take; 0 while it needs every vote
   */
  record VoteRequest(long term, boolean preVote, long lastIndex, long lastTerm, long syncMillis)
      implements RaftMessage {}

  record VoteReply(
      long recipientIncarnation,
      long term,
      long requestedTerm,
      boolean preVote,
      boolean granted,
      boolean recovering)
      implements RaftMessage {}

  /**
   * Replicates entries, or is a heartbeat if it has none.
   *
   * @param baseTimestampMillis {@link #NOT_BASE} unless the leader has deleted the entries through
   *     {@code previousIndex}; then an upper bound of their timestamps
   * @param appliedIndex an index that this leader or an earlier one has applied
   * @param readRound the leader's latest read index round, which replies echo
   */
  record Append(
      long recipientIncarnation,
      long term,
      long previousIndex,
      long previousTerm,
      long baseTimestampMillis,
      long leaderLastIndex,
      long commitIndex,
      long appliedIndex,
      long readRound,
      List<LogEntry> entries)
      implements RaftMessage {
    public static final long NOT_BASE = -1;
  }

  /**
   * Reports a follower's progress.
   *
   * @param matchIndex the follower's log equals the leader's through this index
   * @param durableIndex the part of that prefix that is synced
   * @param syncMillis how long the follower's syncs take
   */
  record AppendAccepted(
      long term,
      long matchIndex,
      long durableIndex,
      long readRound,
      boolean recovering,
      long syncMillis)
      implements RaftMessage {}

  /** Reports a mismatch at {@code previousIndex}, and the last entry that could match. */
  record AppendRejected(long term, long previousIndex, long hintIndex, long hintTerm)
      implements RaftMessage {}

  /**
   * Tells the target of a leadership transfer to start an election without a pre-vote.
   *
   * @param keepsRole false if the target has a backlog and was not requested by name, so that it
   *     passes the role on if the other follower catches up first
   */
  record TimeoutNow(long term, boolean keepsRole) implements RaftMessage {}

  /**
   * Asks for a chunk of a checkpoint whose index is at least {@code minimumIndex}. The reply starts
   * at {@code offset} if the recipient still has {@code checkpointIndex}, and otherwise at 0.
   */
  record CheckpointRequest(long minimumIndex, long checkpointIndex, long offset, int maxBytes)
      implements PeerMessage {}

  record CheckpointChunk(long checkpointIndex, long fileSize, long offset, byte[] bytes)
      implements PeerMessage {}

  /** Asks for a copy of a damaged entry and the ones after it. */
  record RepairRequest(long index, long term) implements PeerMessage {}

  /** Answers a {@link RepairRequest}; {@code entries} is empty if the sender lacks that entry. */
  record RepairReply(long index, long term, List<LogEntry> entries) implements PeerMessage {}

  /**
   * Asks for the entries from {@code firstIndex} through {@code lastIndex}, which are of {@code
   * term}.
   *
   * @param firstIndex 0 for the start of the recipient's segment that holds {@code lastIndex}
   */
  record BackfillRequest(long firstIndex, long lastIndex, long term) implements PeerMessage {}

  /**
   * Has one or more of the first entries of a {@link BackfillRequest}, and the term before them.
   */
  record BackfillReply(long previousTerm, List<LogEntry> entries) implements PeerMessage {}
}
