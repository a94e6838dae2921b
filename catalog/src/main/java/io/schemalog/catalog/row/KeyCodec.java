package io.schemalog.catalog.row;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.collation.Collator;
import io.schemalog.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the keys of one index so that unsigned byte order is ascending value order, NULL first.
 * Parts are prefix-free, so keys concatenate. An integer's encoding does not depend on its width.
 * Strings that are equal in their collation have one key. ENUM and SET are ordered by the bytes of
 * their labels, so that redefining them moves no key. Immutable.
 */
public final class KeyCodec {
  private static final int NULL_TAG = 0;
  private static final int VALUE_TAG = 1;

  /** An integer's tag is this, plus its payload length if positive or minus it if negative. */
  private static final int ZERO_TAG = 0x80;

  /**
   * One field of a key.
   *
   * @param prefixCountsWeights whether a string's prefix is of its weights, which keeps the key of
   *     equal strings equal, or of its characters, which defines a duplicate in MySQL
   */
  private record Part(
      int ordinal,
      ColumnType type,
      @Nullable Collator collator,
      int prefixLength,
      boolean prefixCountsWeights) {
    Part(int ordinal, ColumnType type, int prefixLength, boolean prefixCountsWeights) {
      this(ordinal, type, findCollator(type), prefixLength, prefixCountsWeights);
    }
  }

  private final Part[] parts;

  private KeyCodec(Part[] parts) {
    this.parts = parts;
  }

  public static KeyCodec of(TableDefinition definition, IndexDefinition index) {
    return new KeyCodec(
        index.parts().stream()
            .map(part -> {
              int ordinal = definition.findOrdinalById(part.columnId());
              ColumnType type = definition.columnTypes().get(ordinal);
              return new Part(ordinal, type, part.prefixLength(), !index.isUnique());
            })
            .toArray(Part[]::new));
  }

  /** Returns the codec whose keys are equal for the rows of {@code types} that DISTINCT merges. */
  public static KeyCodec ofAllFields(List<ColumnType> types) {
    return new KeyCodec(
        IntStream.range(0, types.size())
            .mapToObj(ordinal -> new Part(ordinal, types.get(ordinal), 0, false))
            .toArray(Part[]::new));
  }

  /** Returns whether a value that both types encode alike in a row also has one key and shard. */
  public static boolean hasSameOrder(ColumnType first, ColumnType second) {
    return Objects.equals(findCollator(first), findCollator(second));
  }

  /**
   * Returns whether {@link #writePart} gives the keys that {@code index} has for {@code part}. It
   * does not for a unique prefix in which {@code ßa} and {@code ssa} are equal but cut differently.
   */
  public static boolean isSearchable(
      TableDefinition definition, IndexDefinition index, IndexDefinition.KeyPart part) {
    if (part.prefixLength() == 0 || !index.isUnique()) {
      return true;
    }
    Collator collator =
        findCollator(definition.columnTypes().get(definition.findOrdinalById(part.columnId())));
    return collator == null || !collator.hasExpansions();
  }

  /** Returns null if the keys of {@code type} are not made of collation weights. */
  static @Nullable Collator findCollator(ColumnType type) {
    Collator collator = type.family() == TypeKind.Family.STRING ? type.findCollator() : null;
    return Collator.CODE_POINT.equals(collator) ? null : collator;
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
      writeField(cursor, part, writer);
    }
    return hasNull;
  }

  /** Returns the most bytes by which collation weights can lengthen the key of {@code cursor}. */
  public long computeMaxExpansion(RowCursor cursor) {
    long multibyteCharacterCount = 0;
    for (Part part : parts) {
      if (part.collator() != null && !cursor.seek(part.ordinal()).isNull()) {
        for (int index = 0; index < cursor.length(); index++) {
          multibyteCharacterCount +=
              (cursor.array()[cursor.offset() + index] & 0xC0) == 0xC0 ? 1 : 0;
        }
      }
    }
    return multibyteCharacterCount * Collator.MAX_KEY_BYTES_PER_CHARACTER;
  }

  /** Returns whether two rows that have one key also have identical strings in its parts. */
  public boolean hasSameSpelling(byte[] first, byte[] second) {
    for (Part part : parts) {
      if ((part.collator() != null || part.prefixLength() > 0)
          && !Arrays.equals(
              new RowCursor().reset(first).seek(part.ordinal()).getBytes(),
              new RowCursor().reset(second).seek(part.ordinal()).getBytes())) {
        return false;
      }
    }
    return true;
  }

  /** Appends one key part. {@code value} must have the Java representation of {@code type}. */
  public static void writePart(@Nullable Object value, ColumnType type, ByteWriter writer) {
    writePart(value, type, 0, writer);
  }

  /** Appends the first {@code prefixLength} weights or bytes as a key part; 0 means all. */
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
        new RowCursor().reset(field.array(), 0, field.size()).next(),
        new Part(0, type, prefixLength, true),
        writer);
  }

  private static void writeField(RowCursor cursor, Part part, ByteWriter writer) {
    if (cursor.isNull()) {
      writer.writeByte(NULL_TAG);
      return;
    }
    int length = cursor.length();
    int prefixLength = part.prefixLength();
    switch (part.type().family()) {
      case INTEGER, DECIMAL, BIT, YEAR, DATE, TIME, DATETIME -> {
        boolean negative = length > 0 && cursor.array()[cursor.offset()] < 0;
        writer.writeByte(negative ? ZERO_TAG - length : ZERO_TAG + length);
        writer.writeRaw(cursor.array(), cursor.offset(), length);
      }
      case FLOAT -> writeDouble(cursor.getFloat(), writer);
      case DOUBLE -> writeDouble(cursor.getDouble(), writer);
      case BYTES ->
          writeEscaped(cursor, prefixLength == 0 ? length : Math.min(length, prefixLength), writer);
      case STRING, ENUM, SET, JSON -> writeText(cursor, part, writer);
    }
  }

  private static void writeText(RowCursor cursor, Part part, ByteWriter writer) {
    Collator collator = part.collator();
    int prefixLength = part.prefixLength();
    boolean limitsWeights = prefixLength > 0 && collator != null && part.prefixCountsWeights();
    int length =
        prefixLength == 0 || limitsWeights
            ? cursor.length()
            : countPrefixBytes(cursor, prefixLength);
    if (collator == null) {
      writeEscaped(cursor, length, writer);
    } else {
      writer.writeByte(VALUE_TAG);
      int maxWeightCount = limitsWeights ? prefixLength : Integer.MAX_VALUE;
      collator.writeKey(cursor.array(), cursor.offset(), length, maxWeightCount, writer);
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
