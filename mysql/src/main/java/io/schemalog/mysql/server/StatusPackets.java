package io.schemalog.mysql.server;

import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketWriter;

/** Writes OK, EOF and error packets. No statement has warnings, so their count is always 0. */
final class StatusPackets {
  /** MySQL's client library holds 512 bytes, but other drivers show all of a longer message. */
  private static final int MAX_MESSAGE_LENGTH = 2048;

  private StatusPackets() {}

  static void writeOk(PacketWriter writer, long affectedRows, long lastInsertId, int status) {
    writeOk(writer, affectedRows, lastInsertId, status, "");
  }

  static void writeOk(
      PacketWriter writer, long affectedRows, long lastInsertId, int status, String info) {
    writer.beginPacket().writeInt1(Marker.OK);
    writer.writeLengthEncodedInteger(affectedRows).writeLengthEncodedInteger(lastInsertId);
    writer.writeInt2(status).writeInt2(0);
    if (!info.isEmpty()) {
      writer.writeLengthEncodedBytes(CharacterSet.UTF8MB4.encode(info));
    }
    writer.endPacket();
  }

  /** Writes the packet that ends column definitions, for a client that expects one. */
  static void writeEndOfColumns(PacketWriter writer, boolean deprecateEof, int status) {
    if (!deprecateEof) {
      writeEndOfRows(writer, /* deprecateEof= */ false, status);
    }
  }

  static void writeEndOfRows(PacketWriter writer, boolean deprecateEof, int status) {
    // The zeros are the warning count of an EOF packet, or the two counters of an OK packet.
    writer.beginPacket().writeInt1(Marker.EOF).writeInt2(0).writeInt2(status);
    if (deprecateEof) {
      writer.writeInt2(0);
    }
    writer.endPacket();
  }

  static void writeError(PacketWriter writer, SqlException error, CharacterSet characterSet) {
    writeError(writer, error, error.error().sqlState(), characterSet);
  }

  static void writeError(
      PacketWriter writer, SqlException error, String sqlState, CharacterSet characterSet) {
    String message = error.getMessage();
    writer.beginPacket().writeInt1(Marker.ERROR).writeInt2(error.error().number());
    writer.writeInt1('#').writeString(sqlState);
    String truncated = message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH));
    writer.writeBytes(characterSet.encodeMessage(truncated)).endPacket();
  }

  /** Omits the SQLSTATE: it needs protocol 4.1, which is not negotiated before the greeting. */
  static void writeErrorBeforeGreeting(PacketWriter writer, SqlException error) {
    writer.beginPacket().writeInt1(Marker.ERROR).writeInt2(error.error().number());
    writer.writeString(error.getMessage()).endPacket();
  }
}
