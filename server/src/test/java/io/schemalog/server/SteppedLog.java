package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.codec.ByteReader;
import io.schemalog.replication.LogCursor;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.LogReader;
import io.schemalog.replication.LogTail;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import io.schemalog.replication.StateMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A log in memory whose commits, confirmations and role changes a test decides. */
final class SteppedLog implements ReplicatedLog, LogReader {
  final List<LogEntry> entries = new ArrayList<>();
  boolean overloaded;
  boolean transferring;
  long prunedThroughIndex;
  long millisWithoutLeader;
  long leaseAgeMillis;
  long meanSyncMillis;
  long proposalMillis;
  Rebuild rebuild;
  boolean hasRebuildingFollower;
  boolean acknowledgesSuspension = true;
  private final List<Completion> confirmations = new ArrayList<>();
  private Completion transferCompletion;
  private StateMachine machine;
  private BooleanSupplier runIteration;
  private Role role = Role.RECOVERING;
  private long term;
  private int appliedCount;
  private int committedCount;

  /**
   * {@code runIteration} advances the work that an entry waits for, and returns whether there was
   * any.
   */
  void attach(StateMachine stateMachine, BooleanSupplier runIteration) {
    this.runIteration = runIteration;
    machine = stateMachine;
  }

  /** Starts a term as the primary. The entries that are still in the log commit. */
  void becomePrimary() {
    becomeReplica();
    entries.add(new LogEntry(term, lastIndex() + 1, 0, new byte[0]));
    commitAndConfirm();
    role = Role.PRIMARY;
    machine.onRoleChanged(role, term, leader());
  }

  void becomeReplica() {
    role = Role.REPLICA;
    transferring = false;
    term++;
    machine.onRoleChanged(role, term, leader());
    completeConfirmations();
  }

  /** Leaves the log as an apply slice does that ends before the commit index. */
  void commitWithoutApplying() {
    committedCount = entries.size();
  }

  void discardUncommitted() {
    entries.subList(appliedCount, entries.size()).clear();
  }

  /** Does what a round trip to the followers does, and returns whether anything waited for one. */
  boolean commitAndConfirm() {
    boolean hasWork = appliedCount < entries.size() || !confirmations.isEmpty();
    for (int count = entries.size(); appliedCount < count; appliedCount++) {
      while (!machine.apply(entries.get(appliedCount))) {
        assertThat(runIteration.getAsBoolean()).as("work that the entry waits for").isTrue();
      }
    }
    completeConfirmations();
    return hasWork;
  }

  void completeConfirmations() {
    List<Completion> waiting = List.copyOf(confirmations);
    confirmations.clear();
    waiting.forEach(completion -> completion.complete(role == Role.PRIMARY));
  }

  @Override
  public Role role() {
    return role;
  }

  @Override
  public long term() {
    return term;
  }

  @Override
  public int leader() {
    return role == Role.PRIMARY ? 0 : millisWithoutLeader > 0 ? NO_MEMBER : 1;
  }

  @Override
  public long lastIndex() {
    return entries.size();
  }

  @Override
  public long commitIndex() {
    return Math.max(committedCount, appliedCount);
  }

  @Override
  public long appliedIndex() {
    return appliedCount;
  }

  @Override
  public boolean canPropose() {
    return role == Role.PRIMARY && !transferring;
  }

  @Override
  public boolean isOverloaded() {
    return overloaded;
  }

  @Override
  public long propose(byte[] payload) {
    assertThat(canPropose()).isTrue();
    entries.add(new LogEntry(term, lastIndex() + 1, proposalMillis, payload));
    return lastIndex();
  }

  @Override
  public void announceCommit() {}

  @Override
  public void confirmLeadership(Completion completion) {
    confirmations.add(completion);
  }

  @Override
  public long witnessTerm() {
    return role == Role.RECOVERING ? NO_TERM : term;
  }

  @Override
  public LogTail findTail() {
    return new LogTail(term, List.copyOf(entries.subList(appliedCount, entries.size())));
  }

  @Override
  public long getLeaseAgeMillis() {
    return Math.max(leaseAgeMillis, millisWithoutLeader);
  }

  @Override
  public boolean suspendQuorumReads(Duration duration) {
    return acknowledgesSuspension;
  }

  @Override
  public void checkLeader() {}

  @Override
  public void announcePause() {}

  @Override
  public void setRebuild(Rebuild newRebuild) {
    rebuild = newRebuild;
  }

  @Override
  public boolean expediteFollowerRebuilds() {
    return hasRebuildingFollower;
  }

  @Override
  public void resumeApply() {}

  @Override
  public void setApplyDelay(Duration delay) {}

  @Override
  public long getSyncStallMillis() {
    return 0;
  }

  @Override
  public long getMeanSyncMillis() {
    return meanSyncMillis;
  }

  @Override
  public long getCommitStallMillis() {
    return 0;
  }

  @Override
  public long lagMillis() {
    return millisWithoutLeader;
  }

  @Override
  public void pruneThrough(long index) {
    prunedThroughIndex = index;
  }

  @Override
  public void transferLeadership(int target, Completion completion) {
    transferring = true;
    transferCompletion = completion;
  }

  void completeTransfer() {
    becomeReplica();
    transferCompletion.complete(true);
  }

  @Override
  public LogReader reader() {
    return this;
  }

  @Override
  public long baseIndex() {
    return 0;
  }

  @Override
  public long readableIndex() {
    return appliedCount;
  }

  @Override
  public long findTerm(long index) {
    return index == 0 ? 0 : entries.get((int) index - 1).term();
  }

  /** Every entry has timestamp 0, so all are older than any retention. */
  @Override
  public long findLastIndexBefore(long timestampMillis) {
    return appliedCount;
  }

  @Override
  public long findPruneIndexForSize(long maxBytes) {
    return 0;
  }

  @Override
  public long sizeBytes() {
    return 0;
  }

  @Override
  public LogCursor openCursor(long firstIndex) {
    return new LogCursor() {
      private long nextIndex = firstIndex;

      @Override
      public long nextIndex() {
        return nextIndex;
      }

      @Override
      public void scan(long throughIndex, int maxBytes, Visitor visitor) {
        long lastIndex = Math.min(throughIndex, readableIndex());
        for (int byteCount = 0; byteCount < maxBytes && nextIndex <= lastIndex; nextIndex++) {
          LogEntry entry = entries.get((int) nextIndex - 1);
          visitor.visitEntry(
              entry.term(), nextIndex, entry.timestampMillis(), new ByteReader(entry.payload()));
          byteCount += entry.footprintBytes();
        }
      }
    };
  }
}
