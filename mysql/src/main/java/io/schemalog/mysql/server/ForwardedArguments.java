package io.schemalog.mysql.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.codec.ByteWriter;
import io.schemalog.mysql.wire.FieldType;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of one execution, for a server that interprets them itself. It copies their
 * encoding, and decodes only those that can select a shard.
 */
final class ForwardedArguments {
  /** No index, and so no sharding column, has longer values. */
  private static final int MAX_DECODED_LENGTH = 4096;

  private static final Object UNDECODED = new Object();

  private final PacketWriter encoded;
  private final @Nullable Object[] values;

  /** Begins the encoding with the NULL bitmap, all clear, and the types. */
  ForwardedArguments(int count, int @Nullable [] types, int valueLength) {
    this.values = new Object[count];
    this.encoded = new PacketWriter(3 * count + 1 + valueLength);
    if (count > 0) {
      encoded.writeZeros((count + 7) / 8).writeInt1(1);
      for (int index = 0; index < count; index++) {
        encoded.writeInt2(types == null ? FieldType.NULL : types[index]);
      }
    }
  }

  void addNull(int index) {
    encoded.setBit(0, index);
  }

  void addLongData(int index, int type, ByteWriter data, CharacterSet characterSet) {
    if (!isString(type)) {
      throw new SqlException(
          SqlError.WRONG_ARGUMENTS, "Long data for parameter " + index + ", which is no string");
    }
    encoded.writeLengthEncodedBytes(data.array(), 0, data.size());
    values[index] = decodeString(type, data.array(), 0, data.size(), characterSet);
  }

  void addValue(int index, int type, PacketReader packet, ClientConnection connection) {
    int offset = packet.position();
    switch (type & ParameterDecoder.TYPE_MASK) {
      case FieldType.NULL -> addNull(index);
      case FieldType.TINY, FieldType.SHORT, FieldType.LONG, FieldType.LONGLONG ->
          values[index] = ParameterDecoder.readValue(type, packet, connection);
      case FieldType.FLOAT -> values[index] = (double) Float.intBitsToFloat(packet.readInt4());
      case FieldType.DOUBLE -> values[index] = Double.longBitsToDouble(packet.readInt8());
      // MySQL would read the values that follow at other offsets than the protocol defines.
      case FieldType.YEAR, FieldType.INT24 ->
          throw new SqlException(
              SqlError.WRONG_ARGUMENTS,
              "Parameter " + index + " has a type that MySQL does not accept");
      default -> {
        int length = packet.readLength();
        values[index] =
            decodeString(
                type,
                packet.array(),
                packet.skip(length),
                length,
                connection.getStatementCharacterSet());
      }
    }
    encoded.writeBytes(packet.array(), offset, packet.position() - offset);
  }

  @Nullable Object[] getValues() {
    return values;
  }

  byte[] getEncoding() {
    return encoded.toByteArray();
  }

  private static boolean isString(int type) {
    return (type & ParameterDecoder.TYPE_MASK) >= FieldType.TINY_BLOB
        || (type & ParameterDecoder.TYPE_MASK) == FieldType.VARCHAR;
  }

  private static Object decodeString(
      int type, byte[] array, int offset, int length, CharacterSet characterSet) {
    if (length > MAX_DECODED_LENGTH) {
      return UNDECODED;
    }
    return switch (type & ParameterDecoder.TYPE_MASK) {
      case FieldType.TINY_BLOB, FieldType.MEDIUM_BLOB, FieldType.LONG_BLOB, FieldType.BLOB ->
          Arrays.copyOfRange(array, offset, offset + length);
      case FieldType.VARCHAR, FieldType.VAR_STRING, FieldType.STRING ->
          characterSet.decodeLeniently(array, offset, length);
      case FieldType.DECIMAL, FieldType.NEWDECIMAL -> {
        String text = new String(array, offset, length, ISO_8859_1);
        yield text.matches("-?\\d{1,30}(\\.\\d{1,30})?") ? new BigDecimal(text) : UNDECODED;
      }
      default -> UNDECODED;
    };
  }
}
