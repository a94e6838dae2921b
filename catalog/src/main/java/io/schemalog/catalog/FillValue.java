package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The value that existing rows get in an added column, frozen when the change is resolved and
 * already coerced to the column's type. An added column without one is filled with NULL; if it is
 * NOT NULL, only an empty table accepts the change, as with MySQL's zero dates.
 */
public record FillValue(int columnId, Object value) {
  /**
   * Returns the marker of a change after which MySQL's rows cannot be derived from the earlier
   * ones. No column has its id, 0.
   *
   * @param cause a noun phrase, such as {@code DROP PARTITION}
   */
  public static FillValue createUnlogged(String cause) {
    return new FillValue(0, cause);
  }

  /** Returns the cause of the {@link #createUnlogged} marker among {@code fillValues}, or null. */
  public static @Nullable String findUnloggedCause(List<FillValue> fillValues) {
    for (FillValue fill : fillValues) {
      if (fill.columnId == 0) {
        return (String) fill.value;
      }
    }
    return null;
  }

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
