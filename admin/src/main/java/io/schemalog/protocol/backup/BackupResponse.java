package io.schemalog.protocol.backup;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.TaggedCodec;
import java.util.List;

/** The response to a {@link BackupRequest}. */
public sealed interface BackupResponse {
  Codec<BackupResponse> CODEC =
      TaggedCodec.builder(BackupResponse.class)
          .add(
              1,
              Unavailable.class,
              (response, writer) -> writer.writeString(response.reason()),
              reader -> new Unavailable(reader.readString()))
          .add(2, CheckpointBytes.class, CheckpointBytes::encode, CheckpointBytes::decode)
          .add(3, LogPage.class, LogPage::encode, LogPage::decode)
          .add(
              4,
              KnownGenerations.class,
              (response, writer) -> {
                writer.writeList(
                    response.generations(), (generation, output) -> output.writeVarInt(generation));
                writer.writeBoolean(response.awaitsFirstStart());
                writer.writeList(
                    response.silenceMillis(), (millis, output) -> output.writeVarLong(millis));
              },
              reader ->
                  new KnownGenerations(
                      reader.readList(ByteReader::readVarInt),
                      reader.readBoolean(),
                      reader.readList(ByteReader::readVarLong)))
          .build();

  /** This server cannot answer now; another server of the shard may. */
  record Unavailable(String reason) implements BackupResponse {}

  /** A range of the checkpoint file, which has {@code fileSize} bytes. */
  record CheckpointBytes(long checkpointIndex, long fileSize, long offset, byte[] bytes)
      implements BackupResponse {
    private void encode(ByteWriter writer) {
      writer.writeVarLong(checkpointIndex);
      writer.writeVarLong(fileSize);
      writer.writeVarLong(offset);
      writer.writeBytes(bytes);
    }

    private static CheckpointBytes decode(ByteReader reader) {
      return new CheckpointBytes(
          reader.readVarLong(), reader.readVarLong(), reader.readVarLong(), reader.readBytes());
    }
  }

  /**
   * One or more consecutive committed entries.
   *
   * @param previousTerm the term of the entry before {@code firstIndex}
   */
  record LogPage(long firstIndex, long previousTerm, List<Entry> entries)
      implements BackupResponse {
    private void encode(ByteWriter writer) {
      writer.writeVarLong(firstIndex);
      writer.writeVarLong(previousTerm);
      writer.writeList(entries, Entry::encode);
    }

    private static LogPage decode(ByteReader reader) {
      return new LogPage(
          reader.readVarLong(), reader.readVarLong(), reader.readList(Entry::decode));
    }
  }

  /** An entry of a {@link LogPage}. */
  record Entry(long term, long timestampMillis, byte[] payload) {
    private void encode(ByteWriter writer) {
      writer.writeVarLong(term);
      writer.writeLong(timestampMillis);
      writer.writeBytes(payload);
    }

    private static Entry decode(ByteReader reader) {
      return new Entry(reader.readVarLong(), reader.readLong(), reader.readBytes());
    }
  }

  /**
   * The highest generation that the server knows of each of its shard's members.
   *
   * @param awaitsFirstStart whether the server has no entry, and may start an empty log
   * @param silenceMillis for each member, how long the server has run without a message from it
   */
  record KnownGenerations(
      List<Integer> generations, boolean awaitsFirstStart, List<Long> silenceMillis)
      implements BackupResponse {}
}
