package io.schemalog.binlog.follow;

import java.io.IOException;
import java.io.InputStream;
import org.mariadb.jdbc.client.ReadableByteBuf;
import org.mariadb.jdbc.client.socket.Reader;

/**
 * The payload of a message that MySQL has split into several packets. Holds one packet at a time.
 * Used by one thread.
 */
final class PacketInput extends InputStream {
  /** A packet of this length is followed by another of the same message, which can be empty. */
  static final int MAX_PACKET_BYTES = 0xFF_FFFF;

  private final Reader reader;
  private ReadableByteBuf packet;
  private boolean isLastPacket;

  /** Starts at the position of {@code firstPacket}, which has {@link #MAX_PACKET_BYTES}. */
  PacketInput(Reader reader, ReadableByteBuf firstPacket) {
    this.reader = reader;
    this.packet = firstPacket;
  }

  @Override
  public int read() throws IOException {
    return fillBuffer() ? packet.readUnsignedByte() : -1;
  }

  @Override
  public int read(byte[] target, int offset, int maxBytes) throws IOException {
    if (!fillBuffer()) {
      return -1;
    }
    int byteCount = Math.min(maxBytes, packet.readableBytes());
    System.arraycopy(packet.buf(), packet.pos(), target, offset, byteCount);
    packet.skip(byteCount);
    return byteCount;
  }

  /** Returns false at the end of the message. */
  private boolean fillBuffer() throws IOException {
    if (packet.readableBytes() == 0 && !isLastPacket) {
      // Frees this packet's array before the driver allocates the next.
      packet.buf(new byte[0], 0, 0);
      packet = reader.readReusablePacket();
      isLastPacket = packet.readableBytes() < MAX_PACKET_BYTES;
    }
    return packet.readableBytes() > 0;
  }
}
