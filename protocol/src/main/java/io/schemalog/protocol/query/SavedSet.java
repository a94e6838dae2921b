package io.schemalog.protocol.query;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;

/** MySQL's transactions {@code gtids}, all of whose DDL a view at {@code schemaIndex} has. */
public record SavedSet(String gtids, long schemaIndex) {
  void encode(ByteWriter writer) {
    writer.writeString(gtids);
    writer.writeVarLong(schemaIndex);
  }

  static SavedSet decode(ByteReader reader) {
    return new SavedSet(reader.readString(), reader.readVarLong());
  }
}
