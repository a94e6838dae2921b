package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The value that existing rows get in an added column, frozen when the change is resolved and
 * already coerced to the column's type. An added column without one is filled with NULL; if it is
 * NOT NULL, only an empty table accepts the change, as with MySQL's zero dates.
 */
public record FillValue(int columnId, Object value) {
  public void encode(ByteWriter writer) {
    writer.writeVarInt(columnId);
    Values.encode(value, writer);
  }

  public static FillValue decode(ByteReader reader) {
    return new FillValue(reader.readVarInt(), Values.decodeNonNull(reader));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FillValue fill
        && columnId == fill.columnId
        && Objects.deepEquals(value, fill.value);
  }

  @Override
  public int hashCode() {
    return 31 * columnId + Values.computeHashCode(value);
  }
}
