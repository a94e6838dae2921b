package io.schemalog.replication.member;

import io.schemalog.replication.message.PeerMessage;

/** Sends messages to the other two members. */
interface Peers {
  void send(int member, PeerMessage message);

  /** Returns the peer after {@code member}, in a cycle of the two. */
  int getNextPeer(int member);
}
