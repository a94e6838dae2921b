package io.schemalog.replication.member;

import static io.schemalog.replication.ReplicatedLog.NO_MEMBER;

import io.schemalog.replication.LogEntry;
import io.schemalog.replication.ReplicationSettings;
import io.schemalog.replication.message.PeerMessage.BackfillReply;
import io.schemalog.replication.message.PeerMessage.BackfillRequest;
import io.schemalog.replication.storage.LogPrefixWriter;
import io.schemalog.replication.storage.SegmentLog;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies retained entries that precede this member's log, as after the loss of a segment file, and
 * serves the peers' copies. Owned by the event loop. Equal index and term imply equal earlier
 * entries, so any member can supply them.
 */
final class LogBackfill {
  private static final Logger LOG = LoggerFactory.getLogger(LogBackfill.class);

  /** Two for each peer. */
  private static final int MAX_UNANSWERED_COUNT = 4;

  private final MemberRuntime runtime;
  private final Peers peers;
  private final SegmentLog log;
  private final LogPrefixWriter writer;
  private final ReplicationSettings settings;
  private long pruneIndex;
  private int source;
  private long unansweredCount;
  private long deadlineMillis;

  LogBackfill(MemberRuntime runtime, Peers peers, SegmentLog log, ReplicationSettings settings) {
    this.runtime = runtime;
    this.peers = peers;
    this.log = log;
    this.settings = settings;
    writer = log.createPrefixWriter();
    source = peers.getNextPeer(NO_MEMBER);
    deadlineMillis = runtime.nowMillis();
  }

  void pruneThrough(long index) {
    pruneIndex = Math.max(pruneIndex, index);
  }

  /** Returns whether retained entries are missing that a peer can be expected to supply. */
  boolean isPending() {
    return log.baseIndex() > pruneIndex && unansweredCount <= MAX_UNANSWERED_COUNT;
  }

  /** Sends a request if one is due, and returns when to retry. */
  long advance() {
    if (log.baseIndex() <= pruneIndex) {
      return MemberRuntime.NO_DEADLINE;
    }
    if (runtime.nowMillis() >= deadlineMillis) {
      if (unansweredCount == MAX_UNANSWERED_COUNT) {
        LOG.warn("No peer supplies the retained entries {} to {}", pruneIndex + 1, log.baseIndex());
      }
      if (unansweredCount++ > 0) {
        source = peers.getNextPeer(source);
      }
      deadlineMillis = runtime.nowMillis() + settings.electionTimeoutMillis();
      peers.send(
          source,
          new BackfillRequest(
              writer.getNextIndex(), log.baseIndex(), log.getTerm(log.baseIndex())));
    }
    return deadlineMillis;
  }

  /** The reply may be the message that is still arriving from {@code peer}, or wait behind it. */
  void postponeRetry(int peer) {
    if (peer == source && unansweredCount > 0) {
      deadlineMillis = runtime.nowMillis() + settings.electionTimeoutMillis();
    }
  }

  /** Sends nothing if this member lacks the entries too. */
  void onRequest(int sender, BackfillRequest request) {
    if (!log.holdsEntry(request.lastIndex(), request.term())) {
      return;
    }
    long previousIndex =
        request.firstIndex() == 0
            ? log.findBaseAfterPruning(request.lastIndex() - 1)
            : request.firstIndex() - 1;
    if (previousIndex >= log.baseIndex() && previousIndex < request.lastIndex()) {
      List<LogEntry> entries = log.readEntries(previousIndex + 1, settings.batchBytes());
      if (!entries.isEmpty()) {
        peers.send(sender, new BackfillReply(log.getTerm(previousIndex), entries));
      }
    }
  }

  void onReply(int sender, BackfillReply reply) {
    if (log.baseIndex() > pruneIndex
        && writer.storeEntries(
            reply.previousTerm(), reply.entries(), () -> logCompletion(sender))) {
      source = sender;
      unansweredCount = 0;
      deadlineMillis = runtime.nowMillis();
    }
  }

  private void logCompletion(int sender) {
    if (log.baseIndex() <= pruneIndex) {
      LOG.info("Copied the missing entries after {} from member {}", pruneIndex, sender);
    }
  }

  void close() {
    writer.close();
  }
}
