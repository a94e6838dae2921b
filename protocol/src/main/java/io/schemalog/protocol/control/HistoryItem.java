package io.schemalog.protocol.control;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The effect of one saved change on one table name.
 *
 * @param fingerprint null if the change removed the name
 */
public record HistoryItem(
    LogPosition position,
    String table,
    @Nullable Fingerprint fingerprint,
    String ddl,
    @Nullable String rolloutId) {
  void encode(ByteWriter writer) {
    position.encode(writer);
    writer.writeString(table);
    writer.writeNullable(fingerprint, Fingerprint::encode);
    writer.writeString(ddl);
    writer.writeNullable(rolloutId, (id, output) -> output.writeString(id));
  }

  static HistoryItem decode(ByteReader reader) {
    return new HistoryItem(
        LogPosition.decode(reader),
        reader.readString(),
        reader.readNullable(Fingerprint::decode),
        reader.readString(),
        reader.readNullable(ByteReader::readString));
  }
}
