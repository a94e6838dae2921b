package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An index. The primary key is the index of kind {@code PRIMARY}, named {@link #PRIMARY_NAME}. */
public record IndexDefinition(
    String name, Kind kind, List<KeyPart> parts, String comment, boolean visible, Origin origin) {
  public static final String PRIMARY_NAME = "PRIMARY";

  /** The kinds of index. Names are stored. */
  public enum Kind {
    PRIMARY,
    UNIQUE,
    NON_UNIQUE,
    FULLTEXT,
    SPATIAL
  }

  /** Who created an index. Ordinals are stored. */
  public enum Origin {
    USER,
    /** MySQL, for a foreign key. It drops the index when another one can serve that key. */
    FOREIGN_KEY,
    /** Either, before the table was tracked. */
    UNKNOWN
  }

  /**
   * One component of a key.
   *
   * @param columnId the column, or 0 for a functional part
   * @param prefixLength the leading characters or bytes that are indexed, or 0 for all
   * @param expression the SQL of a functional part; a stand-in table has none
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

  public IndexDefinition(
      String name, Kind kind, List<KeyPart> parts, String comment, boolean visible) {
    this(name, kind, parts, comment, visible, Origin.USER);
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
    writer.writeByte(origin.ordinal() << 1 | (visible ? 1 : 0));
  }

  static IndexDefinition decode(ByteReader reader) {
    String name = reader.readString();
    Kind kind = Decoding.readEnum(Kind.class, reader);
    List<KeyPart> parts = reader.readList(KeyPart::decode);
    String comment = reader.readString();
    int flags = reader.readByte();
    if (flags >> 1 >= Origin.values().length) {
      throw new MalformedDataException("invalid index flags " + flags);
    }
    return new IndexDefinition(
        name, kind, parts, comment, (flags & 1) != 0, Origin.values()[flags >> 1]);
  }
}
