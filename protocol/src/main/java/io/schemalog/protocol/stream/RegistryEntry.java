package io.schemalog.protocol.stream;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A record of a registry.
 *
 * @param value null in a write that deletes the record
 */
public record RegistryEntry(String key, byte @Nullable [] value) {
  void encode(ByteWriter writer) {
    writer.writeString(key);
    writer.writeNullable(value, (bytes, output) -> output.writeBytes(bytes));
  }

  static RegistryEntry decode(ByteReader reader) {
    return new RegistryEntry(reader.readString(), reader.readNullable(ByteReader::readBytes));
  }
}
