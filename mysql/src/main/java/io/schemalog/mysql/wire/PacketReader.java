package io.schemalog.mysql.wire;

import io.schemalog.codec.BoundedReader;
import io.schemalog.codec.MalformedDataException;

/** Reads one packet's payload. */
public final class PacketReader extends BoundedReader {
  /** Reads the first {@code length} bytes of {@code array}. */
  public PacketReader(byte[] array, int length) {
    super(array, 0, length);
  }

  /** Returns the next byte, from 0 to 255, without consuming it. */
  public int peekInt1() {
    requireRemaining(1);
    return array[position()] & 0xFF;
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
    return readRaw(readLength());
  }

  public String readLengthEncodedString() {
    return readString(readLength());
  }

  public String readNulTerminatedString() {
    int length = 0;
    while (length < remaining() && array[position() + length] != 0) {
      length++;
    }
    String value = readString(length);
    skip(1);
    return value;
  }
}
