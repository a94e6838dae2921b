package io.schemalog.router.merge;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.value.ValueText;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;
import io.schemalog.router.merge.ResultColumn.Family;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The two encodings of MySQL's rows. A value stays encoded, without its length, until it is used.
 */
enum Protocol {
  TEXT,
  BINARY;

  /** The first two bits of a binary row's NULL bitmap are unused. */
  private static final int BITMAP_OFFSET = 2;

  private static final int MAX_LONG_DIGITS = 18;

  /** Returns the values of a row's {@code payload}, in an array of at least {@code capacity}. */
  byte[] @Nullable [] splitRow(byte[] payload, List<ResultColumn> columns, int capacity) {
    byte[] @Nullable [] values = new byte[Math.max(capacity, columns.size())][];
    PacketReader row = new PacketReader(payload, payload.length);
    if (this == BINARY) {
      row.skip(1 + (columns.size() + BITMAP_OFFSET + 7) / 8);
    }
    for (int index = 0; index < columns.size(); index++) {
      int bit = index + BITMAP_OFFSET;
      if (this == TEXT && row.peekInt1() == Marker.NULL) {
        row.skip(1);
      } else if (this == TEXT || (payload[1 + bit / 8] & (1 << (bit % 8))) == 0) {
        int length = this == TEXT ? 0 : columns.get(index).getBinaryLength();
        values[index] = row.readRaw(length == 0 ? row.readLength() : length);
      }
    }
    return values;
  }

  /** Writes a packet with the first of {@code values}, one for each of {@code columns}. */
  void writeRow(byte[] @Nullable [] values, List<ResultColumn> columns, PacketWriter writer) {
    int bitmapOffset = writer.beginPacket().size() + 1;
    if (this == BINARY) {
      writer.writeZeros(1 + (columns.size() + BITMAP_OFFSET + 7) / 8);
    }
    for (int index = 0; index < columns.size(); index++) {
      byte[] value = values[index];
      if (value == null && this == TEXT) {
        writer.writeInt1(Marker.NULL);
      } else if (value == null) {
        writer.setBit(bitmapOffset, index + BITMAP_OFFSET);
      } else if (this == BINARY && columns.get(index).getBinaryLength() > 0) {
        writer.writeBytes(value);
      } else {
        writer.writeLengthEncodedBytes(value);
      }
    }
    writer.endPacket();
  }

  /**
   * Returns a {@code Long} or a {@code BigDecimal} for an exact number, and else a {@code Double}.
   */
  Number decodeNumber(ResultColumn column, byte[] value) {
    if (this == BINARY && !column.isDecimal()) {
      long bits = new PacketReader(value, value.length).readInteger(value.length);
      int unusedBitCount = Long.SIZE - Byte.SIZE * value.length;
      return switch (column.getFamily()) {
        case FLOAT -> Double.valueOf(Float.intBitsToFloat((int) bits));
        case DOUBLE -> Double.valueOf(Double.longBitsToDouble(bits));
        default ->
            column.isUnsigned()
                ? (Number) Values.fromUnsignedBits(bits)
                : Long.valueOf(bits << unusedBitCount >> unusedBitCount);
      };
    }
    String text = new String(value, US_ASCII);
    if (column.getFamily() != Family.EXACT) {
      return Double.valueOf(text);
    }
    if (column.isDecimal() || value.length > MAX_LONG_DIGITS) {
      return new BigDecimal(text);
    }
    return Long.valueOf(text);
  }

  /** Rounds {@code number} to the scale of {@code column}, an exact number or a {@code DOUBLE}. */
  byte[] encodeNumber(ResultColumn column, Number number) {
    if (column.getFamily() == Family.EXACT) {
      BigDecimal exact = toDecimal(number).setScale(column.getExactScale(), RoundingMode.HALF_UP);
      return this == TEXT || column.isDecimal()
          ? exact.toPlainString().getBytes(US_ASCII)
          : encodeBits(exact.longValue(), column.getBinaryLength());
    }
    double value = number.doubleValue();
    if (!Double.isFinite(value)) {
      throw new SqlException(
          SqlError.EXPRESSION_OUT_OF_RANGE,
          "DOUBLE value is out of range in '" + column.label() + "'");
    } else if (this == BINARY) {
      return encodeBits(Double.doubleToLongBits(value), Double.BYTES);
    } else if (column.scale() >= ResultColumn.UNFIXED_SCALE) {
      return ValueText.format(value).getBytes(US_ASCII);
    }
    BigDecimal shortest = BigDecimal.valueOf(value);
    return (shortest.scale() <= column.scale() ? shortest : new BigDecimal(value))
        .setScale(column.scale(), RoundingMode.HALF_EVEN)
        .toPlainString()
        .getBytes(US_ASCII);
  }

  /** Returns whether {@link #convert} changes values of {@code source}. */
  boolean needsConversion(ResultColumn source, ResultColumn target) {
    return switch (source.getFamily()) {
      case EXACT ->
          source.getExactScale() != target.getExactScale()
              || (this == BINARY && source.getBinaryLength() != target.getBinaryLength());
      case DOUBLE, DATETIME, TIME -> this == TEXT && source.scale() != target.scale();
      default -> false;
    };
  }

  /** Returns {@code value} in a type of the same family that has all its digits. */
  byte[] convert(byte[] value, ResultColumn source, ResultColumn target) {
    if (!needsConversion(source, target)) {
      return value;
    } else if (source.getFamily() == Family.EXACT || source.getFamily() == Family.DOUBLE) {
      return encodeNumber(target, decodeNumber(source, value));
    }
    String text = new String(value, US_ASCII) + (source.scale() == 0 ? "." : "");
    return (text + "0".repeat(target.scale() - source.scale())).getBytes(US_ASCII);
  }

  static BigDecimal toDecimal(Number exact) {
    return exact instanceof BigDecimal decimal ? decimal : BigDecimal.valueOf(exact.longValue());
  }

  private static byte[] encodeBits(long bits, int length) {
    return Arrays.copyOf(new PacketWriter(Long.BYTES).writeInt8(bits).toByteArray(), length);
  }
}
