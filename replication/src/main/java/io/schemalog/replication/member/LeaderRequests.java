package io.schemalog.replication.member;

import static io.schemalog.replication.ReplicatedLog.NO_MEMBER;

import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.raft.Leader;
import io.schemalog.replication.raft.RaftNode;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The pending reads and leadership transfers of a leader. Event loop only. */
final class LeaderRequests {
  private record Read(
      @Nullable Leader leader, long round, long commitIndex, ReplicatedLog.Completion completion) {}

  private record Transfer(
      Leader leader, long deadlineMillis, ReplicatedLog.Completion completion) {}

  private final MemberRuntime runtime;
  private final ArrayDeque<Read> reads = new ArrayDeque<>();
  private final ArrayDeque<Transfer> transfers = new ArrayDeque<>();

  LeaderRequests(MemberRuntime runtime) {
    this.runtime = runtime;
  }

  boolean isTransferring(Leader leader) {
    return !transfers.isEmpty() && transfers.getLast().leader().equals(leader);
  }

  /** Queues a read, which fails in its turn if {@code leader} is null. */
  void addRead(@Nullable Leader leader, long commitIndex, ReplicatedLog.Completion completion) {
    reads.add(
        new Read(leader, leader == null ? 0 : leader.requestReadRound(), commitIndex, completion));
  }

  void addTransfer(
      Leader leader, int target, long timeoutMillis, ReplicatedLog.Completion completion) {
    leader.startTransfer(target);
    transfers.add(new Transfer(leader, runtime.nowMillis() + timeoutMillis, completion));
  }

  /** Completes what is decided, and returns the next timeout. */
  long advance(RaftNode raft, long appliedIndex) {
    Leader leader = raft.asLeader();
    while (!reads.isEmpty()) {
      Read read = reads.getFirst();
      boolean sameTerm = leader != null && leader.equals(read.leader());
      if (leader != null
          && sameTerm
          && (leader.confirmedReadRound() < read.round() || appliedIndex < read.commitIndex())) {
        break;
      }
      reads.removeFirst().completion().complete(sameTerm);
    }
    boolean handedOver = leader == null && raft.leaderMember() != NO_MEMBER;
    while (!transfers.isEmpty()) {
      Transfer transfer = transfers.getFirst();
      if (!handedOver && runtime.nowMillis() < transfer.deadlineMillis()) {
        return transfer.deadlineMillis();
      }
      transfers.removeFirst();
      if (!isTransferring(transfer.leader())) {
        transfer.leader().cancelTransfer();
      }
      transfer.completion().complete(handedOver);
    }
    return MemberRuntime.NO_DEADLINE;
  }
}
