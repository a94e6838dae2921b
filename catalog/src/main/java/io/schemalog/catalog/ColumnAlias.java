package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;

/**
 * The second name of a column during a rename that keeps the old name.
 *
 * @param isOldName true once the column is renamed; before, {@code name} is the one it will get
 * @param rolloutId the rollout whose completion removes the alias, wherever its table is by then
 */
public record ColumnAlias(String name, boolean isOldName, String rolloutId) {
  public void encode(ByteWriter writer) {
    writer.writeString(name);
    writer.writeBoolean(isOldName);
    writer.writeString(rolloutId);
  }

  public static ColumnAlias decode(ByteReader reader) {
    return new ColumnAlias(reader.readString(), reader.readBoolean(), reader.readString());
  }
}
