package io.schemalog.client;

import static java.nio.charset.StandardCharsets.UTF_8;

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
          new PacketWriter()
              .writeZeros(4)
              .writeLengthEncodedBytes(names.get(column).getBytes(UTF_8));
      row.decodeColumn(column, toReader(definition.writeZeros(8).writeInt1(FieldType.VAR_STRING)));
    }
    PacketWriter packet = new PacketWriter();
    values.forEach(value -> packet.writeLengthEncodedBytes(value.getBytes(UTF_8)));
    row.decodeValues(toReader(packet));
    return row;
  }

  private static PacketReader toReader(PacketWriter writer) {
    return new PacketReader(writer.toByteArray(), writer.size());
  }
}
