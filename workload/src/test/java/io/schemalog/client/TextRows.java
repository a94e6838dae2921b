package io.schemalog.client;

import io.schemalog.mysql.wire.FieldType;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;
import java.util.List;

/** Builds result rows as they arrive in the text protocol. */
public final class TextRows {
  private TextRows() {}

  public static ResultRow createRow(List<String> names, List<String> values) {
    ResultRow row = new ResultRow();
    row.beginResult(names.size(), false);
    for (int column = 0; column < names.size(); column++) {
      PacketWriter definition =
          new PacketWriter().writeZeros(4).writeLengthEncodedString(names.get(column));
      row.decodeColumn(column, toReader(definition.writeZeros(8).writeInt1(FieldType.VAR_STRING)));
    }
    PacketWriter packet = new PacketWriter();
    values.forEach(packet::writeLengthEncodedString);
    row.decodeValues(toReader(packet));
    return row;
  }

  private static PacketReader toReader(PacketWriter writer) {
    return new PacketReader(writer.toByteArray(), writer.size());
  }
}
