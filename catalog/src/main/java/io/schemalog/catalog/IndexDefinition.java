package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An index. The primary key is the index of kind {@code PRIMARY}, named {@link #PRIMARY_NAME}.
 *
 * @param parser the {@code WITH PARSER} of a FULLTEXT index in lower case, or empty
 */
public record IndexDefinition(
    String name,
    Kind kind,
    List<KeyPart> parts,
    String comment,
    boolean visible,
    Origin origin,
    String parser) {
  public static final String PRIMARY_NAME = "PRIMARY";

  /** The encoded comment ends with the parser, so that release 0.4.0 reads and keeps it. */
  private static final String PARSER_SEPARATOR = "\0WITH PARSER ";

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

  public IndexDefinition(
      String name, Kind kind, List<KeyPart> parts, String comment, boolean visible, Origin origin) {
    this(name, kind, parts, comment, visible, origin, "");
  }

  /** Returns a visible index over whole columns in ascending order. */
  public static IndexDefinition of(String name, Kind kind, int... columnIds) {
    return new IndexDefinition(
        name, kind, Arrays.stream(columnIds).mapToObj(KeyPart::of).toList(), "", true);
  }

  public static IndexDefinition primaryKey(int... columnIds) {
    return of(PRIMARY_NAME, Kind.PRIMARY, columnIds);
  }

  public IndexDefinition withParts(List<KeyPart> newParts) {
    return new IndexDefinition(name, kind, newParts, comment, visible, origin, parser);
  }

  public IndexDefinition withVisible(boolean newVisible) {
    return new IndexDefinition(name, kind, parts, comment, newVisible, origin, parser);
  }

  public IndexDefinition withOrigin(Origin newOrigin) {
    return new IndexDefinition(name, kind, parts, comment, visible, newOrigin, parser);
  }

  public boolean isUnique() {
    return kind == Kind.PRIMARY || kind == Kind.UNIQUE;
  }

  void encode(ByteWriter writer) {
    writer.writeString(name);
    writer.writeString(kind.name());
    writer.writeList(parts, KeyPart::encode);
    writer.writeString(parser.isEmpty() ? comment : comment + PARSER_SEPARATOR + parser);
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
    int end = kind == Kind.FULLTEXT ? comment.lastIndexOf(PARSER_SEPARATOR) : -1;
    String parser = end < 0 ? "" : comment.substring(end + PARSER_SEPARATOR.length());
    return new IndexDefinition(
        name,
        kind,
        parts,
        parser.isEmpty() ? comment : comment.substring(0, end),
        (flags & 1) != 0,
        Origin.values()[flags >> 1],
        parser);
  }
}
