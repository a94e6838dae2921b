package io.schemalog.protocol.change;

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
  private static final String CHANGE_ID_PREFIX = "gtid=";

  /** Returns the GTID in a result of {@link #toChangeId}, or null for any other change id. */
  public static @Nullable String findInChangeId(String changeId) {
    return changeId.startsWith(CHANGE_ID_PREFIX)
        ? changeId.substring(CHANGE_ID_PREFIX.length())
        : null;
  }

  /** Returns the id of the schema change that this transaction makes. */
  public String toChangeId() {
    return CHANGE_ID_PREFIX + this;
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
