package io.schemalog.protocol.control;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The effect of one saved change on one table name.
 *
 * @param timeMillis when the change was logged, or 0 if that is not known
 * @param fingerprint null if the change removed the name
 */
public record HistoryItem(
    LogPosition position,
    long timeMillis,
    String table,
    @Nullable Fingerprint fingerprint,
    String ddl,
    ChangeOrigin origin) {
  public @Nullable String rolloutId() {
    return origin.rolloutId();
  }

  /** Omits the DDL text if {@code previous} has it, as the items of one long statement do. */
  void encode(@Nullable HistoryItem previous, ByteWriter writer) {
    position.encode(writer);
    writer.writeVarLong(timeMillis);
    writer.writeString(table);
    writer.writeNullable(fingerprint, Fingerprint::encode);
    writer.writeNullableString(previous != null && previous.ddl.equals(ddl) ? null : ddl);
    origin.encode(writer);
  }

  static HistoryItem decode(@Nullable HistoryItem previous, ByteReader reader) {
    return new HistoryItem(
        LogPosition.decode(reader),
        reader.readVarLong(),
        reader.readString(),
        reader.readNullable(Fingerprint::decode),
        reader.readBoolean() || previous == null ? reader.readString() : previous.ddl,
        ChangeOrigin.decode(reader));
  }
}
