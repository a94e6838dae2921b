package io.schemalog.replication.simulation;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;

import io.schemalog.replication.message.PeerMessage;
import io.schemalog.replication.message.PeerMessage.AppendAccepted;

/** Across restarts and lost disks, a member never again follows a leader that it has left. */
final class NoAcknowledgementInEarlierTerm implements Invariant {
  private final long[] highestTerms = new long[MEMBER_COUNT];

  @Override
  public void onSent(SimulatedProcess process, PeerMessage message) {
    if (message instanceof AppendAccepted reply && !process.isReplaced()) {
      int member = process.memberIndex();
      if (reply.term() < highestTerms[member]) {
        throw new AssertionError(
            "member "
                + member
                + " acknowledges in term "
                + reply.term()
                + " after term "
                + highestTerms[member]);
      }
      highestTerms[member] = reply.term();
    }
  }
}
