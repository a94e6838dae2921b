package io.schemalog.catalog.history;

import io.schemalog.catalog.Column;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.Locale;

/** A column id with one of the names that it has had, in lower case. */
public record ColumnName(int id, String name) {
  public static ColumnName of(Column column) {
    return new ColumnName(column.id(), column.name().toLowerCase(Locale.ROOT));
  }

  public void encode(ByteWriter writer) {
    writer.writeVarInt(id);
    writer.writeString(name);
  }

  public static ColumnName decode(ByteReader reader) {
    return new ColumnName(reader.readVarInt(), reader.readString());
  }
}
