package io.schemalog.protocol.backup;

import io.schemalog.codec.Codec;
import io.schemalog.codec.TaggedCodec;
import io.schemalog.protocol.rpc.RpcProtocol;
import io.schemalog.protocol.transport.Service;

/**
 * A read of committed data, which any server answers without keeping state. Any request can get
 * {@link BackupResponse.Unavailable}.
 */
public sealed interface BackupRequest {
  Codec<BackupRequest> CODEC =
      TaggedCodec.builder(BackupRequest.class)
          .add(
              1,
              ReadCheckpoint.class,
              (request, writer) -> {
                writer.writeVarLong(request.minimumIndex());
                writer.writeVarLong(request.checkpointIndex());
                writer.writeVarLong(request.offset());
              },
              reader ->
                  new ReadCheckpoint(
                      reader.readVarLong(), reader.readVarLong(), reader.readVarLong()))
          .add(
              2,
              ReadLog.class,
              (request, writer) -> {
                writer.writeVarLong(request.firstIndex());
                writer.writeVarLong(request.lastIndex());
              },
              reader -> new ReadLog(reader.readVarLong(), reader.readVarLong()))
          .add(3, ReadGenerations.class, (_, _) -> {}, _ -> new ReadGenerations())
          .build();

  RpcProtocol<BackupRequest, BackupResponse> PROTOCOL =
      new RpcProtocol<>(Service.BACKUP, CODEC, BackupResponse.CODEC);

  /**
   * Gets a {@link BackupResponse.CheckpointBytes} of a checkpoint that covers {@code minimumIndex}:
   * from {@code offset} if the checkpoint is still at {@code checkpointIndex}, and otherwise from
   * 0.
   */
  record ReadCheckpoint(long minimumIndex, long checkpointIndex, long offset)
      implements BackupRequest {}

  /**
   * Gets a {@link BackupResponse.LogPage} that ends no later than {@code lastIndex}. It starts at
   * {@code firstIndex}, or at the oldest stored entry if that is later.
   */
  record ReadLog(long firstIndex, long lastIndex) implements BackupRequest {}

  /** Gets {@link BackupResponse.KnownGenerations}, also during recovery. */
  record ReadGenerations() implements BackupRequest {}
}
