package io.schemalog.mysql.server;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.row.FieldText;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketWriter;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;

/** Transcodes the rows of one result from the row codec to MySQL row packets, without boxing. */
final class RowTranscoder {
  /** A binary row's NULL bitmap starts with two unused bits. */
  private static final int NULL_BITMAP_OFFSET = 2;

  private final PacketWriter writer;
  private final RowCursor cursor = new RowCursor();
  private final ByteWriter text = new ByteWriter(32);

  RowTranscoder(PacketWriter writer) {
    this.writer = writer;
  }

  void writeRows(
      List<ColumnType> types,
      CharacterSet characterSet,
      boolean binary,
      int rowCount,
      byte[] rows) {
    ByteReader reader = new ByteReader(rows);
    for (int row = 0; row < rowCount; row++) {
      int length = reader.readVarInt();
      cursor.reset(rows, reader.skip(length), length);
      writer.beginPacket();
      if (binary) {
        writeBinaryRow(types, characterSet);
      } else {
        writeTextRow(types, characterSet);
      }
      if (cursor.hasNext()) {
        throw new MalformedDataException("row has more than " + types.size() + " fields");
      }
      writer.endPacket();
    }
  }

  private void writeTextRow(List<ColumnType> types, CharacterSet characterSet) {
    for (int index = 0; index < types.size(); index++) {
      if (cursor.next().isNull()) {
        writer.writeInt1(Marker.NULL);
      } else {
        writeText(types.get(index), characterSet);
      }
    }
  }

  private void writeBinaryRow(List<ColumnType> types, CharacterSet characterSet) {
    int bitmapOffset = writer.writeInt1(Marker.OK).size();
    writer.writeZeros((types.size() + NULL_BITMAP_OFFSET + 7) / 8);
    for (int index = 0; index < types.size(); index++) {
      if (cursor.next().isNull()) {
        writer.setBit(bitmapOffset, index + NULL_BITMAP_OFFSET);
      } else {
        writeBinary(types.get(index), characterSet);
      }
    }
  }

  private void writeText(ColumnType type, CharacterSet characterSet) {
    switch (type.family()) {
      case STRING, ENUM, SET, JSON, BYTES -> {
        // MySQL converts JSON too, although its metadata has the character set binary.
        if (characterSet.isSameInUtf8(cursor.array(), cursor.offset(), cursor.length())
            || !(type.kind() == TypeKind.JSON || ResultField.isText(type))) {
          writer.writeLengthEncodedBytes(cursor.array(), cursor.offset(), cursor.length());
        } else {
          writer.writeLengthEncodedBytes(characterSet.encode(cursor.getString()));
        }
      }
      case INTEGER, DECIMAL, FLOAT, DOUBLE, BIT, DATE, TIME, DATETIME, YEAR -> {
        text.clear();
        FieldText.write(cursor, type, text);
        writer.writeLengthEncodedBytes(text.array(), 0, text.size());
      }
    }
  }

  private void writeBinary(ColumnType type, CharacterSet characterSet) {
    switch (type.family()) {
      case INTEGER ->
          writer.writeInteger(
              cursor.getLong(), type.kind() == TypeKind.MEDIUMINT ? 4 : type.kind().width());
      case YEAR -> writer.writeInteger(cursor.getLong(), 2);
      case FLOAT -> writer.writeInt4(Float.floatToRawIntBits(cursor.getFloat()));
      case DOUBLE -> writer.writeInt8(Double.doubleToRawLongBits(cursor.getDouble()));
      case DATE -> writeDate(4, LocalDate.ofEpochDay(cursor.getLong()));
      case DATETIME -> writeDateTime(Values.fromEpochMicros(cursor.getLong()));
      case TIME -> writeTime(Values.fromMicros(cursor.getLong()));
      case DECIMAL, BIT, STRING, BYTES, ENUM, SET, JSON -> writeText(type, characterSet);
    }
  }

  private void writeDate(int length, LocalDate date) {
    writer.writeInt1(length).writeInt2(date.getYear());
    writer.writeInt1(date.getMonthValue()).writeInt1(date.getDayOfMonth());
  }

  private void writeDateTime(LocalDateTime value) {
    writeDate(value.getNano() == 0 ? 7 : 11, value.toLocalDate());
    writeTimeOfDay(value.getHour(), value.getMinute(), value.getSecond(), value.getNano());
  }

  private void writeTime(Duration value) {
    Duration time = value.abs();
    writer.writeInt1(time.toNanosPart() == 0 ? 8 : 12).writeInt1(value.isNegative() ? 1 : 0);
    writer.writeInteger(time.toDays(), 4);
    writeTimeOfDay(
        time.toHoursPart(), time.toMinutesPart(), time.toSecondsPart(), time.toNanosPart());
  }

  private void writeTimeOfDay(int hour, int minute, int second, int nanos) {
    writer.writeInt1(hour).writeInt1(minute).writeInt1(second);
    if (nanos != 0) {
      writer.writeInt4(nanos / 1000);
    }
  }
}
