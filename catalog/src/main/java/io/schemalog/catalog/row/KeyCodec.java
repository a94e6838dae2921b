package io.schemalog.catalog.row;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the keys of one index so that unsigned byte order is ascending value order, NULL first.
 * Parts are prefix-free, so keys concatenate. An integer's encoding does not depend on its width.
 * ENUM and SET are ordered by label, so that redefining them moves no key. Immutable.
 */
public final class KeyCodec {
  private static final int NULL_TAG = 0;
  private static final int VALUE_TAG = 1;

  /** An integer's tag is this, plus its payload length if positive or minus it if negative. */
  private static final int ZERO_TAG = 0x80;

  private record Part(int ordinal, ColumnType type, int prefixLength) {}

  private final Part[] parts;

  private KeyCodec(Part[] parts) {
    this.parts = parts;
  }

  public static KeyCodec of(TableDefinition definition, IndexDefinition index) {
    return new KeyCodec(
        index.parts().stream()
            .map(part -> {
              int ordinal = definition.findOrdinalById(part.columnId());
              return new Part(ordinal, definition.columnTypes().get(ordinal), part.prefixLength());
            })
            .toArray(Part[]::new));
  }

  public byte[] encode(byte[] row) {
    ByteWriter writer = new ByteWriter(32);
    writeKey(row, writer);
    return writer.toByteArray();
  }

  /** Appends the key of {@code row} and returns whether any of its parts is NULL. */
  public boolean writeKey(byte[] row, ByteWriter writer) {
    return writeKey(new RowCursor().reset(row), writer);
  }

  /** Like {@link #writeKey(byte[], ByteWriter)}, for the row in {@code cursor}. */
  public boolean writeKey(RowCursor cursor, ByteWriter writer) {
    boolean hasNull = false;
    for (Part part : parts) {
      hasNull |= cursor.seek(part.ordinal()).isNull();
      writeField(cursor, part.type(), part.prefixLength(), writer);
    }
    return hasNull;
  }

  /** Appends one key part. {@code value} must have the Java representation of {@code type}. */
  public static void writePart(@Nullable Object value, ColumnType type, ByteWriter writer) {
    writePart(value, type, 0, writer);
  }

  /** Appends the first {@code prefixLength} characters or bytes as a key part; 0 means all. */
  public static void writePart(
      @Nullable Object value, ColumnType type, int prefixLength, ByteWriter writer) {
    if (value instanceof Long number && type.family() == TypeKind.Family.INTEGER) {
      int length = RowCodec.countPayloadBytes(number);
      writer.writeByte(number < 0 ? ZERO_TAG - length : ZERO_TAG + length);
      RowCodec.writePayload(number, length, writer);
      return;
    }
    ByteWriter field = new ByteWriter(48);
    RowCodec.writeValue(value, type, field);
    writeField(
        new RowCursor().reset(field.array(), 0, field.size()).next(), type, prefixLength, writer);
  }

  private static void writeField(
      RowCursor cursor, ColumnType type, int prefixLength, ByteWriter writer) {
    if (cursor.isNull()) {
      writer.writeByte(NULL_TAG);
      return;
    }
    int length = cursor.length();
    switch (type.family()) {
      case INTEGER, DECIMAL, BIT, YEAR, DATE, TIME, DATETIME -> {
        boolean negative = length > 0 && cursor.array()[cursor.offset()] < 0;
        writer.writeByte(negative ? ZERO_TAG - length : ZERO_TAG + length);
        writer.writeRaw(cursor.array(), cursor.offset(), length);
      }
      case FLOAT -> writeDouble(cursor.getFloat(), writer);
      case DOUBLE -> writeDouble(cursor.getDouble(), writer);
      case BYTES ->
          writeEscaped(cursor, prefixLength == 0 ? length : Math.min(length, prefixLength), writer);
      case STRING, ENUM, SET, JSON ->
          writeEscaped(
              cursor, prefixLength == 0 ? length : countPrefixBytes(cursor, prefixLength), writer);
    }
  }

  private static void writeDouble(double value, ByteWriter writer) {
    long bits = value == 0 ? 0 : Double.doubleToLongBits(value);
    writer.writeByte(VALUE_TAG);
    writer.writeLong(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE);
  }

  /** Writes each zero byte as 00 FF, and 00 00 as the terminator. */
  private static void writeEscaped(RowCursor cursor, int length, ByteWriter writer) {
    writer.writeByte(VALUE_TAG);
    for (int index = 0; index < length; index++) {
      byte next = cursor.array()[cursor.offset() + index];
      writer.writeByte(next);
      if (next == 0) {
        writer.writeByte(0xFF);
      }
    }
    writer.writeByte(0);
    writer.writeByte(0);
  }

  private static int countPrefixBytes(RowCursor cursor, int characterCount) {
    int remaining = characterCount;
    for (int index = 0; index < cursor.length(); index++) {
      boolean startsCharacter = (cursor.array()[cursor.offset() + index] & 0xC0) != 0x80;
      if (startsCharacter && remaining-- == 0) {
        return index;
      }
    }
    return cursor.length();
  }
}
