package io.schemalog.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.mysql.wire.FieldType;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketReader;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The columns of the current result set and the values of its current row, in the text or binary
 * protocol. One instance is reused for every result of a connection.
 */
public final class ResultRow {
  private static final int MAX_COLUMN_COUNT = 4096;
  private static final int NULL_LENGTH = -1;
  private static final int BINARY_NULL_BITMAP_OFFSET = 2;
  private static final String DATE_TIME_PATTERN = "0000-00-00 00:00:00";

  private final ByteWriter names = new ByteWriter();
  private int[] nameEnds = new int[0];
  private long[] nameHashes = new long[0];
  private int[] types = new int[0];
  private int[] offsets = new int[0];
  private int[] lengths = new int[0];
  private byte[] values = new byte[0];
  private int columnCount;
  private boolean binary;

  /** Returns the hash that {@link #getNameHash} gives for a column called {@code name}. */
  public static long hashName(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    return hashBytes(bytes, 0, bytes.length);
  }

  void beginResult(long columnCount, boolean binary) {
    if (columnCount < 1 || columnCount > MAX_COLUMN_COUNT) {
      throw new MalformedDataException("invalid column count " + columnCount);
    }
    this.columnCount = (int) columnCount;
    this.binary = binary;
    names.clear();
    if (columnCount > types.length) {
      nameEnds = new int[this.columnCount];
      nameHashes = new long[this.columnCount];
      types = new int[this.columnCount];
      offsets = new int[this.columnCount];
      lengths = new int[this.columnCount];
    }
  }

  void decodeColumn(int column, PacketReader packet) {
    // Catalog, database, table and original table precede the name.
    for (int field = 0; field < 4; field++) {
      packet.skip(packet.readLength());
    }
    int length = packet.readLength();
    int offset = packet.skip(length);
    names.writeRaw(packet.array(), offset, length);
    nameEnds[column] = names.size();
    nameHashes[column] = hashBytes(packet.array(), offset, length);
    packet.skip(packet.readLength());
    packet.skip(7); // Length of the fixed fields, collation, display width.
    types[column] = packet.readInt1();
  }

  void decodeValues(PacketReader packet) {
    values = packet.array();
    int bitmapOffset =
        binary ? packet.skip(1 + (columnCount + BINARY_NULL_BITMAP_OFFSET + 7) / 8) + 1 : 0;
    for (int column = 0; column < columnCount; column++) {
      int bit = column + BINARY_NULL_BITMAP_OFFSET;
      if (binary
          ? (values[bitmapOffset + bit / 8] & (1 << (bit % 8))) != 0
          : packet.peekInt1() == Marker.NULL) {
        packet.skip(binary ? 0 : 1);
        lengths[column] = NULL_LENGTH;
        continue;
      }
      int width = getBinaryIntegerWidth(column);
      lengths[column] = width > 0 ? width : packet.readLength();
      offsets[column] = packet.skip(lengths[column]);
    }
    if (packet.remaining() > 0) {
      throw new MalformedDataException("row has more values than its " + columnCount + " columns");
    }
  }

  public int getColumnCount() {
    return columnCount;
  }

  public String getName(int column) {
    int start = column == 0 ? 0 : nameEnds[column - 1];
    return new String(names.array(), start, nameEnds[column] - start, UTF_8);
  }

  /** Returns a 64-bit hash of the column's name, for look-ups that allocate nothing. */
  public long getNameHash(int column) {
    return nameHashes[column];
  }

  /** Returns the value of a column that holds non-negative integers. */
  public long getInteger(int column) {
    if (lengths[column] == NULL_LENGTH) {
      return Digits.NOT_A_NUMBER;
    }
    return getBinaryIntegerWidth(column) > 0
        ? readLittleEndian(offsets[column], lengths[column])
        : Digits.parse(values, offsets[column], lengths[column]);
  }

  /** Returns 100 times a non-negative decimal with two fractional digits. */
  public long getHundredths(int column) {
    int point = offsets[column] + lengths[column] - 3;
    if (lengths[column] < 4 || values[point] != '.') {
      return Digits.NOT_A_NUMBER;
    }
    long whole = Digits.parse(values, offsets[column], lengths[column] - 3);
    long fraction = Digits.parse(values, point + 1, 2);
    return whole < 0 || fraction < 0 ? Digits.NOT_A_NUMBER : whole * 100 + fraction;
  }

  /** Returns the integer that follows {@code prefix} in a string. */
  public long getIntegerAfter(int column, byte[] prefix) {
    return Digits.parseAfterPrefix(values, offsets[column], lengths[column], prefix);
  }

  /** Returns a DATETIME without fractional seconds as the decimal number YYYYMMDDhhmmss. */
  public long getDateTimeDigits(int column) {
    int offset = offsets[column];
    long digits = 0;
    if (isBinaryDateTime(column) && lengths[column] >= 4) {
      // Trailing zero fields are omitted.
      digits = readLittleEndian(offset, 2);
      for (int field = 2; field < 7; field++) {
        digits = digits * 100 + (field < lengths[column] ? values[offset + field] : 0);
      }
      return digits;
    }
    if (lengths[column] != DATE_TIME_PATTERN.length()) {
      return Digits.NOT_A_NUMBER;
    }
    for (int index = 0; index < lengths[column]; index++) {
      if (DATE_TIME_PATTERN.charAt(index) == '0') {
        digits = digits * 10 + (values[offset + index] - '0');
      } else if (DATE_TIME_PATTERN.charAt(index) != values[offset + index]) {
        return Digits.NOT_A_NUMBER;
      }
    }
    return digits;
  }

  /** Returns the value as text, and the word NULL for NULL. */
  public String getText(int column) {
    if (lengths[column] == NULL_LENGTH) {
      return "NULL";
    }
    if (getBinaryIntegerWidth(column) > 0) {
      return Long.toString(getInteger(column));
    }
    return isBinaryDateTime(column)
        ? Long.toString(getDateTimeDigits(column))
        : new String(values, offsets[column], lengths[column], UTF_8);
  }

  @Override
  public String toString() {
    return IntStream.range(0, columnCount)
        .mapToObj(column -> getName(column) + "=" + getText(column))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private boolean isBinaryDateTime(int column) {
    return binary && (types[column] == FieldType.DATETIME || types[column] == FieldType.TIMESTAMP);
  }

  /** Returns 0 for a value that is length-encoded. */
  private int getBinaryIntegerWidth(int column) {
    if (!binary) {
      return 0;
    }
    return switch (types[column]) {
      case FieldType.TINY -> 1;
      case FieldType.SHORT, FieldType.YEAR -> 2;
      case FieldType.LONG, FieldType.INT24 -> 4;
      case FieldType.LONGLONG -> 8;
      default -> 0;
    };
  }

  private long readLittleEndian(int offset, int length) {
    long value = 0;
    for (int index = offset + length - 1; index >= offset; index--) {
      value = value << 8 | (values[index] & 0xFF);
    }
    return value;
  }

  /** FNV-1a. */
  private static long hashBytes(byte[] bytes, int offset, int length) {
    long hash = 0xCBF29CE484222325L;
    for (int index = offset; index < offset + length; index++) {
      hash = (hash ^ bytes[index]) * 0x100000001B3L;
    }
    return hash;
  }
}
