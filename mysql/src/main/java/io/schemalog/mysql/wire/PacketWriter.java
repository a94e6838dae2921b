package io.schemalog.mysql.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A reusable buffer of consecutive packets. Each payload is written between {@link #beginPacket}
 * and {@link #endPacket}; integers are little-endian. Not thread-safe.
 */
public final class PacketWriter {
  static final int HEADER_LENGTH = 4;

  /** A frame of this payload length is continued by the next frame. */
  static final int MAX_FRAME_PAYLOAD = 0xFFFFFF;

  private static final int INITIAL_CAPACITY = 512;
  private static final int MAX_RETAINED_CAPACITY = 32 * 1024;

  private byte[] array;
  private int size;
  private int packetOffset;
  private int sequence;

  public PacketWriter() {
    this(INITIAL_CAPACITY);
  }

  public PacketWriter(int capacity) {
    array = new byte[capacity];
  }

  /** Sets the sequence id of the next packet. A command starts at 0. */
  public PacketWriter setSequence(int sequence) {
    this.sequence = sequence;
    return this;
  }

  public int getSequence() {
    return sequence;
  }

  public PacketWriter beginPacket() {
    packetOffset = reserve(HEADER_LENGTH);
    return this;
  }

  /** Completes the header, and splits a payload of 16 MiB or more into frames. */
  public void endPacket() {
    int length = size - packetOffset - HEADER_LENGTH;
    if (length < MAX_FRAME_PAYLOAD) {
      setHeader(packetOffset, length);
      return;
    }
    byte[] payload = Arrays.copyOfRange(array, packetOffset + HEADER_LENGTH, size);
    size = packetOffset;
    for (int offset = 0; offset <= length; offset += MAX_FRAME_PAYLOAD) {
      int frameLength = Math.min(MAX_FRAME_PAYLOAD, length - offset);
      setHeader(reserve(HEADER_LENGTH), frameLength);
      writeBytes(payload, offset, frameLength);
    }
  }

  public PacketWriter writeInt1(int value) {
    int offset = reserve(1);
    array[offset] = (byte) value;
    return this;
  }

  public PacketWriter writeInt2(int value) {
    return writeInteger(value, 2);
  }

  public PacketWriter writeInt4(int value) {
    return writeInteger(value, 4);
  }

  public PacketWriter writeInt8(long value) {
    return writeInteger(value, 8);
  }

  /** Writes the low {@code byteCount} bytes of {@code value}. */
  public PacketWriter writeInteger(long value, int byteCount) {
    int offset = reserve(byteCount);
    for (int index = 0; index < byteCount; index++) {
      array[offset + index] = (byte) (value >>> (8 * index));
    }
    return this;
  }

  /** Writes {@code value}, taken as unsigned, in 1, 3, 4 or 9 bytes. */
  public PacketWriter writeLengthEncodedInteger(long value) {
    if (value < 0 || value > 0xFFFFFF) {
      return writeInt1(0xFE).writeInt8(value);
    }
    if (value < 0xFB) {
      return writeInt1((int) value);
    }
    return value <= 0xFFFF
        ? writeInt1(0xFC).writeInteger(value, 2)
        : writeInt1(0xFD).writeInteger(value, 3);
  }

  public PacketWriter writeLengthEncodedBytes(byte[] bytes) {
    return writeLengthEncodedBytes(bytes, 0, bytes.length);
  }

  public PacketWriter writeLengthEncodedBytes(byte[] bytes, int offset, int length) {
    return writeLengthEncodedInteger(length).writeBytes(bytes, offset, length);
  }

  public PacketWriter writeNulTerminatedString(String value) {
    return writeString(value).writeInt1(0);
  }

  /** Writes {@code value} as UTF-8, with neither a length nor a terminator. */
  public PacketWriter writeString(String value) {
    return writeBytes(value.getBytes(UTF_8));
  }

  public PacketWriter writeBytes(byte[] bytes) {
    return writeBytes(bytes, 0, bytes.length);
  }

  public PacketWriter writeBytes(byte[] bytes, int offset, int length) {
    int target = reserve(length);
    System.arraycopy(bytes, offset, array, target, length);
    return this;
  }

  public PacketWriter writeZeros(int length) {
    int offset = reserve(length);
    Arrays.fill(array, offset, size, (byte) 0);
    return this;
  }

  /** Sets bit {@code bitIndex} of the bitmap that was written at {@code bitmapOffset}. */
  public void setBit(int bitmapOffset, int bitIndex) {
    array[bitmapOffset + (bitIndex >>> 3)] |= (byte) (1 << (bitIndex & 7));
  }

  public int size() {
    return size;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, size);
  }

  /** Moves the content into a new I/O buffer and leaves this writer empty. */
  public ByteBuf drain(ByteBufAllocator allocator) {
    ByteBuf buffer = allocator.ioBuffer(size).writeBytes(array, 0, size);
    clear();
    return buffer;
  }

  /** Copies the content to the start of {@code target}, whose position stays. */
  public void copyTo(ByteBuffer target) {
    target.put(0, array, 0, size);
  }

  /** Hands the content over without a copy, and leaves this writer empty. */
  public InputStream drainToStream() {
    InputStream content = new ByteArrayInputStream(array, 0, size);
    array = new byte[INITIAL_CAPACITY];
    size = 0;
    return content;
  }

  public int getCapacity() {
    return array.length;
  }

  public void clear() {
    size = 0;
    if (array.length > MAX_RETAINED_CAPACITY) {
      array = new byte[INITIAL_CAPACITY];
    }
  }

  private void setHeader(int offset, int length) {
    array[offset] = (byte) length;
    array[offset + 1] = (byte) (length >>> 8);
    array[offset + 2] = (byte) (length >>> 16);
    array[offset + 3] = (byte) sequence++;
  }

  private int reserve(int length) {
    if (length > array.length - size) {
      array = Arrays.copyOf(array, Math.max(Math.addExact(size, length), array.length * 2));
    }
    int offset = size;
    size += length;
    return offset;
  }
}
