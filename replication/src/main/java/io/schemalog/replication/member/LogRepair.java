package io.schemalog.replication.member;

import static io.schemalog.replication.ReplicatedLog.NO_MEMBER;

import io.schemalog.replication.LogEntry;
import io.schemalog.replication.ReplicationSettings;
import io.schemalog.replication.message.PeerMessage.RepairReply;
import io.schemalog.replication.message.PeerMessage.RepairRequest;
import io.schemalog.replication.storage.SegmentLog;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Overwrites a damaged entry with a peer's copy, and serves the peers' repairs. Owned by the event
 * loop. Equal index and term imply equal content, so any member can supply the copy.
 */
final class LogRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);

  private final MemberRuntime runtime;
  private final Peers peers;
  private final SegmentLog log;
  private final ReplicationSettings settings;
  private final LongConsumer unrepairableListener;
  private @Nullable RepairRequest request;
  private int firstDecliner;
  private long deadlineMillis;

  /**
   * Creates an idle instance.
   *
   * @param unrepairableListener receives the index of a damaged entry that neither peer has
   */
  LogRepair(
      MemberRuntime runtime,
      Peers peers,
      SegmentLog log,
      ReplicationSettings settings,
      LongConsumer unrepairableListener) {
    this.runtime = runtime;
    this.peers = peers;
    this.log = log;
    this.settings = settings;
    this.unrepairableListener = unrepairableListener;
  }

  /** Starts a repair unless one is running. A reader that is still blocked reports again. */
  void onDamageFound(long index) {
    if (request == null && isStored(index)) {
      LOG.warn("Log entry {} is damaged; requesting it from the peers", index);
      request = new RepairRequest(index, log.getTerm(index));
      firstDecliner = NO_MEMBER;
      deadlineMillis = runtime.nowMillis();
      runtime.requestStep();
    }
  }

  /** Sends the request if it is due, and returns when to retry. */
  long advance() {
    if (request == null || !log.holdsEntry(request.index(), request.term())) {
      request = null;
      return MemberRuntime.NO_DEADLINE;
    }
    if (runtime.nowMillis() >= deadlineMillis) {
      deadlineMillis = runtime.nowMillis() + settings.heartbeatMillis();
      int peer = peers.getNextPeer(NO_MEMBER);
      peers.send(peer, request);
      peers.send(peers.getNextPeer(peer), request);
    }
    return deadlineMillis;
  }

  /** The reply may be the message that is still arriving, or wait behind it. */
  void postponeRetry() {
    if (deadlineMillis > runtime.nowMillis()) {
      deadlineMillis = runtime.nowMillis() + settings.heartbeatMillis();
    }
  }

  void onRequest(int sender, RepairRequest peerRequest) {
    long index = peerRequest.index();
    boolean held = log.holdsEntry(index, peerRequest.term());
    List<LogEntry> entries = held ? log.readEntries(index, settings.batchBytes()) : List.of();
    // If this copy is unreadable too, an empty reply could make the sender discard its suffix.
    if (!held || !entries.isEmpty()) {
      peers.send(sender, new RepairReply(index, peerRequest.term(), entries));
    }
  }

  void onReply(int sender, RepairReply reply) {
    if (!new RepairRequest(reply.index(), reply.term()).equals(request)
        || !log.holdsEntry(reply.index(), reply.term())) {
      return;
    }
    if (!reply.entries().isEmpty()) {
      request = null;
      log.repair(reply.entries());
      LOG.info("Repaired log entry {} from member {}", reply.index(), sender);
    } else if (firstDecliner == NO_MEMBER || firstDecliner == sender) {
      firstDecliner = sender;
    } else {
      request = null;
      // The damage report may be older than a repair, and this copy the last one.
      if (log.isDamaged(reply.index())) {
        LOG.warn("No peer has damaged entry {}; discarding the log from it onward", reply.index());
        unrepairableListener.accept(reply.index());
      }
    }
  }

  private boolean isStored(long index) {
    return index > log.baseIndex() && index <= log.lastIndex();
  }
}
