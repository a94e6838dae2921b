package io.schemalog.protocol.control;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;

/**
 * A replicated key-value record outside the tables, such as the state of a rollout.
 *
 * @param version the log index of the last write
 */
public record SystemRecord(String key, long version, byte[] value) {
  /** The expected version of a record that must not exist. */
  public static final long ABSENT = 0;

  public void encode(ByteWriter writer) {
    writer.writeString(key);
    writer.writeVarLong(version);
    writer.writeBytes(value);
  }

  public static SystemRecord decode(ByteReader reader) {
    return new SystemRecord(reader.readString(), reader.readVarLong(), reader.readBytes());
  }
}
