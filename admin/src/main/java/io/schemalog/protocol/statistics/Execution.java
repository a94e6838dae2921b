package io.schemalog.protocol.statistics;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;

/**
 * One execution of a statement, finished or not.
 *
 * @param connectionId what {@code KILL QUERY} takes
 * @param client its account, address and connection attributes
 * @param shard {@link #NO_SHARD} unless it ran on exactly one
 * @param errorNumber 0 unless it has failed
 */
public record Execution(
    String statement,
    String router,
    long connectionId,
    String client,
    int shard,
    long startMillis,
    long durationMicros,
    int errorNumber) {
  public static final int NO_SHARD = -1;

  public long getEndMillis() {
    return startMillis + durationMicros / 1000;
  }

  void encode(ByteWriter writer) {
    writer.writeString(statement);
    writer.writeString(router);
    writer.writeLong(connectionId);
    writer.writeString(client);
    writer.writeInt(shard);
    writer.writeVarLong(startMillis);
    writer.writeVarLong(durationMicros);
    writer.writeVarInt(errorNumber);
  }

  static Execution decode(ByteReader reader) {
    return new Execution(
        reader.readString(),
        reader.readString(),
        reader.readLong(),
        reader.readString(),
        reader.readInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarInt());
  }
}
