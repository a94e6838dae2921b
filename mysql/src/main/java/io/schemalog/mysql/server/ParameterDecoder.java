package io.schemalog.mysql.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.Values;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.mysql.wire.FieldType;
import io.schemalog.mysql.wire.PacketReader;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ValueRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes the binary protocol's parameters to the representation of {@link Values}. */
final class ParameterDecoder {
  static final int UNSIGNED_FLAG = 0x8000;
  static final int TYPE_MASK = 0xFF;

  /** Bounds the digits and the exponent of a decimal, and so the work of rescaling it. */
  private static final int MAX_DECIMAL_LENGTH = 400;

  private ParameterDecoder() {}

  /** Reads a value whose {@code type} is a {@link FieldType} with the unsigned flag. */
  static @Nullable Object readValue(int type, PacketReader packet, ClientConnection connection) {
    return switch (type & TYPE_MASK) {
      case FieldType.NULL -> null;
      case FieldType.TINY -> readInteger(type, 1, packet);
      case FieldType.SHORT, FieldType.YEAR -> readInteger(type, 2, packet);
      case FieldType.LONG, FieldType.INT24 -> readInteger(type, 4, packet);
      case FieldType.LONGLONG -> readInteger(type, 8, packet);
      case FieldType.FLOAT -> requireFinite(Float.intBitsToFloat(packet.readInt4()));
      case FieldType.DOUBLE -> requireFinite(Double.longBitsToDouble(packet.readInt8()));
      case FieldType.DECIMAL, FieldType.NEWDECIMAL ->
          parseDecimal(packet.readLengthEncodedString());
      case FieldType.DATE -> readDateTime(packet).toLocalDate();
      case FieldType.DATETIME, FieldType.TIMESTAMP -> readDateTime(packet);
      case FieldType.TIME -> readTime(packet);
      default -> {
        int length = packet.readLength();
        yield decodeString(type, packet.array(), packet.skip(length), length, connection);
      }
    };
  }

  /**
   * Returns a String, or the bytes if the type is binary or they are not valid text: some drivers
   * send binary data with a string type.
   */
  static Object decodeString(
      int type, byte[] array, int offset, int length, ClientConnection connection) {
    return switch (type & TYPE_MASK) {
      case FieldType.TINY_BLOB,
          FieldType.MEDIUM_BLOB,
          FieldType.LONG_BLOB,
          FieldType.BLOB,
          FieldType.VECTOR,
          FieldType.BIT ->
          Arrays.copyOfRange(array, offset, offset + length);
      case FieldType.VARCHAR,
          FieldType.VAR_STRING,
          FieldType.STRING,
          FieldType.ENUM,
          FieldType.SET,
          FieldType.JSON ->
          decodeText(array, offset, length, connection);
      default -> throw new MalformedDataException("unknown string type " + (type & TYPE_MASK));
    };
  }

  private static Object decodeText(
      byte[] array, int offset, int length, ClientConnection connection) {
    CharacterSet characterSet = connection.getStatementCharacterSet();
    String text = characterSet.decode(array, offset, length);
    if (!characterSet.isSameInUtf8(array, offset, length)) {
      connection.markStatementTranscoded();
    } else if (text.indexOf('\uFFFD') >= 0) {
      byte[] bytes = Arrays.copyOfRange(array, offset, offset + length);
      return Arrays.equals(bytes, text.getBytes(UTF_8)) ? text : bytes;
    }
    return text;
  }

  private static Object readInteger(int type, int byteCount, PacketReader packet) {
    long bits = packet.readInteger(byteCount);
    if ((type & UNSIGNED_FLAG) != 0) {
      return Values.fromUnsignedBits(bits);
    }
    int shift = Long.SIZE - Byte.SIZE * byteCount;
    return (bits << shift) >> shift;
  }

  private static Number requireFinite(Number value) {
    if (!Double.isFinite(value.doubleValue())) {
      throw new SqlException(SqlError.OUT_OF_RANGE, "Parameter " + value + " is not finite");
    }
    return value;
  }

  private static BigDecimal parseDecimal(String text) {
    try {
      BigDecimal value = text.length() > MAX_DECIMAL_LENGTH ? null : new BigDecimal(text);
      if (value == null || Math.abs((long) value.scale()) > MAX_DECIMAL_LENGTH) {
        throw new SqlException(
            SqlError.OUT_OF_RANGE,
            "Decimal parameter has more than " + MAX_DECIMAL_LENGTH + " digits");
      }
      return value.scale() < 0 ? value.setScale(0) : value;
    } catch (NumberFormatException e) {
      throw new SqlException(SqlError.INCORRECT_VALUE, "Incorrect decimal value: " + text, e);
    }
  }

  /** Trailing fields that are zero are omitted: the length is 0, 4, 7 or 11. */
  private static LocalDateTime readDateTime(PacketReader packet) {
    PacketReader fields = readPaddedFields(packet, 11);
    try {
      return LocalDateTime.of(
          ValueRange.of(0, 9999).checkValidIntValue(fields.readInt2(), ChronoField.YEAR),
          fields.readInt1(),
          fields.readInt1(),
          fields.readInt1(),
          fields.readInt1(),
          fields.readInt1(),
          readNanos(fields));
    } catch (DateTimeException e) {
      throw new SqlException(
          SqlError.TRUNCATED_WRONG_VALUE, "Incorrect datetime parameter: " + e.getMessage(), e);
    }
  }

  /** Trailing fields that are zero are omitted: the length is 0, 8 or 12. */
  private static Duration readTime(PacketReader packet) {
    PacketReader fields = readPaddedFields(packet, 12);
    boolean negative = fields.readInt1() != 0;
    Duration time =
        Duration.ofDays(fields.readInteger(4))
            .plusHours(fields.readInt1())
            .plusMinutes(fields.readInt1())
            .plusSeconds(fields.readInt1())
            .plusNanos(readNanos(fields));
    return negative ? time.negated() : time;
  }

  private static PacketReader readPaddedFields(PacketReader packet, int fullLength) {
    byte[] fields = packet.readLengthEncodedBytes();
    if (fields.length > fullLength) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED, "Temporal parameters with a time zone are not supported");
    }
    return new PacketReader(Arrays.copyOf(fields, fullLength), fullLength);
  }

  private static int readNanos(PacketReader fields) {
    long micros = fields.readInteger(4);
    if (micros >= Values.MICROS_PER_SECOND) {
      throw new MalformedDataException("microsecond field " + micros + " is out of range");
    }
    return (int) micros * 1000;
  }
}
