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
 * @param misplacedFrom see {@link PublisherHost#mapMisplacedTables}; null unless {@code
 *     replacedIndex} is set
 */
public record TableDelta(
    String name,
    @Nullable Fingerprint fingerprint,
    long changedIndex,
    long replacedIndex,
    @Nullable String misplacedFrom) {
  void encode(ByteWriter writer) {
    writer.writeString(name);
    writer.writeNullable(fingerprint, Fingerprint::encode);
    writer.writeVarLong(changedIndex);
    writer.writeVarLong(replacedIndex);
    if (replacedIndex != 0) {
      writer.writeNullableString(misplacedFrom);
    }
  }

  static TableDelta decode(ByteReader reader) {
    // Interned because every shard's view retains the same names.
    String name = reader.readString().intern();
    Fingerprint fingerprint = reader.readNullable(Fingerprint::decode);
    long changedIndex = reader.readVarLong();
    long replacedIndex = reader.readVarLong();
    return new TableDelta(
        name,
        fingerprint,
        changedIndex,
        replacedIndex,
        replacedIndex == 0 ? null : reader.readNullableString());
  }
}
