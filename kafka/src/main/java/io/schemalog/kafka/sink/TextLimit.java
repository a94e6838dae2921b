package io.schemalog.kafka.sink;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A sink's CHAR column, which {@code isPadded}, or VARCHAR column of {@code length} characters. */
public record TextLimit(boolean isPadded, int length) {
  /** The JDBC sink creates a longer VARCHAR as a TEXT type, without its default. */
  private static final int MAX_LENGTH = 16_383;

  static @Nullable TextLimit findDeclared(ColumnType type) {
    return (type.kind() == TypeKind.CHAR || type.kind() == TypeKind.VARCHAR)
            && type.length() <= MAX_LENGTH
        ? new TextLimit(type.kind() == TypeKind.CHAR, type.length())
        : null;
  }

  /** A record states a length only with a default. Other text becomes a LONGTEXT. */
  static @Nullable TextLimit findStated(Column column) {
    return SinkColumns.hasSchemaDefault(column) ? findDeclared(column.type()) : null;
  }

  ColumnType toType() {
    return ColumnType.of(isPadded ? TypeKind.CHAR : TypeKind.VARCHAR, length, 0);
  }

  /** Returns the smallest limit that holds the values of this one and of {@code other}. */
  TextLimit mergeWith(TextLimit other) {
    return new TextLimit(isPadded && other.isPadded, Math.max(length, other.length));
  }

  boolean holdsType(ColumnType type) {
    TextLimit other = findDeclared(type);
    return other != null && equals(mergeWith(other));
  }

  /** MySQL refuses a value that is too long, unless the excess is ASCII white space. */
  boolean cutsValue(String value) {
    return !value.isEmpty()
        && isWhiteSpace(value.charAt(value.length() - 1))
        && value.codePoints().skip(length).allMatch(TextLimit::isWhiteSpace)
        && (value.codePointCount(0, value.length()) > length || (isPadded && value.endsWith(" ")));
  }

  void encode(ByteWriter writer) {
    writer.writeBoolean(isPadded);
    writer.writeVarInt(length);
  }

  static TextLimit decode(ByteReader reader) {
    return new TextLimit(reader.readBoolean(), reader.readVarInt());
  }

  private static boolean isWhiteSpace(int codePoint) {
    return codePoint == ' ' || (codePoint >= '\t' && codePoint <= '\r');
  }
}
