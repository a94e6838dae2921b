package io.schemalog.replication;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One member's interface to its shard's log. Owned by the event loop; only {@link #reader} may be
 * used from other threads. Callbacks run on the event loop, never inside the call that registers
 * them.
 */
public interface ReplicatedLog {
  /** A member whose syncs take longer leaves the leader's role to a faster one. */
  long SLOW_SYNC_MILLIS = 100;

  int MEMBER_COUNT = 3;
  int NO_MEMBER = -1;
  long NO_TERM = -1;

  Role role();

  long term();

  /** Returns the member index of the current term's leader, or {@link #NO_MEMBER}. */
  int leader();

  long lastIndex();

  long commitIndex();

  long appliedIndex();

  /**
   * Returns whether this member is the leader, is sure of the time and is not transferring
   * leadership.
   */
  boolean canPropose();

  /** Returns whether so many bytes are uncommitted that new writes should be refused. */
  boolean isOverloaded();

  /**
   * Appends an entry in the current term. Proposals of one event loop iteration share one write,
   * one sync and one message per follower.
   *
   * @param payload 1 to {@link LogEntry#MAX_PAYLOAD_BYTES} bytes, not modified afterwards
   * @return the entry's index
   * @throws IllegalStateException unless {@link #canPropose}
   */
  long propose(byte[] payload);

  /**
   * Sends all entries and the commit index to both followers now, instead of within some tens of
   * milliseconds. Has no effect on a follower.
   */
  void announceCommit();

  /**
   * Read index barrier. Succeeds once a majority has confirmed this leader after the call, and
   * everything committed before the call is applied. Fails if this member is not, or stops being,
   * the leader. Concurrent calls share one round trip and complete in order.
   */
  void confirmLeadership(Completion completion);

  /**
   * Returns the term that this member attests, or {@link #NO_TERM} while it recovers. A read from
   * the leader of term T is linearizable if <em>another</em> member returns T after the read was
   * issued.
   */
  long witnessTerm();

  /**
   * Returns this member's input to a quorum read, the same instance while it is unchanged. Returns
   * null while the member recovers, or if the tail is long.
   */
  @Nullable LogTail findTail();

  /**
   * Returns an age such that this member has every older entry that can still commit, or {@link
   * Long#MAX_VALUE} if its lease for quorum reads is revoked.
   */
  long getLeaseAgeMillis();

  /**
   * Makes this leader revoke its followers' leases, and grant none for {@code duration}. Returns
   * whether one has acknowledged that, so that no pair of members with leases can lack an entry
   * that is proposed now.
   */
  boolean suspendQuorumReads(Duration duration);

  /**
   * Reports that a client is waiting for the leader. For half an election timeout, a follower then
   * replaces a silent leader several times sooner. A leader that answers is not disturbed.
   */
  void checkLeader();

  /** If this member leads, makes its followers allow its next silence the election timeout. */
  void announcePause();

  /**
   * Sets what tells whether the state machine is rebuilding, so that it would decline some entries.
   */
  void setRebuild(Rebuild rebuild);

  /** Asks rebuilding followers to stop pacing, and returns whether one has recently reported. */
  boolean expediteFollowerRebuilds();

  /** Offers the entry that {@link StateMachine#apply} declined again. */
  void resumeApply();

  /** Makes a replica apply each entry no earlier than {@code delay} after its timestamp. */
  void setApplyDelay(Duration delay);

  /**
   * Returns how stale the applied state may be: the age of the oldest committed entry that is not
   * applied, or the time without confirmed contact with a majority if that is longer. 0 when
   * current.
   *
   * <p>A leader may also have been deposed for up to {@link #getLeaseAgeMillis}.
   */
  long lagMillis();

  /** Returns the time of the clock by which this member stamps entries. */
  default long readClockMillis() {
    return System.currentTimeMillis();
  }

  /** Returns for how long written entries have waited without any sync ending. */
  long getSyncStallMillis();

  /** Returns a moving average of how long entries have waited for a sync. */
  long getMeanSyncMillis();

  /** Returns the mean, or more while a sync hangs. One sync may take five times the mean. */
  default long estimateSyncMillis() {
    return Math.max(getMeanSyncMillis(), getSyncStallMillis() / 5);
  }

  /** Returns for how long this leader's entries have waited without any being committed. */
  long getCommitStallMillis();

  /**
   * Permits deleting the entries up to and including {@code index}, which must be applied or being
   * applied. Call it when a prune floor is applied or restored. Whole segments are deleted, once a
   * durable checkpoint covers them, so the state machine enforces the exact floor.
   */
  void pruneThrough(long index);

  /**
   * Stops accepting proposals, commits those accepted, and hands leadership to {@code target}, or
   * to the most current follower if that is {@link #NO_MEMBER}. Succeeds once another member leads;
   * fails, and accepts proposals again, after an election timeout.
   */
  void transferLeadership(int target, Completion completion);

  LogReader reader();

  /** The state machine's paced work, until whose end it declines some entries. */
  record Rebuild(BooleanSupplier runningCheck, Runnable expediter) {
    public boolean isRunning() {
      return runningCheck.getAsBoolean();
    }

    public void expedite() {
      expediter.run();
    }
  }

  /** Receives the outcome of an asynchronous operation. */
  interface Completion {
    void complete(boolean succeeded);
  }
}
