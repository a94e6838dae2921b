package io.schemalog.protocol.control;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An unconditional write of a {@link SystemRecord}.
 *
 * @param value null deletes the record
 */
public record RecordUpdate(String key, byte @Nullable [] value) {
  void encode(ByteWriter writer) {
    writer.writeString(key);
    writer.writeNullable(value, (bytes, output) -> output.writeBytes(bytes));
  }

  static RecordUpdate decode(ByteReader reader) {
    return new RecordUpdate(reader.readString(), reader.readNullable(ByteReader::readBytes));
  }
}
