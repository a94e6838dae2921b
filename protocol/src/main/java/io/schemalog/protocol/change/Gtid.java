package io.schemalog.protocol.change;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * MySQL's global identifier of a transaction.
 *
 * @param source the originating server's UUID in lower case, then a colon and the tag if there is
 *     one
 */
public record Gtid(String source, long number) {

  /** Returns the GTID that ends {@code changeId}, as {@link #toChangeId} gives it, or null. */
  public static @Nullable String findInChangeId(String changeId) {
    int index = changeId.indexOf(SchemaChange.GTID_PREFIX);
    return index < 0 ? null : changeId.substring(index + SchemaChange.GTID_PREFIX.length());
  }

  /** Returns the id of the schema change that this transaction makes. */
  public String toChangeId() {
    return SchemaChange.GTID_PREFIX + this;
  }

  public void encode(ByteWriter writer) {
    writer.writeString(source);
    writer.writeVarLong(number);
  }

  public static Gtid decode(ByteReader reader) {
    return new Gtid(reader.readString(), reader.readVarLong());
  }

  @Override
  public String toString() {
    return source + ":" + number;
  }
}
