package io.schemalog.replication.member;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;
import static io.schemalog.replication.ReplicatedLog.NO_MEMBER;

import io.schemalog.replication.ReplicationSettings;
import io.schemalog.replication.message.PeerMessage.CheckpointChunk;
import io.schemalog.replication.message.PeerMessage.CheckpointRequest;
import io.schemalog.replication.storage.CheckpointStore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads a checkpoint from either peer, and serves their downloads. Owned by the event loop. The
 * receiver pulls one chunk at a time, so the sender keeps no state and neither side queues.
 */
final class CheckpointTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointTransfer.class);

  /** Unanswered requests after which the download starts over with the other peer. */
  private static final int MAX_ATTEMPT_COUNT = 6;

  private final MemberRuntime runtime;
  private final Peers peers;
  private final Checkpointer checkpointer;
  private final ReplicationSettings settings;
  private final boolean[] serving = new boolean[MEMBER_COUNT];
  private int source = NO_MEMBER;
  private int leader = NO_MEMBER;
  private int formerLeader = NO_MEMBER;
  private long checkpointIndex;
  private long offset;
  private int attemptCount;
  private long deadlineMillis;
  private boolean storing;

  CheckpointTransfer(
      MemberRuntime runtime, Peers peers, Checkpointer checkpointer, ReplicationSettings settings) {
    this.runtime = runtime;
    this.peers = peers;
    this.checkpointer = checkpointer;
    this.settings = settings;
  }

  /** Requests the next chunk if a checkpoint is missing, and returns when to retry. */
  long advance(int leaderMember) {
    if (leaderMember != NO_MEMBER && leaderMember != leader) {
      formerLeader = leader;
      leader = leaderMember;
    }
    long missingIndex = checkpointer.getMissingIndex();
    if (missingIndex == 0) {
      source = NO_MEMBER;
    }
    if (missingIndex == 0 || storing) {
      return MemberRuntime.NO_DEADLINE;
    }
    if (source == NO_MEMBER) {
      // The other follower is tried first, to keep the load off the leader. If it led before, it
      // may have failed, and nothing commits until this download ends.
      int follower = peers.getNextPeer(leaderMember);
      startDownload(follower == formerLeader ? peers.getNextPeer(follower) : follower);
    }
    if (runtime.nowMillis() >= deadlineMillis) {
      if (attemptCount == MAX_ATTEMPT_COUNT) {
        startDownload(peers.getNextPeer(source));
      }
      attemptCount++;
      deadlineMillis = runtime.nowMillis() + settings.heartbeatMillis();
      peers.send(source, new CheckpointRequest(missingIndex, checkpointIndex, offset));
    }
    return deadlineMillis;
  }

  void onChunk(int sender, CheckpointChunk chunk) {
    boolean expected =
        chunk.checkpointIndex() == checkpointIndex ? chunk.offset() == offset : chunk.offset() == 0;
    if (sender != source || storing || !expected) {
      return;
    }
    storing = true;
    checkpointIndex = chunk.checkpointIndex();
    offset = chunk.offset() + chunk.bytes().length;
    boolean complete = offset >= chunk.fileSize();
    checkpointer.accessStore(store -> {
      store.writeDownloadChunk(chunk.offset(), chunk.bytes());
      if (complete) {
        store.finishDownload();
      }
      return () -> onChunkStored(sender, complete);
    });
  }

  /** Stays silent until it has a checkpoint that is late enough; the receiver asks again. */
  void onRequest(int sender, CheckpointRequest request) {
    if (serving[sender]) {
      return;
    }
    serving[sender] = true;
    serveRequest(
        request,
        chunk -> {
          serving[sender] = false;
          if (chunk != null) {
            peers.send(sender, chunk);
          }
        });
  }

  /**
   * Passes null to {@code receiver}, and writes a checkpoint, if none is late enough and intact.
   */
  void serveRequest(CheckpointRequest request, Consumer<@Nullable CheckpointChunk> receiver) {
    checkpointer.requestCheckpoint(request.minimumIndex());
    checkpointer.accessStore(store -> {
      CheckpointChunk chunk = readChunk(store, request);
      return () -> receiver.accept(chunk);
    });
  }

  private @Nullable CheckpointChunk readChunk(CheckpointStore store, CheckpointRequest request) {
    CheckpointStore.Description description = store.current();
    long start = description.index() == request.checkpointIndex() ? request.offset() : 0;
    if (description.index() < request.minimumIndex() || (start == 0 && !store.verify())) {
      return null;
    }
    return new CheckpointChunk(
        description.index(),
        description.fileSize(),
        start,
        store.readChunk(start, settings.batchBytes()));
  }

  private void onChunkStored(int sender, boolean complete) {
    storing = false;
    attemptCount = 0;
    deadlineMillis = runtime.nowMillis();
    if (complete) {
      LOG.info("Downloaded the checkpoint at entry {} from member {}", checkpointIndex, sender);
      // Takes effect only if the file failed its checksum or is already too old.
      startDownload(peers.getNextPeer(sender));
    }
  }

  private void startDownload(int peer) {
    source = peer;
    checkpointIndex = 0;
    offset = 0;
    attemptCount = 0;
    deadlineMillis = runtime.nowMillis();
  }
}
