package io.schemalog.replication.raft;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;

import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.ReplicationSettings;

/** The state that all roles of one {@link RaftNode} share. */
final class RaftContext {
  private static final int MAX_BACKOFF_EXPONENT = 5;
  private static final long MAX_SINGLE_SAVE_TIMEOUTS = 4;

  /** A longer save is taken for a pause of the process, which predicts nothing. */
  private static final long MAX_TERM_SAVE_MILLIS = 10_000;

  final int self;
  final int[] peers;
  final long incarnation;
  final ReplicationSettings settings;
  final RaftLog log;
  final RaftHost host;
  final ApplyLag applyLag;

  /** The incarnation in each peer's most recently received message. */
  final long[] peerIncarnations = new long[MEMBER_COUNT];

  long term;
  long commitIndex;
  long appliedIndex;

  /** The consecutive terms that have ended before this member saw a commit in them. */
  private int failedTermCount;

  /** How long the last {@link RaftHost#saveTerm} took. */
  long termSaveMillis;

  private long previousTermSaveMillis;

  /** The highest index that a leader is known to have applied, which every later read reflects. */
  long leaderAppliedIndex;

  /** Whether the log may lack entries that an earlier incarnation acknowledged. */
  boolean recovering = true;

  /** Whether the log has yet to reach a leader's. With a stop token, this outlasts recovery. */
  boolean catchingUp = true;

  RaftContext(
      int self, long incarnation, ReplicationSettings settings, RaftLog log, RaftHost host) {
    this.self = self;
    this.peers = new int[] {(self + 1) % MEMBER_COUNT, (self + 2) % MEMBER_COUNT};
    this.incarnation = incarnation;
    this.settings = settings;
    this.log = log;
    this.host = host;
    applyLag = new ApplyLag(settings.electionTimeoutMillis());
  }

  /**
   * Returns whether this member must neither vote nor answer a probe. A peer with an old disk could
   * otherwise recover without the entries that only the replaced member has.
   */
  boolean mustAbstain() {
    return recovering && host.isNonVoter();
  }

  /** Returns whether syncs of {@code syncMillis} make a worse leader than {@code otherMillis}. */
  static boolean isMuchSlower(long syncMillis, long otherMillis) {
    return syncMillis > Math.max(ReplicatedLog.SLOW_SYNC_MILLIS, 2 * otherMillis);
  }

  boolean hasCommittedInTerm() {
    return log.getTerm(commitIndex) == term;
  }

  /** Returns how often the election timeout is doubled, after terms that have failed. */
  int getBackoffExponent() {
    return Math.clamp(failedTermCount - 1, 0, MAX_BACKOFF_EXPONENT);
  }

  /**
   * Returns how long a peer may be silent between a vote and the term's first commit. It saves the
   * term and starts a segment meanwhile, and answers nothing during those syncs.
   */
  long getTermStartTimeoutMillis() {
    return ((long) settings.electionTimeoutMillis() << getBackoffExponent()) + 3 * termSaveMillis;
  }

  /**
   * Like {@link #getTermStartTimeoutMillis}, for a voter, which must notice a failed candidate. One
   * slow save predicts little, so it counts fully only after failed terms or another slow save.
   */
  long getVoterTimeoutMillis() {
    long limitMillis =
        Math.max(
            previousTermSaveMillis,
            (MAX_SINGLE_SAVE_TIMEOUTS * settings.electionTimeoutMillis()) << getBackoffExponent());
    return getTermStartTimeoutMillis() - 3 * Math.max(0, termSaveMillis - limitMillis);
  }

  /** Makes {@code newTerm} the current term, and runs {@code continuation} once that is durable. */
  void enterTerm(long newTerm, Runnable continuation) {
    failedTermCount = hasCommittedInTerm() ? 0 : failedTermCount + 1;
    long startMillis = nowMillis();
    term = newTerm;
    host.saveTerm(
        newTerm,
        () -> {
          previousTermSaveMillis = termSaveMillis;
          termSaveMillis = Math.min(nowMillis() - startMillis, MAX_TERM_SAVE_MILLIS);
          continuation.run();
        });
  }

  long nowMillis() {
    return host.monotonicMillis();
  }
}
