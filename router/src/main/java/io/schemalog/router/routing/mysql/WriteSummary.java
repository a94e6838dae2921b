package io.schemalog.router.routing.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * MySQL's reply to a successful write.
 *
 * @param information a text such as {@code Rows matched: 1 Changed: 1 Warnings: 0}, or empty
 */
record WriteSummary(long affectedRows, long insertId, int warningCount, String information) {
  private static final int PAYLOAD_OFFSET = 5;
  private static final int MAX_WARNING_COUNT = 0xFFFF;
  private static final Pattern NUMBER = Pattern.compile("\\d+");

  static WriteSummary decode(byte[] reply) {
    PacketReader packet = new PacketReader(reply, reply.length);
    packet.skip(PAYLOAD_OFFSET);
    long affectedRows = packet.readLengthEncodedInteger();
    long insertId = packet.readLengthEncodedInteger();
    packet.skip(Short.BYTES);
    int warningCount = packet.readInt2();
    return new WriteSummary(
        affectedRows,
        insertId,
        warningCount,
        packet.remaining() == 0 ? "" : new String(packet.readLengthEncodedBytes(), ISO_8859_1));
  }

  /** Drivers take an insert id for the first of consecutive ones, so a sum has none. */
  WriteSummary add(WriteSummary other) {
    Matcher addends = NUMBER.matcher(other.information);
    return new WriteSummary(
        affectedRows + other.affectedRows,
        0,
        Math.min(MAX_WARNING_COUNT, warningCount + other.warningCount),
        NUMBER.matcher(information).replaceAll("").equals(addends.replaceAll(""))
            ? addNumbers(addends.reset())
            : "");
  }

  byte[] encode() {
    PacketWriter payload = new PacketWriter().writeInt1(0);
    payload.writeLengthEncodedInteger(affectedRows).writeLengthEncodedInteger(insertId);
    payload.writeInt2(0).writeInt2(warningCount);
    if (!information.isEmpty()) {
      payload.writeLengthEncodedBytes(information.getBytes(ISO_8859_1));
    }
    return ResultPackets.frame(payload.toByteArray());
  }

  private String addNumbers(Matcher addends) {
    return NUMBER
        .matcher(information)
        .replaceAll(number ->
            Long.toString(
                Long.parseLong(number.group())
                    + (addends.find() ? Long.parseLong(addends.group()) : 0)));
  }
}
