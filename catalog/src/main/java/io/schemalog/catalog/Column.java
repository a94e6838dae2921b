package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table.
 *
 * @param id identifies the column across the versions of one table on one shard; positive and never
 *     reused
 * @param generation the {@code GENERATED ALWAYS AS ...} clause; a stand-in table has none
 * @param lineage identifies the column across shards
 * @param alias another name by which queries can refer to the column
 * @param invisible whether MySQL omits the column from {@code SELECT *}; rows have it regardless
 */
public record Column(
    int id,
    String name,
    ColumnType type,
    boolean nullable,
    ColumnDefault defaultValue,
    boolean onUpdateCurrentTimestamp,
    boolean autoIncrement,
    String comment,
    @Nullable String generation,
    ColumnLineage lineage,
    @Nullable ColumnAlias alias,
    boolean invisible) {

  /** Set in the encoded flags for {@link ColumnLineage#NEW}. */
  private static final int NEW_LINEAGE_FLAG = 8;

  /** Set if the lineage follows the column. With neither flag, the column is a legacy one. */
  private static final int ENCODED_LINEAGE_FLAG = 16;

  private static final int ALIAS_FLAG = 32;
  private static final int INVISIBLE_FLAG = 64;

  public Column {
    if (id <= 0) {
      throw new IllegalArgumentException("column id must be positive: " + id);
    }
  }

  /** Creates a column with {@link ColumnLineage#NEW}. */
  public Column(
      int id,
      String name,
      ColumnType type,
      boolean nullable,
      ColumnDefault defaultValue,
      boolean onUpdateCurrentTimestamp,
      boolean autoIncrement,
      String comment,
      @Nullable String generation) {
    this(
        id,
        name,
        type,
        nullable,
        defaultValue,
        onUpdateCurrentTimestamp,
        autoIncrement,
        comment,
        generation,
        ColumnLineage.NEW,
        null,
        false);
  }

  /** Returns a column with no attributes, whose default is NULL if it is nullable. */
  public static Column of(int id, String name, ColumnType type, boolean nullable) {
    ColumnDefault defaultValue = nullable ? ColumnDefault.NULL : ColumnDefault.NONE;
    return new Column(id, name, type, nullable, defaultValue, false, false, "", null);
  }

  public Column withName(String newName) {
    return copy(id, newName, type, nullable, defaultValue, lineage);
  }

  public Column withType(ColumnType newType) {
    return copy(id, name, newType, nullable, defaultValue, lineage);
  }

  public Column withNullable(boolean newNullable) {
    return copy(id, name, type, newNullable, defaultValue, lineage);
  }

  public Column withDefault(ColumnDefault newDefault) {
    return copy(id, name, type, nullable, newDefault, lineage);
  }

  public Column withId(int newId) {
    return copy(newId, name, type, nullable, defaultValue, lineage);
  }

  public Column withLineage(ColumnLineage newLineage) {
    return copy(id, name, type, nullable, defaultValue, newLineage);
  }

  private Column copy(
      int newId,
      String newName,
      ColumnType newType,
      boolean newNullable,
      ColumnDefault newDefault,
      ColumnLineage newLineage) {
    return new Column(
        newId,
        newName,
        newType,
        newNullable,
        newDefault,
        onUpdateCurrentTimestamp,
        autoIncrement,
        comment,
        generation,
        newLineage,
        alias,
        invisible);
  }

  public Column withAlias(@Nullable ColumnAlias newAlias) {
    return copy(onUpdateCurrentTimestamp, generation, newAlias, invisible);
  }

  public Column withOnUpdateCurrentTimestamp() {
    return copy(true, generation, alias, invisible);
  }

  public Column withInvisible(boolean newInvisible) {
    return copy(onUpdateCurrentTimestamp, generation, alias, newInvisible);
  }

  public Column withGeneration(@Nullable String newGeneration) {
    return copy(onUpdateCurrentTimestamp, newGeneration, alias, invisible);
  }

  private Column copy(
      boolean newOnUpdate,
      @Nullable String newGeneration,
      @Nullable ColumnAlias newAlias,
      boolean newInvisible) {
    return new Column(
        id,
        name,
        type,
        nullable,
        defaultValue,
        newOnUpdate,
        autoIncrement,
        comment,
        newGeneration,
        lineage,
        newAlias,
        newInvisible);
  }

  /** Returns whether {@code candidate} is the column's name or its alias, ignoring case. */
  public boolean hasName(String candidate) {
    return name.equalsIgnoreCase(candidate)
        || (alias != null && alias.name().equalsIgnoreCase(candidate));
  }

  /** Returns whether some name or alias refers to both columns. */
  public boolean sharesNameWith(Column other) {
    return other.hasName(name) || (alias != null && other.hasName(alias.name()));
  }

  /** Returns the name in {@code SELECT *} and in metadata: the old one, while that is kept. */
  public String visibleName() {
    return alias != null && alias.isOldName() ? alias.name() : name;
  }

  /** Returns the type as SQL, with its collation only if that differs from {@code other}'s. */
  public String describeType(Column other) {
    Collation collation = type.collation();
    return collation == null || collation.equals(other.type.collation())
        ? type.toSql()
        : type.toSql() + " COLLATE " + collation.name();
  }

  /** Exchanges name and alias, if that makes the name the new one, or else the old one. */
  Column selectName(boolean newName) {
    return alias == null || alias.isOldName() == newName
        ? this
        : withName(alias.name()).withAlias(new ColumnAlias(name, newName, alias.rolloutId()));
  }

  /** Returns whether the encoding is one that releases before 0.3.0 wrote. */
  boolean hasLegacyEncoding() {
    return alias == null && hasLegacyLineage();
  }

  private boolean hasLegacyLineage() {
    return lineage.equals(ColumnLineage.ofLegacyColumn(id));
  }

  void encode(ByteWriter writer) {
    writer.writeVarInt(id);
    writer.writeString(name);
    type.encode(writer);
    int lineageFlag =
        hasLegacyLineage()
            ? 0
            : lineage.equals(ColumnLineage.NEW) ? NEW_LINEAGE_FLAG : ENCODED_LINEAGE_FLAG;
    writer.writeByte(
        (nullable ? 1 : 0)
            | (onUpdateCurrentTimestamp ? 2 : 0)
            | (autoIncrement ? 4 : 0)
            | lineageFlag
            | (alias == null ? 0 : ALIAS_FLAG)
            | (invisible ? INVISIBLE_FLAG : 0));
    ColumnDefault.encode(defaultValue, writer);
    writer.writeString(comment);
    writer.writeNullableString(generation);
    if (lineageFlag == ENCODED_LINEAGE_FLAG) {
      lineage.encode(writer);
    }
    if (alias != null) {
      alias.encode(writer);
    }
  }

  static Column decode(ByteReader reader) {
    int id = reader.readVarInt();
    String name = reader.readString();
    ColumnType type = ColumnType.decode(reader);
    int flags = reader.readByte();
    return new Column(
        id,
        name,
        type,
        (flags & 1) != 0,
        ColumnDefault.decode(reader),
        (flags & 2) != 0,
        (flags & 4) != 0,
        reader.readString(),
        reader.readNullableString(),
        decodeLineage(id, flags, reader),
        (flags & ALIAS_FLAG) == 0 ? null : ColumnAlias.decode(reader),
        (flags & INVISIBLE_FLAG) != 0);
  }

  private static ColumnLineage decodeLineage(int id, int flags, ByteReader reader) {
    if ((flags & ENCODED_LINEAGE_FLAG) != 0) {
      return ColumnLineage.decode(reader);
    }
    return (flags & NEW_LINEAGE_FLAG) != 0 ? ColumnLineage.NEW : ColumnLineage.ofLegacyColumn(id);
  }
}
