package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.TaggedCodec;
import java.util.ArrayList;
import java.util.List;

/** The net effect of a schema change on one table name. */
public sealed interface TableChange {
  /** The {@link #expectedIndex} of a name that must not exist. */
  long ABSENT = 0;

  Codec<TableChange> CODEC =
      TaggedCodec.builder(TableChange.class)
          .add(1, Create.class, Create::encode, Create::decode)
          .add(2, Alter.class, Alter::encode, Alter::decode)
          .add(3, Drop.class, Drop::encode, Drop::decode)
          .build();

  String name();

  /** Returns the {@link TableVersion#index} that the name must have, or {@link #ABSENT}. */
  long expectedIndex();

  /**
   * The name gets a new, empty table: CREATE, or TRUNCATE if the name exists.
   *
   * @param autoIncrementStart the {@code AUTO_INCREMENT = n} table option, or 0
   */
  record Create(
      String name, long expectedIndex, TableDefinition definition, long autoIncrementStart)
      implements TableChange {
    public Create(String name, long expectedIndex, TableDefinition definition) {
      this(name, expectedIndex, definition, 0);
    }

    private void encode(ByteWriter writer) {
      writer.writeString(name);
      writer.writeVarLong(expectedIndex);
      definition.encode(writer);
      writer.writeVarLong(autoIncrementStart);
    }

    private static Create decode(ByteReader reader) {
      return new Create(
          reader.readString(),
          reader.readVarLong(),
          TableDefinition.decode(reader),
          reader.readVarLong());
    }
  }

  /**
   * The name continues the rows that {@code sourceName} had before the change: ALTER if the names
   * are equal, otherwise RENAME, and then the change must also say what becomes of the source name.
   */
  record Alter(
      String name,
      long expectedIndex,
      String sourceName,
      TableDefinition definition,
      List<FillValue> fillValues,
      long autoIncrementStart)
      implements TableChange {
    public Alter(
        String name,
        long expectedIndex,
        String sourceName,
        TableDefinition definition,
        List<FillValue> fillValues) {
      this(name, expectedIndex, sourceName, definition, fillValues, 0);
    }

    public Alter {
      fillValues = List.copyOf(fillValues);
    }

    public boolean isRename() {
      return !name.equals(sourceName);
    }

    /** Returns this change with a {@link FillValue#createUnlogged} marker, unless it has one. */
    public Alter markUnlogged(String cause) {
      return FillValue.findUnloggedCause(fillValues) == null
          ? withFillValue(FillValue.createUnlogged(cause))
          : this;
    }

    public Alter withFillValue(FillValue fill) {
      List<FillValue> marked = new ArrayList<>(fillValues);
      marked.add(fill);
      return new Alter(name, expectedIndex, sourceName, definition, marked, autoIncrementStart);
    }

    private void encode(ByteWriter writer) {
      writer.writeString(name);
      writer.writeVarLong(expectedIndex);
      writer.writeString(sourceName);
      definition.encode(writer);
      writer.writeList(fillValues, FillValue::encode);
      writer.writeVarLong(autoIncrementStart);
    }

    private static Alter decode(ByteReader reader) {
      return new Alter(
          reader.readString(),
          reader.readVarLong(),
          reader.readString(),
          TableDefinition.decode(reader),
          reader.readList(FillValue::decode),
          reader.readVarLong());
    }
  }

  /** The name ceases to exist. Its rows go too, unless an {@link Alter} continues them. */
  record Drop(String name, long expectedIndex) implements TableChange {
    public Drop {
      if (expectedIndex == ABSENT) {
        throw new IllegalArgumentException("cannot drop absent table " + name);
      }
    }

    private void encode(ByteWriter writer) {
      writer.writeString(name);
      writer.writeVarLong(expectedIndex);
    }

    private static Drop decode(ByteReader reader) {
      return new Drop(reader.readString(), reader.readVarLong());
    }
  }
}
