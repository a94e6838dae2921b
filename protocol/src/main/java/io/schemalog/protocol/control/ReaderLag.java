package io.schemalog.protocol.control;

import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;

/** The progress of one stream reader that is connected to a server. */
public record ReaderLag(String name, LogPosition position, long lagMillis) {
  void encode(ByteWriter writer) {
    writer.writeString(name);
    position.encode(writer);
    writer.writeVarLong(lagMillis);
  }

  static ReaderLag decode(ByteReader reader) {
    return new ReaderLag(reader.readString(), LogPosition.decode(reader), reader.readVarLong());
  }
}
