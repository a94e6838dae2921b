package io.schemalog.replication.raft;

import static io.schemalog.replication.message.PeerMessage.NO_TOKEN;

import io.schemalog.replication.message.PeerMessage.StopReply;
import io.schemalog.replication.message.PeerMessage.StopRequest;
import java.util.BitSet;
import java.util.function.LongConsumer;

/**
 * Asks both peers for a token, and keeps only the first: a start consumes it at one peer, so the
 * other's would stay valid for an old copy of the disk.
 */
final class CleanStop {
  private static final long MAX_WAIT_MILLIS = 1000;

  private final RaftContext context;
  private final LongConsumer tokenListener;
  private final BitSet unavailablePeers = new BitSet();
  private long deadlineMillis;

  CleanStop(RaftContext context, LongConsumer tokenListener) {
    this.context = context;
    this.tokenListener = tokenListener;
    deadlineMillis =
        context.nowMillis() + Math.min(MAX_WAIT_MILLIS, context.settings.electionTimeoutMillis());
  }

  void start() {
    if (context.recovering) {
      finish(NO_TOKEN);
      return;
    }
    for (int peer : context.peers) {
      context.host.send(peer, new StopRequest());
    }
  }

  long getDeadlineMillis() {
    return deadlineMillis;
  }

  void advance() {
    if (context.nowMillis() >= deadlineMillis) {
      finish(NO_TOKEN);
    }
  }

  void onReply(int peer, StopReply reply) {
    if (reply.recipientIncarnation() != context.incarnation) {
      return;
    }
    if (reply.stopToken() == NO_TOKEN) {
      onPeerUnavailable(peer);
    } else {
      finish(reply.stopToken());
    }
  }

  void onPeerUnavailable(int peer) {
    unavailablePeers.set(peer);
    if (unavailablePeers.cardinality() == context.peers.length) {
      finish(NO_TOKEN);
    }
  }

  private void finish(long token) {
    if (deadlineMillis != Leader.NO_DEADLINE) {
      deadlineMillis = Leader.NO_DEADLINE;
      tokenListener.accept(token);
    }
  }
}
