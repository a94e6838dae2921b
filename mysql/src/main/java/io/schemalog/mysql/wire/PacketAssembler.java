package io.schemalog.mysql.wire;

import static io.schemalog.mysql.wire.PacketWriter.HEADER_LENGTH;
import static io.schemalog.mysql.wire.PacketWriter.MAX_FRAME_PAYLOAD;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.TooLongFrameException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reassembles the packets of one connection from arbitrarily split input. Memory grows with the
 * bytes received, never with a declared length. Not thread-safe.
 */
public final class PacketAssembler {
  private static final byte[] NO_PAYLOAD = {};

  /**
   * Allocated for each packet: one kept for each of thousands of connections would miss the cache.
   */
  private byte[] payload = NO_PAYLOAD;

  private int payloadLength;
  private int header;
  private int headerLength;
  private int unreadFrameLength;
  private int sequence;
  private int skippedLength;
  private int lastPacketLength;
  private int maxKeptLength = Integer.MAX_VALUE;

  /**
   * Consumes {@code input} up to the end of the next packet.
   *
   * @return the payload, or null once {@code input} is exhausted
   * @throws TooLongFrameException if the payload is longer than {@code maxPayloadLength}
   */
  public @Nullable PacketReader readPacket(ByteBuf input, int maxPayloadLength) {
    while (headerLength == HEADER_LENGTH || readHeader(input, maxPayloadLength)) {
      int length = Math.min(unreadFrameLength, input.readableBytes());
      consumePayload(input, length);
      unreadFrameLength -= length;
      if (unreadFrameLength > 0) {
        return null;
      }
      headerLength = 0;
      if ((header & MAX_FRAME_PAYLOAD) < MAX_FRAME_PAYLOAD) {
        return takePayload();
      }
    }
    return null;
  }

  /** Returns the sequence id with which a reply to the latest frame starts. */
  public int getNextSequence() {
    return sequence + 1;
  }

  /** Returns how many bytes of an incomplete packet are held. */
  public int getBufferedLength() {
    return payloadLength;
  }

  public boolean hasIncompletePacket() {
    return headerLength > 0 || payloadLength > 0;
  }

  /** Returns the length that the latest complete packet had before any truncation. */
  public int getLastPacketLength() {
    return lastPacketLength;
  }

  /** Keeps only the first {@code length} bytes of the incomplete packet, which may yet arrive. */
  public void truncatePacket(int length) {
    maxKeptLength = length;
    skippedLength += Math.max(0, payloadLength - length);
    payloadLength = Math.min(payloadLength, length);
    payload = Arrays.copyOf(payload, length);
  }

  private void consumePayload(ByteBuf input, int arrivedLength) {
    int length = Math.min(arrivedLength, maxKeptLength - payloadLength);
    if (length > payload.length - payloadLength) {
      payload = Arrays.copyOf(payload, Math.max(payloadLength + length, payload.length * 2));
    }
    input.readBytes(payload, payloadLength, length).skipBytes(arrivedLength - length);
    payloadLength += length;
    skippedLength += arrivedLength - length;
  }

  private boolean readHeader(ByteBuf input, int maxPayloadLength) {
    if (headerLength == 0 && input.readableBytes() >= HEADER_LENGTH) {
      header = input.readIntLE();
      headerLength = HEADER_LENGTH;
    }
    for (; headerLength < HEADER_LENGTH; headerLength++) {
      if (!input.isReadable()) {
        return false;
      }
      header = (header >>> 8) | (input.readByte() << 24);
    }
    unreadFrameLength = header & MAX_FRAME_PAYLOAD;
    sequence = header >>> 24;
    if (unreadFrameLength > maxPayloadLength - payloadLength - skippedLength) {
      throw new TooLongFrameException("packet is longer than " + maxPayloadLength + " bytes");
    }
    return true;
  }

  private PacketReader takePayload() {
    PacketReader packet = new PacketReader(payload, payloadLength);
    lastPacketLength = payloadLength + skippedLength;
    payloadLength = 0;
    skippedLength = 0;
    maxKeptLength = Integer.MAX_VALUE;
    payload = NO_PAYLOAD;
    return packet;
  }
}
