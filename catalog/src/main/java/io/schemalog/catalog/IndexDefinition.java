package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An index. The primary key is the index of kind {@code PRIMARY}, named {@link #PRIMARY_NAME}. */
public record IndexDefinition(
    String name, Kind kind, List<KeyPart> parts, String comment, boolean visible) {
  public static final String PRIMARY_NAME = "PRIMARY";

  /** The kinds of index. Names are stored. */
  public enum Kind {
    PRIMARY,
    UNIQUE,
    NON_UNIQUE,
    FULLTEXT,
    SPATIAL
  }

  /**
   * One component of a key.
   *
   * @param columnId the column, or 0 for a functional part
   * @param prefixLength the leading characters or bytes that are indexed, or 0 for all
   * @param expression the SQL of a functional part; only offline replay accepts one
   */
  public record KeyPart(
      int columnId, int prefixLength, boolean descending, @Nullable String expression) {
    public static KeyPart of(int columnId) {
      return new KeyPart(columnId, 0, false, null);
    }

    void encode(ByteWriter writer) {
      writer.writeVarInt(columnId);
      writer.writeVarInt(prefixLength);
      writer.writeBoolean(descending);
      writer.writeNullableString(expression);
    }

    static KeyPart decode(ByteReader reader) {
      return new KeyPart(
          reader.readVarInt(),
          reader.readVarInt(),
          reader.readBoolean(),
          reader.readNullableString());
    }
  }

  public IndexDefinition {
    parts = List.copyOf(parts);
    if (parts.isEmpty()) {
      throw new IllegalArgumentException("index " + name + " has no key parts");
    }
  }

  /** Returns a visible index over whole columns in ascending order. */
  public static IndexDefinition of(String name, Kind kind, int... columnIds) {
    return new IndexDefinition(
        name, kind, Arrays.stream(columnIds).mapToObj(KeyPart::of).toList(), "", true);
  }

  public static IndexDefinition primaryKey(int... columnIds) {
    return of(PRIMARY_NAME, Kind.PRIMARY, columnIds);
  }

  public boolean isUnique() {
    return kind == Kind.PRIMARY || kind == Kind.UNIQUE;
  }

  void encode(ByteWriter writer) {
    writer.writeString(name);
    writer.writeString(kind.name());
    writer.writeList(parts, KeyPart::encode);
    writer.writeString(comment);
    writer.writeBoolean(visible);
  }

  static IndexDefinition decode(ByteReader reader) {
    return new IndexDefinition(
        reader.readString(),
        Decoding.readEnum(Kind.class, reader),
        reader.readList(KeyPart::decode),
        reader.readString(),
        reader.readBoolean());
  }
}
