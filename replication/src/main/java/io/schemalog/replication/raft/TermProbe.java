package io.schemalog.replication.raft;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;

import io.schemalog.replication.message.PeerMessage.Probe;

/** Asks both peers for their terms after a start. */
final class TermProbe {
  private final RaftContext context;
  private final boolean[] hasReplied = new boolean[MEMBER_COUNT];
  private final long stopToken;
  private long deadlineMillis;

  TermProbe(RaftContext context, long stopToken) {
    this.stopToken = stopToken;
    this.context = context;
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
        if (!hasReplied[peer]) {
          context.host.send(peer, new Probe(stopToken));
        }
      }
    }
  }

  void discardReply(int peer) {
    hasReplied[peer] = false;
  }

  /** Returns whether both peers have now replied. */
  boolean recordReply(int peer) {
    hasReplied[peer] = true;
    return hasReplied[context.peers[0]] && hasReplied[context.peers[1]];
  }
}
