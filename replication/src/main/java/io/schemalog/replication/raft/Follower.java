package io.schemalog.replication.raft;

import io.schemalog.replication.LogEntry;
import io.schemalog.replication.message.PeerMessage.Append;
import io.schemalog.replication.message.PeerMessage.AppendAccepted;
import io.schemalog.replication.message.PeerMessage.AppendRejected;
import io.schemalog.replication.message.PeerMessage.ApplyLagNotice;
import io.schemalog.replication.message.PeerMessage.RebuildNotice;

/**
 * Copies the log of one term's leader.
 *
 * <p>A recovering follower has recovered once it durably holds the leader's last index as of a
 * message addressed to this incarnation. The commit index would not do: an acknowledgement from an
 * earlier incarnation may still be in flight and commit more.
 */
final class Follower {
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final RaftContext context;
  private final RaftLog log;
  private final int leaderMember;
  private long matchIndex;
  private long reportedDurableIndex;
  private long readRound;
  private long leaderCommitIndex;
  private long recoveryIndex = UNKNOWN;
  private boolean replyDue;
  private long nextLagNoticeMillis = Long.MIN_VALUE;
  private long nextRebuildNoticeMillis = Long.MIN_VALUE;

  Follower(RaftContext context, int leaderMember) {
    this.context = context;
    this.log = context.log;
    this.leaderMember = leaderMember;
  }

  int leaderMember() {
    return leaderMember;
  }

  long leaderCommitIndex() {
    return leaderCommitIndex;
  }

  void onAppend(Append append) {
    requireSameHistory(append.previousIndex(), append.previousTerm());
    leaderCommitIndex = Math.max(leaderCommitIndex, append.commitIndex());
    context.leaderAppliedIndex = Math.max(context.leaderAppliedIndex, append.appliedIndex());
    if (recoveryIndex == UNKNOWN && append.recipientIncarnation() == context.incarnation) {
      recoveryIndex = append.leaderLastIndex();
    }
    if (!holdsPreviousEntry(append) && !resetToLeaderBase(append)) {
      long hintIndex = log.findLastIndexWithin(append.previousIndex(), append.previousTerm());
      context.host.send(
          leaderMember,
          new AppendRejected(
              context.term, append.previousIndex(), hintIndex, log.getTerm(hintIndex)));
      return;
    }
    long previousLastIndex = log.lastIndex();
    matchIndex = Math.max(matchIndex, Math.max(append.previousIndex(), log.baseIndex()));
    for (LogEntry entry : append.entries()) {
      if (!storeEntry(entry)) {
        break;
      }
      matchIndex = Math.max(matchIndex, entry.index());
    }
    context.commitIndex = Math.max(context.commitIndex, Math.min(leaderCommitIndex, matchIndex));
    // New entries are answered once, after their sync. Heartbeats and reads do not wait for it.
    replyDue |= log.lastIndex() == previousLastIndex || append.readRound() > readRound;
    readRound = Math.max(readRound, append.readRound());
  }

  /** Makes the next {@link #advance} reply, once the log is known to match the leader's. */
  void repeatReply() {
    replyDue |= matchIndex > 0;
  }

  /** Sends one reply for all appends and syncs since the last call. */
  void advance() {
    if (context.applyLag.isLagging() && context.nowMillis() >= nextLagNoticeMillis) {
      nextLagNoticeMillis = context.nowMillis() + context.settings.heartbeatMillis();
      context.host.send(leaderMember, new ApplyLagNotice());
    }
    if (context.host.getRebuild().isRunning() && context.nowMillis() >= nextRebuildNoticeMillis) {
      nextRebuildNoticeMillis = context.nowMillis() + context.settings.heartbeatMillis();
      context.host.send(leaderMember, new RebuildNotice());
    }
    long durableIndex = Math.min(matchIndex, log.durableIndex());
    if (context.catchingUp
        && durableIndex >= recoveryIndex
        && context.host.requireCheckpoint(log.baseIndex())) {
      context.recovering = false;
      context.catchingUp = false;
      replyDue = true;
    }
    if (replyDue || durableIndex > reportedDurableIndex) {
      replyDue = false;
      reportedDurableIndex = durableIndex;
      context.host.send(
          leaderMember,
          new AppendAccepted(
              context.term,
              matchIndex,
              durableIndex,
              readRound,
              context.recovering,
              context.host.estimateSyncMillis()));
    }
  }

  private boolean holdsPreviousEntry(Append append) {
    long index = append.previousIndex();
    return index < log.baseIndex()
        || (index <= log.lastIndex() && log.getTerm(index) == append.previousTerm());
  }

  /**
   * Continues at the start of the leader's log, once a checkpoint replaces what precedes it. The
   * retained entries then arrive as ordinary appends, so a rebuilt member has all of them.
   */
  private boolean resetToLeaderBase(Append append) {
    if (append.baseTimestampMillis() == Append.NOT_BASE
        || !context.host.requireCheckpoint(append.previousIndex())) {
      return false;
    }
    requireUncommitted(append.previousIndex());
    log.reset(append.previousIndex(), append.previousTerm(), append.baseTimestampMillis());
    context.commitIndex = append.previousIndex();
    return true;
  }

  private boolean storeEntry(LogEntry entry) {
    requireSameHistory(entry.index(), entry.term());
    if (entry.index() <= log.lastIndex()) {
      if (entry.index() <= log.baseIndex() || log.getTerm(entry.index()) == entry.term()) {
        return true;
      }
      requireUncommitted(entry.index());
      if (!log.truncateAfter(entry.index() - 1)) {
        return false;
      }
    }
    log.append(entry);
    return true;
  }

  /**
   * Pruned entries cannot be compared, but terms never decrease along a log. This disk may have
   * entries that a rollback of all disks has discarded.
   */
  private void requireSameHistory(long index, long term) {
    long baseIndex = log.baseIndex();
    if ((index < baseIndex && term > log.getTerm(baseIndex))
        || (index == baseIndex && term != log.getTerm(baseIndex))) {
      requireUncommitted(index);
    }
  }

  private void requireUncommitted(long index) {
    if (index <= context.commitIndex) {
      throw new IllegalStateException(
          "the leader of term "
              + context.term
              + " contradicts committed entry "
              + index
              + "; if this data directory is from before a rollback of all disks, move it aside");
    }
  }
}
