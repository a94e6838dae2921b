package io.schemalog.binlog.row;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.schemalog.binlog.event.EventReader;
import io.schemalog.catalog.value.TextWriter;
import io.schemalog.catalog.value.ValueText;
import io.schemalog.catalog.value.ZeroDates;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.math.BigDecimal;
import java.util.Base64;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Converts MySQL's binary JSON to the text that MySQL sends its clients. */
final class BinaryJson {
  private static final int SMALL_OBJECT = 0;
  private static final int LARGE_OBJECT = 1;
  private static final int SMALL_ARRAY = 2;
  private static final int LARGE_ARRAY = 3;
  private static final int LITERAL = 4;
  private static final int INT16 = 5;
  private static final int UINT16 = 6;
  private static final int INT32 = 7;
  private static final int UINT32 = 8;
  private static final int INT64 = 9;
  private static final int UINT64 = 10;
  private static final int DOUBLE = 11;
  private static final int STRING = 12;
  private static final int OPAQUE = 15;

  private static final String[] LITERALS = {"null", "true", "false"};
  private static final String ESCAPED_CHARACTERS = "\"\\\b\f\n\r\t";
  private static final String ESCAPE_LETTERS = "\"\\bfnrt";

  private BinaryJson() {}

  /** An empty {@code document}, which a NOT NULL column without a default has, is JSON's null. */
  static void writeText(EventReader document, ByteWriter output) {
    if (document.remaining() == 0) {
      writeAscii("null", output);
    } else {
      writeValue(document.readByte(), document, output);
    }
  }

  static void writeValue(int type, EventReader input, ByteWriter output) {
    switch (type) {
      case SMALL_OBJECT, LARGE_OBJECT, SMALL_ARRAY, LARGE_ARRAY ->
          writeContainer(type, input, output);
      case LITERAL -> writeAscii(LITERALS[input.readByte()], output);
      case INT16 -> TextWriter.writeLong(input.readSigned(2), output);
      case UINT16 -> TextWriter.writeLong(input.readLittleEndian(2), output);
      case INT32 -> TextWriter.writeLong(input.readSigned(4), output);
      case UINT32 -> TextWriter.writeLong(input.readLittleEndian(4), output);
      case INT64 -> TextWriter.writeLong(input.readLittleEndian(8), output);
      case UINT64 -> writeAscii(Long.toUnsignedString(input.readLittleEndian(8)), output);
      case DOUBLE -> {
        String text = ValueText.format(Double.longBitsToDouble(input.readLittleEndian(8)));
        writeAscii(text.contains(".") || text.contains("e") ? text : text + ".0", output);
      }
      case STRING -> writeString(input.readSlice(readLength(input)), output);
      case OPAQUE -> writeSqlValue(input.readByte(), input.readSlice(readLength(input)), output);
      default -> throw new MalformedDataException("unknown JSON type " + type);
    }
  }

  /** Receives a member of an object, or an element of an array with a null {@code key}. */
  @FunctionalInterface
  interface ChildVisitor {
    void visit(@Nullable EventReader key, int type, EventReader value);
  }

  static boolean isObject(int type) {
    return type == SMALL_OBJECT || type == LARGE_OBJECT;
  }

  static boolean isArray(int type) {
    return type == SMALL_ARRAY || type == LARGE_ARRAY;
  }

  /** A container has a count, a length, entries for its keys and values, and then their data. */
  static void forEachChild(int type, EventReader input, ChildVisitor visitor) {
    int width = type == LARGE_OBJECT || type == LARGE_ARRAY ? 4 : 2;
    int start = input.position();
    int count = input.readSize(width);
    int length = input.readSize(width);
    EventReader keys = input.readSlice(isObject(type) ? count * (width + 2) : 0);
    for (int index = 0; index < count; index++) {
      EventReader key =
          isObject(type)
              ? new EventReader(input.array(), start + keys.readSize(width), keys.readSize(2))
              : null;
      int valueType = input.readByte();
      if (valueType >= LITERAL && valueType <= (width == 4 ? UINT32 : UINT16)) {
        visitor.visit(key, valueType, input.readSlice(width));
      } else {
        int offset = input.readSize(width);
        visitor.visit(
            key, valueType, new EventReader(input.array(), start + offset, length - offset));
      }
    }
  }

  static void writeChildPrefix(boolean isFirst, @Nullable EventReader key, ByteWriter output) {
    if (!isFirst) {
      writeAscii(", ", output);
    }
    if (key != null) {
      writeString(key, output);
      writeAscii(": ", output);
    }
  }

  private static void writeContainer(int type, EventReader input, ByteWriter output) {
    output.writeByte(isObject(type) ? '{' : '[');
    int start = output.size();
    forEachChild(
        type,
        input,
        (key, valueType, value) -> {
          writeChildPrefix(output.size() == start, key, output);
          writeValue(valueType, value, output);
        });
    output.writeByte(isObject(type) ? '}' : ']');
  }

  /** Writes a value of an SQL type that JSON lacks, which is given by its column type code. */
  private static void writeSqlValue(int typeCode, EventReader value, ByteWriter output) {
    switch (typeCode) {
      case 246 -> {
        int precision = value.readByte();
        int scale = value.readByte();
        BigDecimal number =
            new BigDecimal(
                PackedValues.readDecimal(value, PackedValues.listGroups(precision, scale)), scale);
        writeAscii(number.toPlainString(), output);
      }
      case 7, 10, 11, 12 -> {
        long packed = value.readLittleEndian(8);
        long fields = Math.abs(packed) >> 24;
        long micros = Math.abs(packed) & 0xFFFFFF;
        output.writeByte('"');
        switch (typeCode) {
          case 10 ->
              TextWriter.writeDate(
                  Math.floorDiv(PackedValues.toDateTime(fields, 0), ZeroDates.MICROS_PER_DAY),
                  output);
          case 11 ->
              TextWriter.writeTime(
                  Long.signum(packed) * PackedValues.toTime(fields, micros), 6, output);
          default ->
              TextWriter.writeDateTime(PackedValues.toDateTime(fields, micros), 6, ' ', output);
        }
        output.writeByte('"');
      }
      case 253 -> writeString(value, output);
      default -> {
        String data =
            Base64.getMimeEncoder(76, new byte[] {'\n'})
                .encodeToString(value.readRaw(value.remaining()));
        writeAscii("\"base64:type" + typeCode + ":" + data.replace("\n", "\\n") + "\"", output);
      }
    }
  }

  private static void writeString(EventReader text, ByteWriter output) {
    output.writeByte('"');
    while (text.remaining() > 0) {
      int unit = text.readByte();
      if (unit >= ' ' && unit != '"' && unit != '\\') {
        output.writeByte(unit);
      } else {
        int escape = ESCAPED_CHARACTERS.indexOf(unit);
        writeAscii(
            escape >= 0
                ? "\\" + ESCAPE_LETTERS.charAt(escape)
                : "\\u00" + HexFormat.of().toHexDigits((byte) unit),
            output);
      }
    }
    output.writeByte('"');
  }

  private static int readLength(EventReader input) {
    int length = 0;
    for (int shift = 0; ; shift += 7) {
      int unit = input.readByte();
      length |= (unit & 0x7F) << shift;
      if (unit < 0x80) {
        return length;
      }
    }
  }

  private static void writeAscii(String text, ByteWriter output) {
    output.writeRaw(text.getBytes(US_ASCII));
  }
}
