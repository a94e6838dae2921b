package io.schemalog.router.merge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.mysql.wire.ColumnFlag;
import io.schemalog.mysql.wire.FieldType;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A column definition of a MySQL result.
 *
 * @param names the packet through the column's original name, one character for each byte
 * @param identity its table's alias and its label
 */
record ResultColumn(
    String names,
    String identity,
    String label,
    int collationId,
    long length,
    int type,
    int flags,
    int scale) {
  /** The scale of a {@code DOUBLE} that shows as many digits as it needs. */
  static final int UNFIXED_SCALE = 31;

  private static final int BINARY_COLLATION_ID = 63;
  private static final int FIXED_FIELDS_LENGTH = 12;

  /** Types whose values can be compared with, and converted to, each other. */
  enum Family {
    EXACT,
    FLOAT,
    DOUBLE,
    DATE,
    DATETIME,
    TIME,
    STRING,
    NULL,
    /** {@code BIT}, JSON and geometries, which are only passed on. */
    OTHER
  }

  static ResultColumn decode(byte[] payload) {
    PacketReader packet = new PacketReader(payload, payload.length);
    byte[][] strings = new byte[6][];
    Arrays.setAll(strings, _ -> packet.readLengthEncodedBytes());
    String names = new String(payload, 0, packet.position(), ISO_8859_1);
    packet.skip(1);
    return new ResultColumn(
        names,
        new String(strings[2], ISO_8859_1) + '\0' + new String(strings[4], ISO_8859_1),
        new String(strings[4], UTF_8),
        packet.readInt2(),
        packet.readInteger(4),
        packet.readInt1(),
        packet.readInt2(),
        packet.readInt1());
  }

  /** Returns the column of a {@code COUNT}, whose {@code label} has a character for each byte. */
  static ResultColumn createCount(String label) {
    PacketWriter names = new PacketWriter().writeLengthEncodedBytes("def".getBytes(ISO_8859_1));
    names.writeZeros(3).writeLengthEncodedBytes(label.getBytes(ISO_8859_1)).writeZeros(1);
    return new ResultColumn(
        new String(names.toByteArray(), ISO_8859_1),
        label,
        label,
        BINARY_COLLATION_ID,
        /* length= */ 21,
        FieldType.LONGLONG,
        ColumnFlag.NOT_NULL | ColumnFlag.BINARY,
        /* scale= */ 0);
  }

  void writePacket(PacketWriter writer) {
    writer.beginPacket().writeBytes(names.getBytes(ISO_8859_1)).writeInt1(FIXED_FIELDS_LENGTH);
    writer.writeInt2(collationId).writeInteger(length, 4).writeInt1(type).writeInt2(flags);
    writer.writeInt1(scale).writeZeros(2).endPacket();
  }

  Family getFamily() {
    return switch (type) {
      case FieldType.TINY,
          FieldType.SHORT,
          FieldType.INT24,
          FieldType.LONG,
          FieldType.LONGLONG,
          FieldType.YEAR,
          FieldType.NEWDECIMAL ->
          Family.EXACT;
      case FieldType.FLOAT -> Family.FLOAT;
      case FieldType.DOUBLE -> Family.DOUBLE;
      case FieldType.DATE -> Family.DATE;
      case FieldType.DATETIME, FieldType.TIMESTAMP -> Family.DATETIME;
      case FieldType.TIME -> Family.TIME;
      case FieldType.NULL -> Family.NULL;
      default ->
          type == FieldType.VARCHAR || (type >= FieldType.ENUM && type <= FieldType.STRING)
              ? Family.STRING
              : Family.OTHER;
    };
  }

  /** Returns the length of a value in a binary row, or 0 if it has a prefix that gives it. */
  int getBinaryLength() {
    return getBinaryLength(type);
  }

  static int getBinaryLength(int type) {
    return switch (type) {
      case FieldType.TINY -> 1;
      case FieldType.SHORT, FieldType.YEAR -> 2;
      case FieldType.INT24, FieldType.LONG, FieldType.FLOAT -> 4;
      case FieldType.LONGLONG, FieldType.DOUBLE -> 8;
      default -> 0;
    };
  }

  boolean isUnsigned() {
    return (flags & ColumnFlag.UNSIGNED) != 0;
  }

  boolean isDecimal() {
    return type == FieldType.NEWDECIMAL;
  }

  /** Returns the number of digits after the point of an exact number. */
  int getExactScale() {
    return isDecimal() ? scale : 0;
  }

  boolean hasLabels() {
    return (flags & (ColumnFlag.ENUM | ColumnFlag.SET)) != 0;
  }

  /** Returns whether its values are bytes, or text that was not converted for the client. */
  boolean isBinary() {
    return collationId == BINARY_COLLATION_ID;
  }

  /** Returns the character set in which its text is sent, unless it is an uncommon one. */
  @Nullable String findCharacterSet() {
    return switch (collationId) {
      case 5, 8, 15, 31, 47, 48, 49, 94 -> "latin1";
      case 33, 76, 83 -> "utf8mb3";
      case 45, 46 -> "utf8mb4";
      default ->
          collationId >= 224 && collationId <= 323 && (collationId < 248 || collationId > 250)
              ? "utf8mb4"
              : collationId >= 192 && collationId <= 223 ? "utf8mb3" : null;
    };
  }

  /** Returns this column with a type that has the values of {@code other} too, if there is one. */
  @Nullable ResultColumn widen(ResultColumn other) {
    if (equals(other)) {
      return this;
    } else if (getFamily() != other.getFamily() || collationId != other.collationId) {
      return null;
    }
    ResultColumn wide =
        switch (getFamily()) {
          case EXACT -> widenExact(other);
          case FLOAT, DOUBLE -> scale == other.scale ? this : null;
          case DATETIME, TIME -> scale >= other.scale ? this : other;
          case DATE, NULL -> this;
          case STRING -> length >= other.length ? this : other;
          case OTHER ->
              type == other.type && (type != FieldType.BIT || length == other.length) ? this : null;
        };
    return wide == null
        ? null
        : new ResultColumn(
            names,
            identity,
            label,
            collationId,
            Math.max(wide.length, Math.max(length, other.length)),
            wide.type,
            wide.flags & ((flags & other.flags) | ~ColumnFlag.NOT_NULL),
            wide.scale);
  }

  private @Nullable ResultColumn widenExact(ResultColumn other) {
    if ((type == FieldType.YEAR) != (other.type == FieldType.YEAR)) {
      // A temporary table, which only some shards may use, stores YEAR(date) as an integer.
      ResultColumn integer = type == FieldType.YEAR ? other : this;
      return integer.getBinaryLength() >= Integer.BYTES ? integer : null;
    } else if (!isDecimal()
        && !other.isDecimal()
        && (hasRangeOf(other) || other.hasRangeOf(this))) {
      return hasRangeOf(other) ? this : other;
    }
    int wideScale = Math.max(getExactScale(), other.getExactScale());
    long wideLength =
        Math.max(length - getExactScale(), other.length - other.getExactScale()) + wideScale;
    return new ResultColumn(
        names,
        identity,
        label,
        collationId,
        wideLength
            + (isUnsigned() == other.isUnsigned()
                    && (getExactScale() > 0) == (other.getExactScale() > 0)
                ? 0
                : 1),
        FieldType.NEWDECIMAL,
        flags & other.flags,
        wideScale);
  }

  private boolean hasRangeOf(ResultColumn other) {
    return (!isUnsigned() || other.isUnsigned())
        && countMagnitudeBits() >= other.countMagnitudeBits();
  }

  private int countMagnitudeBits() {
    return Byte.SIZE * (type == FieldType.INT24 ? 3 : getBinaryLength()) - (isUnsigned() ? 0 : 1);
  }
}
