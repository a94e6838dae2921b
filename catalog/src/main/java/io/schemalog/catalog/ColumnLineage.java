package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;
import java.util.Locale;

/**
 * Where a column comes from, which identifies it across shards as its id does within one. It is
 * part of the definition, so the fingerprint covers it and pruning cannot lose it.
 *
 * @param legacyId 0, or the id of a column that release 0.2.0 or earlier created, whose renames
 *     under those releases are unknown
 * @param formerNames the names that the column was renamed from, oldest first
 * @param generation the {@link Name#generation} of the column's current name
 */
public record ColumnLineage(int legacyId, List<Name> formerNames, int generation) {
  /** The lineage of a column that was added under a name which no other column has had. */
  public static final ColumnLineage NEW = new ColumnLineage(0, List.of(), 0);

  /**
   * One use of a column name.
   *
   * @param text the name in lower case
   * @param generation 0, or higher than that of any column that had been renamed from this name and
   *     still existed when this use began
   */
  public record Name(String text, int generation) {
    public Name {
      text = text.toLowerCase(Locale.ROOT);
    }

    public void encode(ByteWriter writer) {
      writer.writeString(text);
      writer.writeVarInt(generation);
    }

    public static Name decode(ByteReader reader) {
      return new Name(reader.readString(), reader.readVarInt());
    }
  }

  public ColumnLineage {
    formerNames = List.copyOf(formerNames);
  }

  /** Returns the lineage of the column {@code id} in a definition that records none. */
  public static ColumnLineage ofLegacyColumn(int id) {
    return new ColumnLineage(id, List.of(), 0);
  }

  public boolean isLegacy() {
    return legacyId != 0;
  }

  public void encode(ByteWriter writer) {
    writer.writeVarInt(legacyId);
    writer.writeList(formerNames, Name::encode);
    writer.writeVarInt(generation);
  }

  public static ColumnLineage decode(ByteReader reader) {
    return new ColumnLineage(
        reader.readVarInt(), reader.readList(Name::decode), reader.readVarInt());
  }
}
