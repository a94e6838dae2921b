package io.schemalog.catalog.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.value.ZeroDates;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows. A row is its fields, concatenated. A field is a variable-length header, 0 for NULL
 * and otherwise the payload's length plus one, and the payload:
 *
 * <ul>
 *   <li>integers, BIT, YEAR, unscaled DECIMAL, DATE (epoch day), TIME and DATETIME (microseconds):
 *       the shortest big-endian two's complement, which is empty for 0
 *   <li>FLOAT and DOUBLE: the IEEE 754 bits, as such an integer
 *   <li>text, JSON, ENUM and SET labels: UTF-8; binary strings: their bytes
 * </ul>
 *
 * <p>So fields are skipped and copied without their types, and widening a type or reordering an
 * ENUM's labels changes no byte.
 */
public final class RowCodec {
  private RowCodec() {}

  /** Encodes {@code values}, which must already be coerced to {@code types}. */
  public static byte[] encode(List<ColumnType> types, @Nullable Object[] values) {
    if (values.length != types.size()) {
      throw new IllegalArgumentException(
          "expected " + types.size() + " values, found " + values.length);
    }
    ByteWriter writer = new ByteWriter();
    for (int ordinal = 0; ordinal < values.length; ordinal++) {
      writeValue(values[ordinal], types.get(ordinal), writer);
    }
    return writer.finish();
  }

  public static @Nullable Object[] decode(List<ColumnType> types, byte[] row) {
    RowCursor cursor = new RowCursor().reset(row);
    @Nullable Object[] values = new Object[types.size()];
    for (int ordinal = 0; ordinal < values.length; ordinal++) {
      values[ordinal] = cursor.next().getValue(types.get(ordinal));
    }
    if (cursor.hasNext()) {
      throw new MalformedDataException("row has more than " + types.size() + " fields");
    }
    return values;
  }

  /** Writes one field. {@code value} must have the Java representation of {@code type}. */
  public static void writeValue(@Nullable Object value, ColumnType type, ByteWriter writer) {
    if (value == null) {
      writeNull(writer);
      return;
    }
    switch (type.family()) {
      case INTEGER, BIT, YEAR, DECIMAL -> writeExact(value, type.scale(), writer);
      case FLOAT -> writeLong(Float.floatToIntBits((Float) value), writer);
      case DOUBLE -> writeLong(Double.doubleToLongBits((Double) value), writer);
      case STRING, ENUM, SET, JSON -> writeBytes(((String) value).getBytes(UTF_8), writer);
      case BYTES -> writeBytes((byte[]) value, writer);
      case DATE, DATETIME -> writeLong(toDateField(value, type), writer);
      case TIME -> writeLong(Values.toMicros((Duration) value), writer);
    }
  }

  private static long toDateField(Object value, ColumnType type) {
    return switch (value) {
      case LocalDate date -> date.toEpochDay();
      case LocalDateTime dateTime -> Values.toEpochMicros(dateTime);
      default -> ZeroDates.parseField((String) value, type);
    };
  }

  public static void writeNull(ByteWriter writer) {
    writer.writeByte(0);
  }

  public static void writeLong(long value, ByteWriter writer) {
    int length = countPayloadBytes(value);
    writer.writeByte(length + 1);
    writePayload(value, length, writer);
  }

  public static void writeBytes(byte[] bytes, ByteWriter writer) {
    writer.writeVarInt(bytes.length + 1);
    writer.writeRaw(bytes);
  }

  static int countPayloadBytes(long value) {
    return value == 0
        ? 0
        : (Long.SIZE - Long.numberOfLeadingZeros(value ^ (value >> 63))) / Byte.SIZE + 1;
  }

  static void writePayload(long value, int length, ByteWriter writer) {
    int end = writer.size() + length;
    writer.writeLong(value << (Byte.SIZE * (Long.BYTES - length)));
    writer.truncate(end);
  }

  private static void writeExact(Object value, int scale, ByteWriter writer) {
    if (value instanceof Long number && scale == 0) {
      writeLong(number, writer);
      return;
    }
    BigDecimal decimal =
        value instanceof Long number ? BigDecimal.valueOf(number) : (BigDecimal) value;
    BigInteger unscaled = decimal.setScale(scale, RoundingMode.UNNECESSARY).unscaledValue();
    if (unscaled.bitLength() < Long.SIZE) {
      writeLong(unscaled.longValue(), writer);
    } else {
      writeBytes(unscaled.toByteArray(), writer);
    }
  }
}
