package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The Java representation of SQL values, and its self-describing encoding for defaults, literals
 * and parameters. Rows use the positional encoding of {@code io.schemalog.catalog.row}.
 *
 * <ul>
 *   <li>NULL: {@code null}
 *   <li>integers, BIT, YEAR: {@link Long}, or {@link BigDecimal} above {@link Long#MAX_VALUE}
 *   <li>DECIMAL: {@link BigDecimal} at the type's scale
 *   <li>FLOAT: {@link Float}; DOUBLE: {@link Double}
 *   <li>CHAR, VARCHAR, TEXT, normalized JSON, an ENUM label, comma-separated SET labels: {@link
 *       String}
 *   <li>BINARY, VARBINARY, BLOB: {@code byte[]}, never modified
 *   <li>DATE: {@link LocalDate}; TIME: {@link Duration}; DATETIME, TIMESTAMP (UTC): {@link
 *       LocalDateTime}
 *   <li>one of MySQL's {@link io.schemalog.catalog.value.ZeroDates}: its {@link String}
 * </ul>
 */
public final class Values {
  public static final long MICROS_PER_SECOND = 1_000_000;

  /** Bounds the work that a decoded exponent can cause. */
  private static final int MAX_DECIMAL_SCALE = 1024;

  private Values() {}

  /** Returns the value of 64 bits read as an unsigned integer. */
  public static Object fromUnsignedBits(long bits) {
    return bits >= 0 ? (Object) bits : new BigDecimal(Long.toUnsignedString(bits));
  }

  /** Returns {@code value} as a Long, or as a BigDecimal if it does not fit one. */
  public static Number fromInteger(BigInteger value) {
    return value.bitLength() < Long.SIZE ? Long.valueOf(value.longValue()) : new BigDecimal(value);
  }

  public static long toEpochMicros(LocalDateTime value) {
    return value.toEpochSecond(ZoneOffset.UTC) * MICROS_PER_SECOND
        + value.get(ChronoField.MICRO_OF_SECOND);
  }

  public static LocalDateTime fromEpochMicros(long micros) {
    return LocalDateTime.ofEpochSecond(
        Math.floorDiv(micros, MICROS_PER_SECOND),
        (int) Math.floorMod(micros, MICROS_PER_SECOND) * 1000,
        ZoneOffset.UTC);
  }

  public static long toMicros(Duration value) {
    return TimeUnit.MICROSECONDS.convert(value);
  }

  public static Duration fromMicros(long micros) {
    return Duration.of(micros, ChronoUnit.MICROS);
  }

  /** Returns a hash code consistent with {@link Objects#deepEquals}. */
  public static int computeHashCode(@Nullable Object value) {
    return value instanceof byte[] bytes ? Arrays.hashCode(bytes) : Objects.hashCode(value);
  }

  public static void encode(@Nullable Object value, ByteWriter writer) {
    switch (value) {
      case null -> writer.writeByte(0);
      case Long number -> encodeInteger(1, number, writer);
      case BigDecimal number -> {
        encodeInteger(2, number.scale(), writer);
        writer.writeBytes(number.unscaledValue().toByteArray());
      }
      case Float number -> {
        writer.writeByte(3);
        writer.writeInt(Float.floatToIntBits(number));
      }
      case Double number -> {
        writer.writeByte(4);
        writer.writeLong(Double.doubleToLongBits(number));
      }
      case String text -> {
        writer.writeByte(5);
        writer.writeString(text);
      }
      case byte[] bytes -> {
        writer.writeByte(6);
        writer.writeBytes(bytes);
      }
      case LocalDate date -> encodeInteger(7, date.toEpochDay(), writer);
      case Duration time -> encodeInteger(8, toMicros(time), writer);
      case LocalDateTime dateTime -> encodeInteger(9, toEpochMicros(dateTime), writer);
      default -> throw new IllegalArgumentException("not a SQL value: " + value.getClass());
    }
  }

  public static @Nullable Object decode(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case 0 -> null;
      case 1 -> Long.valueOf(reader.readSignedVarLong());
      case 2 -> decodeDecimal(reader);
      case 3 -> Float.valueOf(Float.intBitsToFloat(reader.readInt()));
      case 4 -> Double.valueOf(Double.longBitsToDouble(reader.readLong()));
      case 5 -> reader.readString();
      case 6 -> reader.readBytes();
      case 7 -> Decoding.check(() -> LocalDate.ofEpochDay(reader.readSignedVarLong()));
      case 8 -> fromMicros(reader.readSignedVarLong());
      case 9 -> fromEpochMicros(reader.readSignedVarLong());
      default -> throw new MalformedDataException("unknown value tag " + tag);
    };
  }

  static Object decodeNonNull(ByteReader reader) {
    Object value = decode(reader);
    if (value == null) {
      throw new MalformedDataException("expected a value, found NULL");
    }
    return value;
  }

  private static void encodeInteger(int tag, long value, ByteWriter writer) {
    writer.writeByte(tag);
    writer.writeSignedVarLong(value);
  }

  private static BigDecimal decodeDecimal(ByteReader reader) {
    long scale = reader.readSignedVarLong();
    if (scale < -MAX_DECIMAL_SCALE || scale > MAX_DECIMAL_SCALE) {
      throw new MalformedDataException("decimal scale " + scale + " is out of range");
    }
    return Decoding.check(() -> new BigDecimal(new BigInteger(reader.readBytes()), (int) scale));
  }

  public static long maxUnsigned(long first, long second) {
    return Long.compareUnsigned(first, second) >= 0 ? first : second;
  }
}
