package io.schemalog.agent.replica;

import io.schemalog.protocol.backup.BackupRequest;
import io.schemalog.protocol.backup.BackupResponse;
import io.schemalog.protocol.rpc.RpcProtocol;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.LogReadException;
import io.schemalog.replication.LogReader;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import io.schemalog.replication.member.Member;
import io.schemalog.replication.message.Generations;
import io.schemalog.replication.message.PeerMessage.CheckpointChunk;
import io.schemalog.replication.message.PeerMessage.CheckpointRequest;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves a member's checkpoint and committed entries. Owned by the event loop; files are read on
 * the background thread, one page for each request.
 */
record BackupService(Member member, PeerConnections peers, Executor loop, Executor background)
    implements RpcProtocol.Handler<BackupRequest, BackupResponse> {
  private static final int PAGE_BYTES = 128 << 10;
  private static final int CHECKPOINT_CHUNK_BYTES = 1 << 20;

  @Override
  public void handleRequest(BackupRequest request, Consumer<BackupResponse> responder) {
    if (member.role() == Role.RECOVERING && !(request instanceof BackupRequest.ReadGenerations)) {
      responder.accept(new BackupResponse.Unavailable("the server is recovering"));
      return;
    }
    switch (request) {
      case BackupRequest.ReadGenerations _ -> {
        Generations known = member.createHello().generations();
        responder.accept(
            new BackupResponse.KnownGenerations(
                List.of(known.first(), known.second(), known.third()),
                member.awaitsFirstStart(),
                peers.listSilenceMillis()));
      }
      case BackupRequest.ReadCheckpoint(long minimumIndex, long checkpointIndex, long offset) ->
          member.readCheckpoint(
              new CheckpointRequest(minimumIndex, checkpointIndex, offset, CHECKPOINT_CHUNK_BYTES),
              chunk -> responder.accept(toResponse(chunk)));
      case BackupRequest.ReadLog range -> {
        LogReader reader = member.reader();
        background.execute(() -> {
          BackupResponse response = readPage(reader, range);
          loop.execute(() -> responder.accept(response));
        });
      }
    }
  }

  private static BackupResponse toResponse(@Nullable CheckpointChunk chunk) {
    return chunk == null
        ? new BackupResponse.Unavailable("the server is still writing a checkpoint")
        : new BackupResponse.CheckpointBytes(
            chunk.checkpointIndex(), chunk.fileSize(), chunk.offset(), chunk.bytes());
  }

  private static BackupResponse readPage(LogReader reader, BackupRequest.ReadLog range) {
    long firstIndex = Math.max(range.firstIndex(), reader.baseIndex() + 1);
    long previousTerm = reader.findTerm(firstIndex - 1);
    List<LogEntry> entries;
    try {
      // If the whole range is pruned, the oldest stored entry reports that to the caller.
      entries =
          reader.openCursor(firstIndex).read(Math.max(firstIndex, range.lastIndex()), PAGE_BYTES);
    } catch (LogReadException e) {
      return new BackupResponse.Unavailable(String.valueOf(e.getMessage()));
    }
    if (entries.isEmpty() || previousTerm == ReplicatedLog.NO_TERM) {
      return new BackupResponse.Unavailable("the server lacks committed entry " + firstIndex);
    }
    return new BackupResponse.LogPage(
        firstIndex,
        previousTerm,
        entries.stream()
            .map(entry ->
                new BackupResponse.Entry(entry.term(), entry.timestampMillis(), entry.payload()))
            .toList());
  }
}
