package io.schemalog.replication.raft;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;

import io.schemalog.replication.message.PeerMessage.Probe;
import java.util.Arrays;

/** Asks both peers for their terms after a start. */
final class TermProbe {
  private static final long UNANSWERED = -1;

  private final RaftContext context;
  private final long[] peerTerms = new long[MEMBER_COUNT];
  private long deadlineMillis;

  TermProbe(RaftContext context) {
    this.context = context;
    Arrays.fill(peerTerms, UNANSWERED);
    deadlineMillis = context.nowMillis();
  }

  long getDeadlineMillis() {
    return deadlineMillis;
  }

  void retryNow() {
    deadlineMillis = context.nowMillis();
  }

  void sendIfDue() {
    if (context.nowMillis() >= deadlineMillis) {
      deadlineMillis = context.nowMillis() + context.settings.heartbeatMillis();
      for (int peer : context.peers) {
        if (peerTerms[peer] == UNANSWERED) {
          context.host.send(peer, new Probe());
        }
      }
    }
  }

  void discardReply(int peer) {
    peerTerms[peer] = UNANSWERED;
  }

  /** Returns whether both peers have now replied. */
  boolean recordReply(int peer, long term) {
    peerTerms[peer] = Math.max(peerTerms[peer], term);
    return getLowerTerm() != UNANSWERED;
  }

  long getLowerTerm() {
    return Math.min(peerTerms[context.peers[0]], peerTerms[context.peers[1]]);
  }

  long getHigherTerm() {
    return Math.max(peerTerms[context.peers[0]], peerTerms[context.peers[1]]);
  }
}
