package io.schemalog.kafka.record;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import org.jspecify.annotations.Nullable;

/** A sink's CHAR or VARCHAR column of {@code length} characters. */
record TextLimit(TypeKind kind, int length) {
  /** The JDBC sink creates a longer VARCHAR as a TEXT type, without its default. */
  private static final int MAX_LENGTH = 16_383;

  /** {@link ColumnSchema} states a length only with a default. Other text becomes a LONGTEXT. */
  static @Nullable TextLimit findLimit(Column column) {
    TypeKind kind = column.type().kind();
    return (kind == TypeKind.CHAR || kind == TypeKind.VARCHAR)
            && column.type().length() <= MAX_LENGTH
            && !column.nullable()
            && column.defaultValue() instanceof ColumnDefault.Literal
        ? new TextLimit(kind, column.type().length())
        : null;
  }

  /** Returns null unless {@code text} is a result of {@link #format}. */
  static @Nullable TextLimit parse(String text) {
    int separatorIndex = text.indexOf(' ');
    return !text.startsWith("CHAR ") && !text.startsWith("VARCHAR ")
        ? null
        : new TextLimit(
            TypeKind.valueOf(text.substring(0, separatorIndex)),
            Integer.parseInt(text.substring(separatorIndex + 1)));
  }

  String format() {
    return kind.name() + " " + length;
  }

  boolean holdsType(ColumnType type) {
    return (type.kind() == kind || type.kind() == TypeKind.CHAR) && type.length() <= length;
  }

  boolean holdsValue(String value) {
    return value.codePointCount(0, value.length()) <= length
        && !(kind == TypeKind.CHAR && value.endsWith(" "));
  }

  /** MySQL refuses a value that is too long, unless the excess is ASCII white space. */
  boolean refusesValue(String value) {
    return value.codePoints().skip(length).anyMatch(c -> c != ' ' && (c < '\t' || c > '\r'));
  }
}
