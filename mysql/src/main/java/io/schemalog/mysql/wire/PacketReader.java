package io.schemalog.mysql.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.codec.MalformedDataException;
import java.util.Arrays;

/**
 * Reads one packet's payload. Every length is checked against the remaining bytes before anything
 * is allocated, and every violation is a {@link MalformedDataException}.
 */
public final class PacketReader {
  private final byte[] array;
  private final int limit;
  private int position;

  /** Reads the first {@code length} bytes of {@code array}. */
  public PacketReader(byte[] array, int length) {
    this.array = array;
    this.limit = length;
  }

  /** Returns the next byte, from 0 to 255, without consuming it. */
  public int peekInt1() {
    int value = readInt1();
    position--;
    return value;
  }

  public int readInt1() {
    return array[skip(1)] & 0xFF;
  }

  public int readInt2() {
    return (int) readInteger(2);
  }

  public int readInt4() {
    return (int) readInteger(4);
  }

  public long readInt8() {
    return readInteger(8);
  }

  /** Reads a little-endian integer of {@code byteCount} bytes, without sign extension. */
  public long readInteger(int byteCount) {
    int offset = skip(byteCount);
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      value |= (array[offset + index] & 0xFFL) << (8 * index);
    }
    return value;
  }

  public long readLengthEncodedInteger() {
    int prefix = readInt1();
    return switch (prefix) {
      case 0xFC -> readInteger(2);
      case 0xFD -> readInteger(3);
      case 0xFE -> readInteger(8);
      case 0xFB, 0xFF -> throw new MalformedDataException("invalid length prefix " + prefix);
      default -> prefix;
    };
  }

  /** Reads a length-encoded integer that counts bytes of this packet. */
  public int readLength() {
    long length = readLengthEncodedInteger();
    requireRemaining(length);
    return (int) length;
  }

  public byte[] readLengthEncodedBytes() {
    return readBytes(readLength());
  }

  public String readLengthEncodedString() {
    return readString(readLength());
  }

  public String readNulTerminatedString() {
    int end = position;
    while (end < limit && array[end] != 0) {
      end++;
    }
    String value = readString(end - position);
    skip(1);
    return value;
  }

  public String readString(int length) {
    return new String(array, skip(length), length, UTF_8);
  }

  public byte[] readBytes(int length) {
    int offset = skip(length);
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  /** Advances by {@code length} bytes and returns their offset in {@link #array}. */
  public int skip(int length) {
    requireRemaining(length);
    int offset = position;
    position += length;
    return offset;
  }

  /** Returns the backing array, for reading a range returned by {@link #skip} without a copy. */
  public byte[] array() {
    return array;
  }

  public int remaining() {
    return limit - position;
  }

  private void requireRemaining(long length) {
    if (length < 0 || length > limit - position) {
      throw new MalformedDataException(
          "expected " + Long.toUnsignedString(length) + " bytes, found " + remaining());
    }
  }
}
