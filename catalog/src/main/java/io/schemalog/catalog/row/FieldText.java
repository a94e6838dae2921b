package io.schemalog.catalog.row;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.value.TextWriter;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.catalog.value.ValueText;
import io.schemalog.codec.ByteWriter;

/** Transcodes encoded fields to the bytes of MySQL's text protocol. */
public final class FieldText {
  private FieldText() {}

  /** Writes the cursor's field, which must not be NULL, without a length prefix. */
  public static void write(RowCursor cursor, ColumnType type, ByteWriter writer) {
    switch (type.family()) {
      case INTEGER, DECIMAL -> {
        if (cursor.fitsLong() && !type.zerofill() && type.scale() <= TextWriter.MAX_DECIMAL_SCALE) {
          TextWriter.writeDecimal(cursor.getLong(), type.scale(), writer);
        } else {
          writeFormatted(cursor, type, writer);
        }
      }
      case FLOAT, DOUBLE, YEAR -> writeFormatted(cursor, type, writer);
      case BIT -> writer.writeRaw(TypeConversion.toBitString(cursor.getLong(), type));
      case STRING, BYTES, ENUM, SET, JSON ->
          writer.writeRaw(cursor.array(), cursor.offset(), cursor.length());
      case DATE -> TextWriter.writeDate(cursor.getLong(), writer);
      case TIME -> TextWriter.writeTime(cursor.getLong(), type.scale(), writer);
      case DATETIME -> TextWriter.writeDateTime(cursor.getLong(), type.scale(), ' ', writer);
    }
  }

  private static void writeFormatted(RowCursor cursor, ColumnType type, ByteWriter writer) {
    writer.writeRaw(ValueText.format(cursor.getNonNullValue(type), type).getBytes(US_ASCII));
  }
}
