package io.schemalog.replication.member;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;
import static io.schemalog.replication.ReplicatedLog.NO_MEMBER;

import io.schemalog.replication.ReplicationSettings;
import io.schemalog.replication.message.PeerMessage.CheckpointChunk;
import io.schemalog.replication.message.PeerMessage.CheckpointRequest;
import io.schemalog.replication.message.PeerMessage.Hello;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads a checkpoint from either peer, and serves their downloads. Owned by the event loop. The
 * receiver pulls one chunk at a time, so neither side queues. Chunks grow until each takes about
 * half a heartbeat interval, which fills a long link and delays no heartbeat on a slow one.
 */
final class CheckpointTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointTransfer.class);

  /** Unanswered requests after which the download starts over with the other peer. */
  private static final int INITIAL_ATTEMPT_LIMIT = 6;

  /** A file that no downloader has read for one to two of these intervals is closed. */
  private static final long UPLOAD_EXPIRY_MILLIS = 60_000;

  private static final int MAX_BATCHES_PER_CHUNK = 64;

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
  private int chunkBytes;
  private long requestMillis;
  private int attemptCount;
  private long attemptLimit = INITIAL_ATTEMPT_LIMIT;
  private long uploadExpiryMillis = MemberRuntime.NO_DEADLINE;
  private long deadlineMillis;
  private boolean storing;

  CheckpointTransfer(
      MemberRuntime runtime, Peers peers, Checkpointer checkpointer, ReplicationSettings settings) {
    this.runtime = runtime;
    this.peers = peers;
    this.checkpointer = checkpointer;
    this.settings = settings;
  }

  /** Does what is due, and returns the next deadline. */
  long advance(int leaderMember) {
    if (runtime.nowMillis() >= uploadExpiryMillis) {
      uploadExpiryMillis = MemberRuntime.NO_DEADLINE;
      checkpointer.accessStore(
          store -> store.getUploads().closeIdle() ? this::scheduleUploadExpiry : () -> {});
    }
    return Math.min(uploadExpiryMillis, advanceDownload(leaderMember));
  }

  /** The chunk may be the message that is still arriving from {@code peer}, or wait behind it. */
  void postponeRetry(int peer) {
    if (peer == source && attemptCount > 0) {
      deadlineMillis = runtime.nowMillis() + settings.heartbeatMillis();
    }
  }

  /** Requests the next chunk if a checkpoint is missing, and returns when to retry. */
  private long advanceDownload(int leaderMember) {
    if (leaderMember != NO_MEMBER && leaderMember != leader) {
      formerLeader = leader;
      leader = leaderMember;
    }
    long missingIndex = checkpointer.getMissingIndex();
    if (missingIndex == 0) {
      source = NO_MEMBER;
      attemptLimit = INITIAL_ATTEMPT_LIMIT;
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
      if (attemptCount >= (offset == 0 ? INITIAL_ATTEMPT_LIMIT : attemptLimit)) {
        if (offset > 0) {
          // The source may only be busy, as with its next checkpoint, and the other will be too.
          attemptLimit *= 2;
        }
        startDownload(peers.getNextPeer(source));
      }
      if (attemptCount++ == 0) {
        requestMillis = runtime.nowMillis();
      }
      deadlineMillis = runtime.nowMillis() + settings.heartbeatMillis();
      peers.send(source, new CheckpointRequest(missingIndex, checkpointIndex, offset, chunkBytes));
    }
    return deadlineMillis;
  }

  void onChunk(int sender, CheckpointChunk chunk) {
    boolean expected =
        chunk.checkpointIndex() == checkpointIndex ? chunk.offset() == offset : chunk.offset() == 0;
    // A first chunk is accepted however late it comes, from either peer.
    if (source == NO_MEMBER || (sender != source && offset > 0) || storing || !expected) {
      return;
    }
    source = sender;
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
      // Keeps the sender from closing the connection on which the chunk will follow.
      peers.send(sender, new Hello());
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
      CheckpointChunk chunk = store.readChunk(request, limitChunkBytes(request.maxBytes()));
      return () -> {
        scheduleUploadExpiry();
        receiver.accept(chunk);
      };
    });
  }

  private void scheduleUploadExpiry() {
    uploadExpiryMillis = Math.min(uploadExpiryMillis, runtime.nowMillis() + UPLOAD_EXPIRY_MILLIS);
  }

  private void onChunkStored(int sender, boolean complete) {
    storing = false;
    attemptCount = 0;
    boolean isFast = runtime.nowMillis() - requestMillis < settings.heartbeatMillis() / 2;
    chunkBytes = limitChunkBytes(isFast ? chunkBytes * 2 : chunkBytes * 3 / 4);
    deadlineMillis = runtime.nowMillis();
    if (complete) {
      LOG.info("Downloaded the checkpoint at entry {} from member {}", checkpointIndex, sender);
      // Takes effect only if the file failed its checksum or is already too old.
      startDownload(peers.getNextPeer(sender));
    }
  }

  private int limitChunkBytes(int byteCount) {
    return Math.clamp(
        byteCount, settings.batchBytes(), MAX_BATCHES_PER_CHUNK * settings.batchBytes());
  }

  private void startDownload(int peer) {
    chunkBytes = settings.batchBytes();
    source = peer;
    checkpointIndex = 0;
    offset = 0;
    attemptCount = 0;
    deadlineMillis = runtime.nowMillis();
  }
}
