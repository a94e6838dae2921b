package io.schemalog.binlog.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.binlog.event.EventReader;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.TextDecoder;
import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.codec.ByteWriter;
import java.util.Arrays;

/** Transcodes the values of one column from row images to the row codec. */
final class FieldDecoder {
  private final ColumnType type;
  private final TypeKind kind;
  private final boolean isHidden;

  /** The bytes of a fixed-width value, or of a string's length. */
  private final int width;

  private final int[] decimalGroups;
  private final byte[][] labels;
  private final TextDecoder textDecoder;

  FieldDecoder(MappedColumn column, ServerFacts server) {
    type = column.type();
    isHidden = column.isHidden();
    kind = type.kind();
    labels = type.labels().stream().map(label -> label.getBytes(UTF_8)).toArray(byte[][]::new);
    width =
        switch (kind) {
          case BIT -> Math.ceilDiv(type.length(), Byte.SIZE);
          case CHAR, VARCHAR, BINARY, VARBINARY -> type.maxByteLength() > 255 ? 2 : 1;
          case ENUM -> labels.length > 255 ? 2 : 1;
          case SET -> labels.length > 32 ? 8 : Math.ceilDiv(labels.length, Byte.SIZE);
          case JSON -> 4;
          default -> kind.width();
        };
    decimalGroups =
        kind == TypeKind.DECIMAL
            ? PackedValues.listGroups(type.length(), type.scale())
            : new int[0];
    Collation collation = type.collation();
    textDecoder = collation == null ? TextDecoder.IDENTITY : server.getTextDecoder(collation);
  }

  /** Transcodes one value that is not NULL. {@code scratch} is overwritten. */
  void writeField(EventReader input, ByteWriter output, ByteWriter scratch) {
    switch (kind) {
      case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT -> {
        if (type.unsigned()) {
          writeUnsigned(input.readLittleEndian(width), output);
        } else {
          RowCodec.writeLong(input.readSigned(width), output);
        }
      }
      case BIT -> writeUnsigned(input.readBigEndian(width), output);
      case DECIMAL -> {
        if (type.length() <= PackedValues.MAX_SHORT_PRECISION) {
          RowCodec.writeLong(PackedValues.readShortDecimal(input, decimalGroups), output);
        } else {
          RowCodec.writeValue(
              Values.fromInteger(PackedValues.readDecimal(input, decimalGroups)),
              ColumnType.BIGINT,
              output);
        }
      }
      case FLOAT -> RowCodec.writeLong(input.readSigned(4), output);
      case DOUBLE -> RowCodec.writeLong(input.readLittleEndian(8), output);
      case DATE -> RowCodec.writeLong(PackedValues.readDate(input), output);
      case TIME -> RowCodec.writeLong(PackedValues.readTime(input, type.scale()), output);
      case DATETIME -> RowCodec.writeLong(PackedValues.readDateTime(input, type.scale()), output);
      case TIMESTAMP -> RowCodec.writeLong(PackedValues.readTimestamp(input, type.scale()), output);
      case YEAR -> {
        int year = input.readByte();
        RowCodec.writeLong(year == 0 ? 0 : 1900 + year, output);
      }
      case ENUM -> {
        // Outside strict mode, an invalid label is stored as number 0.
        int number = input.readSize(width);
        RowCodec.writeBytes(number == 0 ? new byte[0] : labels[number - 1], output);
      }
      case SET -> writeSet(input.readLittleEndian(width), output, scratch);
      case JSON -> {
        scratch.clear();
        BinaryJson.writeText(input.readSlice(input.readSize(width)), scratch);
        writePayload(scratch.array(), 0, scratch.size(), output);
      }
      // A row image omits the trailing zero bytes.
      case BINARY ->
          RowCodec.writeBytes(
              Arrays.copyOf(input.readRaw(input.readSize(width)), type.length()), output);
      case CHAR,
          VARCHAR,
          TINYTEXT,
          TEXT,
          MEDIUMTEXT,
          LONGTEXT,
          VARBINARY,
          TINYBLOB,
          BLOB,
          MEDIUMBLOB,
          LONGBLOB,
          SPATIAL,
          VECTOR ->
          writeString(input, output, scratch);
    }
  }

  /** Returns the bytes of the string or document at {@code input}, or -1 for another type. */
  int findEncodedLength(EventReader input) {
    return hasLengthPrefix()
        ? width
            + new EventReader(input.array(), input.position(), input.remaining()).readSize(width)
        : -1;
  }

  /** Returns the empty string unless the column has text. */
  String getCharset() {
    Collation collation = type.collation();
    return collation == null ? "" : collation.charset();
  }

  private boolean hasLengthPrefix() {
    return kind == TypeKind.JSON
        || kind == TypeKind.SPATIAL
        || type.family() == TypeKind.Family.STRING
        || type.family() == TypeKind.Family.BYTES;
  }

  boolean isHidden() {
    return isHidden;
  }

  boolean isJson() {
    return kind == TypeKind.JSON && !isHidden;
  }

  /** Transcodes a partial update of the JSON value at {@code oldOffset} in the same event. */
  void writePatchedJson(int oldOffset, EventReader input, ByteWriter output, ByteWriter scratch) {
    EventReader old = new EventReader(input.array(), oldOffset, input.position() - oldOffset);
    scratch.clear();
    JsonPatch.writeText(
        old.readSlice(old.readSize(width)), input.readSlice(input.readSize(width)), scratch);
    writePayload(scratch.array(), 0, scratch.size(), output);
  }

  private static void writePayload(byte[] bytes, int offset, int length, ByteWriter output) {
    output.writeVarInt(length + 1);
    output.writeRaw(bytes, offset, length);
  }

  private void writeString(EventReader input, ByteWriter output, ByteWriter scratch) {
    int length = input.readSize(width);
    int offset = input.skip(length);
    if (textDecoder.equals(TextDecoder.IDENTITY)) {
      writePayload(input.array(), offset, length, output);
    } else {
      scratch.clear();
      textDecoder.writeUtf8(input.array(), offset, length, scratch);
      writePayload(scratch.array(), 0, scratch.size(), output);
    }
  }

  private void writeSet(long members, ByteWriter output, ByteWriter scratch) {
    scratch.clear();
    for (long remaining = members; remaining != 0; remaining &= remaining - 1) {
      if (scratch.size() > 0) {
        scratch.writeByte(',');
      }
      scratch.writeRaw(labels[Long.numberOfTrailingZeros(remaining)]);
    }
    writePayload(scratch.array(), 0, scratch.size(), output);
  }

  private static void writeUnsigned(long bits, ByteWriter output) {
    if (bits >= 0) {
      RowCodec.writeLong(bits, output);
    } else {
      RowCodec.writeValue(Values.fromUnsignedBits(bits), ColumnType.BIGINT, output);
    }
  }
}
