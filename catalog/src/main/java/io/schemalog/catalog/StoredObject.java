package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A view, trigger, routine or event of a MySQL server.
 *
 * @param description its kind and name, such as {@code "view report"}
 * @param triggerTable the tracked table that it is a trigger of, or null
 */
public record StoredObject(String description, @Nullable String triggerTable, String body) {
  public void encode(ByteWriter writer) {
    writer.writeString(description);
    writer.writeNullableString(triggerTable);
    writer.writeString(body);
  }

  public static StoredObject decode(ByteReader reader) {
    return new StoredObject(reader.readString(), reader.readNullableString(), reader.readString());
  }
}
