package io.schemalog.mysql.server;

import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the packets in the bytes of a server's reply, which include their headers. */
public final class ResultPackets {
  public static final byte[] NO_BYTES = {};

  static final int HEADER_LENGTH = 4;

  /** A frame of this length is continued by the next frame. */
  static final int MAX_FRAME_LENGTH = 0xFFFFFF;

  private ResultPackets() {}

  /** Returns {@code second} itself if {@code first} is empty. */
  public static byte[] concatenate(byte[] first, byte[] second) {
    if (first.length == 0) {
      return second;
    }
    byte[] joined = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, joined, first.length, second.length);
    return joined;
  }

  /** Returns whether the complete {@code reply} ends with an error. */
  public static boolean isError(byte[] reply) {
    return readErrorNumber(reply) != 0;
  }

  /** Returns the number of the error that ends the complete {@code reply}, or 0. */
  public static int readErrorNumber(byte[] reply) {
    PacketReader last = readPayload(reply, findLastPacket(reply));
    return last.readInt1() == Marker.ERROR ? last.readInt2() : 0;
  }

  /** Returns the reply that consists of one packet with {@code payload}. */
  public static byte[] frame(byte[] payload) {
    PacketWriter packet = new PacketWriter().setSequence(1);
    packet.beginPacket().writeBytes(payload).endPacket();
    return packet.toByteArray();
  }

  public static byte[] copyLastPacket(byte[] reply) {
    return Arrays.copyOfRange(reply, findLastPacket(reply), reply.length);
  }

  /** Returns whether a complete result, in either protocol, has a row. */
  public static boolean hasRow(byte[] reply) {
    return findEndOfColumns(reply) < findLastPacket(reply);
  }

  /** Returns the values of the first row of a complete text result, with null for NULL. */
  public static List<@Nullable String> readFirstRow(byte[] reply) {
    PacketReader row = readPayload(reply, findEndOfColumns(reply));
    List<@Nullable String> values = new ArrayList<>();
    while (row.remaining() > 0) {
      if (row.peekInt1() == Marker.NULL) {
        row.skip(1);
        values.add(null);
      } else {
        values.add(row.readLengthEncodedString());
      }
    }
    return values;
  }

  /** Returns the offset after the packet at {@code offset}, which may exceed the length. */
  public static int skipPacket(byte[] bytes, int offset) {
    if (offset + HEADER_LENGTH > bytes.length) {
      return bytes.length + 1;
    }
    int length =
        (bytes[offset] & 0xFF) | (bytes[offset + 1] & 0xFF) << 8 | (bytes[offset + 2] & 0xFF) << 16;
    return offset + HEADER_LENGTH + length;
  }

  static PacketReader readPayload(byte[] bytes, int offset) {
    PacketReader packet = new PacketReader(bytes, skipPacket(bytes, offset));
    packet.skip(offset + HEADER_LENGTH);
    return packet;
  }

  /** Returns -1 unless {@code bytes} begin with a column count and as many definitions. */
  static int findEndOfColumns(byte[] bytes) {
    int offset = skipPacket(bytes, 0);
    if (offset > bytes.length || bytes[HEADER_LENGTH] == Marker.OK || isErrorAt(bytes, 0)) {
      return -1;
    }
    for (long count = readPayload(bytes, 0).readLengthEncodedInteger(); count > 0; count--) {
      int endOffset = skipPacket(bytes, offset);
      if (endOffset > bytes.length || isErrorAt(bytes, offset)) {
        return -1;
      }
      offset = endOffset;
    }
    return offset;
  }

  static int findLastPacket(byte[] reply) {
    int offset = 0;
    while (skipPacket(reply, offset) < reply.length) {
      offset = skipPacket(reply, offset);
    }
    return offset;
  }

  private static boolean isErrorAt(byte[] bytes, int offset) {
    return (bytes[offset + HEADER_LENGTH] & 0xFF) == Marker.ERROR;
  }
}
