package io.schemalog.mysql.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.mysql.wire.ColumnFlag;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A complete text result of MySQL whose rows are shorter than 16 MiB.
 *
 * @param rows with null for NULL
 */
public record TextResult(List<Column> columns, List<List<byte @Nullable []>> rows) {
  /** The catalog, database, table, column and their aliases. */
  private static final int NAME_COUNT = 6;

  /** The length of the fixed fields, the collation and the display length. */
  private static final int BYTES_BEFORE_TYPE = 7;

  /** {@code type} is a {@link io.schemalog.mysql.wire.FieldType}. */
  public record Column(int type, boolean isUnsigned) {}

  /** Returns null if {@code reply} ends with an error. */
  public static @Nullable TextResult decode(byte[] reply) {
    if (ResultPackets.isError(reply)) {
      return null;
    }
    int rowsOffset = ResultPackets.findEndOfColumns(reply);
    int lastOffset = ResultPackets.findLastPacket(reply);
    TextResult result = new TextResult(new ArrayList<>(), new ArrayList<>());
    for (int offset = ResultPackets.skipPacket(reply, 0);
        offset < lastOffset;
        offset = ResultPackets.skipPacket(reply, offset)) {
      PacketReader packet = ResultPackets.readPayload(reply, offset);
      if (offset < rowsOffset) {
        result.columns.add(readColumn(packet));
      } else {
        result.rows.add(readRow(packet));
      }
    }
    return result;
  }

  /** Returns a value of the first row, decoded as UTF-8. */
  public @Nullable String getText(int columnIndex) {
    byte[] value = rows.getFirst().get(columnIndex);
    return value == null ? null : new String(value, UTF_8);
  }

  private static Column readColumn(PacketReader packet) {
    for (int index = 0; index < NAME_COUNT; index++) {
      packet.skip(packet.readLength());
    }
    packet.skip(BYTES_BEFORE_TYPE);
    return new Column(packet.readInt1(), (packet.readInt2() & ColumnFlag.UNSIGNED) != 0);
  }

  private static List<byte @Nullable []> readRow(PacketReader packet) {
    List<byte @Nullable []> values = new ArrayList<>();
    while (packet.remaining() > 0) {
      if (packet.peekInt1() == Marker.NULL) {
        packet.skip(1);
        values.add(null);
      } else {
        values.add(packet.readLengthEncodedBytes());
      }
    }
    return values;
  }
}
