package io.schemalog.binlog.follow;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import org.mariadb.jdbc.client.socket.Reader;
import org.mariadb.jdbc.client.socket.impl.PacketReader;

/**
 * The payload of one of MySQL's messages at a time, read directly from the connection. The driver
 * would allocate up to 16 MiB for each packet. Used by one thread.
 */
final class PacketInput extends InputStream {
  /** A packet of this length is followed by another of the same message, which can be empty. */
  private static final int MAX_PACKET_BYTES = 0xFF_FFFF;

  private final InputStream input;
  private final byte[] header = new byte[4];
  private int unreadBytes;
  private boolean isLastPacket = true;

  /** Takes over the decrypted and buffered stream of {@code reader}. */
  PacketInput(Reader reader) {
    try {
      Field field = PacketReader.class.getDeclaredField("inputStream");
      field.setAccessible(true);
      input = (InputStream) field.get(reader);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the JDBC driver's PacketReader has no field inputStream", e);
    }
  }

  /** Starts the next message, and returns the length of its first packet. */
  int startMessage() throws IOException {
    if (input.readNBytes(header, 0, header.length) < header.length) {
      throw createClosedError();
    }
    unreadBytes = (header[0] & 0xFF) | (header[1] & 0xFF) << 8 | (header[2] & 0xFF) << 16;
    isLastPacket = unreadBytes < MAX_PACKET_BYTES;
    return unreadBytes;
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = readNBytes(1);
    return bytes.length == 0 ? -1 : bytes[0] & 0xFF;
  }

  /** Returns -1 at the end of the message. */
  @Override
  public int read(byte[] target, int offset, int maxBytes) throws IOException {
    if (maxBytes == 0) {
      return 0;
    } else if (unreadBytes == 0 && (isLastPacket || startMessage() == 0)) {
      return -1;
    }
    int byteCount = input.read(target, offset, Math.min(maxBytes, unreadBytes));
    if (byteCount < 0) {
      throw createClosedError();
    }
    unreadBytes -= byteCount;
    return byteCount;
  }

  private static EOFException createClosedError() {
    return new EOFException("the server has closed the connection");
  }
}
