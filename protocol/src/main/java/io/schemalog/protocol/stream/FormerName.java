package io.schemalog.protocol.stream;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A name that the log entry at {@code index} removed.
 *
 * @param column null if the name is that of {@code table} itself
 * @param definition that of {@code table} before the entry
 */
public record FormerName(
    long index, String table, @Nullable String column, TableDefinition definition) {
  public void encode(ByteWriter writer) {
    writer.writeVarLong(index);
    writer.writeString(table);
    writer.writeNullableString(column);
    definition.encode(writer);
  }

  static FormerName decode(ByteReader reader) {
    return new FormerName(
        reader.readVarLong(),
        reader.readString(),
        reader.readNullableString(),
        TableDefinition.decode(reader));
  }
}
