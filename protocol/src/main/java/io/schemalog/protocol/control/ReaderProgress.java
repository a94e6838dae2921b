package io.schemalog.protocol.control;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A reader's position on one shard, compared with the shard's log now.
 *
 * @param unpassedChange the rollout id, or else the position, of the first schema change of its
 *     tables that it has not passed
 */
public record ReaderProgress(
    ReaderRecord record, long lagMillis, Retention retention, @Nullable String unpassedChange) {
  /** Whether the reader can resume, from best to worst. */
  public enum Retention {
    RETAINED,
    /** Its position is in the last quarter of {@code log_retention} or {@code log_size_limit}. */
    AT_RISK,
    PRUNED
  }

  void encode(ByteWriter writer) {
    record.encode(writer);
    writer.writeVarLong(lagMillis);
    writer.writeString(retention.name());
    writer.writeNullableString(unpassedChange);
  }

  static ReaderProgress decode(ByteReader reader) {
    return new ReaderProgress(
        ReaderRecord.decode(reader),
        reader.readVarLong(),
        Retention.valueOf(reader.readString()),
        reader.readNullableString());
  }
}
