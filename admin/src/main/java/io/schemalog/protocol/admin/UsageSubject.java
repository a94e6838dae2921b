package io.schemalog.protocol.admin;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A table, or one of its columns unless {@code column} is null. */
public record UsageSubject(String table, @Nullable String column) {
  void encode(ByteWriter writer) {
    writer.writeString(table);
    writer.writeNullableString(column);
  }

  static UsageSubject decode(ByteReader reader) {
    return new UsageSubject(reader.readString(), reader.readNullableString());
  }
}
