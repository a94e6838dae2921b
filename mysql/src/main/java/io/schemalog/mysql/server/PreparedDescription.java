package io.schemalog.mysql.server;

import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;

/** A server's reply to {@code COM_STMT_PREPARE}, under {@code CLIENT_DEPRECATE_EOF}. */
public record PreparedDescription(
    int parameterCount, ColumnPackets parameters, int columnCount, ColumnPackets columns) {
  /** Decodes a complete {@code reply} that is no error. */
  public static PreparedDescription decode(byte[] reply) {
    PacketReader first = ResultPackets.readPayload(reply, 0);
    first.skip(1 + Integer.BYTES);
    int columnCount = first.readInt2();
    int parameterCount = first.readInt2();
    int parametersOffset = ResultPackets.skipPacket(reply, 0);
    int columnsOffset = parametersOffset;
    for (int index = 0; index < parameterCount; index++) {
      columnsOffset = ResultPackets.skipPacket(reply, columnsOffset);
    }
    return new PreparedDescription(
        parameterCount,
        new ColumnPackets(reply, parametersOffset, columnsOffset),
        columnCount,
        new ColumnPackets(reply, columnsOffset, reply.length));
  }

  /** Returns a copy for a client that is not told the columns, which does not retain them. */
  public PreparedDescription withoutColumns() {
    return new PreparedDescription(
        parameterCount, parameters.copy(), 0, new ColumnPackets(ResultPackets.NO_BYTES, 0, 0));
  }

  void writeReply(
      PacketWriter writer,
      int statementId,
      boolean declaresColumns,
      boolean deprecateEof,
      int status) {
    int declaredCount = declaresColumns ? columnCount : 0;
    writer.beginPacket().writeInt1(Marker.OK).writeInt4(statementId);
    writer.writeInt2(declaredCount).writeInt2(parameterCount).writeZeros(3).endPacket();
    if (parameterCount > 0) {
      parameters.writeTo(writer);
      StatusPackets.writeEndOfColumns(writer, deprecateEof, status);
    }
    if (declaredCount > 0) {
      columns.writeTo(writer);
      StatusPackets.writeEndOfColumns(writer, deprecateEof, status);
    }
  }
}
