package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table.
 *
 * @param id identifies the column across the versions of one table; positive and never reused
 * @param generation the {@code GENERATED ALWAYS AS ...} clause; only offline replay accepts one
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
    @Nullable String generation) {
  public Column {
    if (id <= 0) {
      throw new IllegalArgumentException("column id must be positive: " + id);
    }
  }

  /** Returns a column with no attributes, whose default is NULL if it is nullable. */
  public static Column of(int id, String name, ColumnType type, boolean nullable) {
    ColumnDefault defaultValue = nullable ? ColumnDefault.NULL : ColumnDefault.NONE;
    return new Column(id, name, type, nullable, defaultValue, false, false, "", null);
  }

  public Column withName(String newName) {
    return copy(newName, type, nullable, defaultValue);
  }

  public Column withType(ColumnType newType) {
    return copy(name, newType, nullable, defaultValue);
  }

  public Column withNullable(boolean newNullable) {
    return copy(name, type, newNullable, defaultValue);
  }

  public Column withDefault(ColumnDefault newDefault) {
    return copy(name, type, nullable, newDefault);
  }

  private Column copy(
      String newName, ColumnType newType, boolean newNullable, ColumnDefault newDefault) {
    return new Column(
        id,
        newName,
        newType,
        newNullable,
        newDefault,
        onUpdateCurrentTimestamp,
        autoIncrement,
        comment,
        generation);
  }

  void encode(ByteWriter writer) {
    writer.writeVarInt(id);
    writer.writeString(name);
    type.encode(writer);
    writer.writeByte(
        (nullable ? 1 : 0) | (onUpdateCurrentTimestamp ? 2 : 0) | (autoIncrement ? 4 : 0));
    ColumnDefault.encode(defaultValue, writer);
    writer.writeString(comment);
    writer.writeNullableString(generation);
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
        reader.readNullableString());
  }
}
