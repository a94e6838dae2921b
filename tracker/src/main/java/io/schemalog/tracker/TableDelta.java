package io.schemalog.tracker;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of one or more changes on one table name.
 *
 * @param fingerprint the name's definition afterwards, or null if it no longer exists
 * @param replacedIndex the last of these changes that replaced the table or converted its values,
 *     or 0
 */
public record TableDelta(
    String name, @Nullable Fingerprint fingerprint, long changedIndex, long replacedIndex) {
  void encode(ByteWriter writer) {
    writer.writeString(name);
    writer.writeNullable(fingerprint, Fingerprint::encode);
    writer.writeVarLong(changedIndex);
    writer.writeVarLong(replacedIndex);
  }

  static TableDelta decode(ByteReader reader) {
    // Interned because every shard's view retains the same names.
    return new TableDelta(
        reader.readString().intern(),
        reader.readNullable(Fingerprint::decode),
        reader.readVarLong(),
        reader.readVarLong());
  }
}
