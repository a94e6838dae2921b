package io.schemalog.stream.json;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.catalog.row.Surrogates;
import io.schemalog.catalog.value.TextWriter;
import io.schemalog.codec.ByteWriter;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes JSON values as UTF-8. Rows hold text as UTF-8 already, so it is escaped and copied without
 * becoming a {@link String}.
 */
final class JsonText {
  static final byte[] NULL = toBytes("null");

  private JsonText() {}

  static byte[] toBytes(String fragment) {
    return fragment.getBytes(US_ASCII);
  }

  /** Returns {@code text} as a JSON string, or {@code null}. */
  static String quote(@Nullable String text) {
    if (text == null) {
      return "null";
    }
    ByteWriter output = new ByteWriter();
    writeString(text, output);
    return new String(output.array(), 0, output.size(), UTF_8);
  }

  /** Returns a value of {@code type}, or SQL NULL, as it appears in a row event. */
  static String formatValue(@Nullable Object value, ColumnType type) {
    byte[] row = RowCodec.encode(List.of(type), new Object[] {value});
    ByteWriter output = new ByteWriter();
    writeField(new RowCursor().reset(row).next(), type.kind(), type.scale(), output);
    return new String(output.array(), 0, output.size(), UTF_8);
  }

  static void writeString(String text, ByteWriter output) {
    byte[] bytes = text.getBytes(UTF_8);
    writeString(bytes, 0, bytes.length, output);
  }

  /** Writes the cursor's field, in the form that docs/stream-formats.md gives for {@code kind}. */
  static void writeField(RowCursor field, TypeKind kind, int scale, ByteWriter output) {
    if (field.isNull()) {
      output.writeRaw(NULL);
      return;
    }
    switch (kind.family()) {
      case INTEGER, BIT, YEAR -> writeExactNumber(field, 0, output);
      case FLOAT -> output.writeRaw(toBytes(Float.toString(field.getFloat())));
      case DOUBLE -> output.writeRaw(toBytes(Double.toString(field.getDouble())));
      case STRING, ENUM, SET, JSON ->
          writeString(field.array(), field.offset(), field.length(), output);
      case DECIMAL, BYTES, DATE, TIME, DATETIME -> {
        output.writeByte('"');
        writeQuotedContent(field, kind, scale, output);
        output.writeByte('"');
      }
    }
  }

  private static void writeQuotedContent(
      RowCursor field, TypeKind kind, int scale, ByteWriter output) {
    switch (kind) {
      case DECIMAL -> writeExactNumber(field, scale, output);
      case DATE -> TextWriter.writeDate(field.getLong(), output);
      case TIME -> TextWriter.writeTime(field.getLong(), scale, output);
      case DATETIME -> TextWriter.writeDateTime(field.getLong(), scale, 'T', output);
      case TIMESTAMP -> {
        TextWriter.writeDateTime(field.getLong(), scale, 'T', output);
        output.writeByte('Z');
      }
      default -> output.writeRaw(Base64.getEncoder().encode(field.getBytes()));
    }
  }

  private static void writeExactNumber(RowCursor field, int scale, ByteWriter output) {
    if (field.fitsLong() && scale <= TextWriter.MAX_DECIMAL_SCALE) {
      TextWriter.writeDecimal(field.getLong(), scale, output);
    } else {
      output.writeRaw(toBytes(field.getDecimal(scale).toPlainString()));
    }
  }

  private static void writeString(byte[] utf8, int offset, int length, ByteWriter output) {
    output.writeByte('"');
    int runStart = offset;
    int end = offset + length;
    for (int index = offset; index < end; index++) {
      int unit = utf8[index] & 0xFF;
      if (unit < ' ' || unit == '"' || unit == '\\') {
        output.writeRaw(utf8, runStart, index - runStart);
        writeEscape(unit, output);
        runStart = index + 1;
      } else if (unit == Surrogates.FIRST_BYTE && Surrogates.findAt(utf8, index, end) >= 0) {
        output.writeRaw(utf8, runStart, index - runStart);
        writeEscape(Surrogates.findAt(utf8, index, end), output);
        runStart = index + Surrogates.BYTE_COUNT;
        index = runStart - 1;
      }
    }
    output.writeRaw(utf8, runStart, end - runStart);
    output.writeByte('"');
  }

  private static void writeEscape(int unit, ByteWriter output) {
    output.writeByte('\\');
    switch (unit) {
      case '"', '\\' -> output.writeByte(unit);
      case '\n' -> output.writeByte('n');
      case '\r' -> output.writeByte('r');
      case '\t' -> output.writeByte('t');
      default -> output.writeRaw(toBytes("u" + HexFormat.of().toHexDigits((char) unit)));
    }
  }
}
