package io.schemalog.binlog.event;

import io.schemalog.codec.BoundedReader;
import io.schemalog.codec.MalformedDataException;

/** Reads the integers and strings of binary log events. Integers are unsigned by default. */
public final class EventReader extends BoundedReader {
  public EventReader(byte[] array, int offset, int length) {
    super(array, offset, length);
  }

  public int readByte() {
    return array[skip(1)] & 0xFF;
  }

  public long readLittleEndian(int length) {
    int offset = skip(length);
    long value = 0;
    for (int index = length - 1; index >= 0; index--) {
      value = value << Byte.SIZE | (array[offset + index] & 0xFF);
    }
    return value;
  }

  /** Reads a little-endian integer in two's complement. */
  public long readSigned(int length) {
    int unusedBits = Long.SIZE - length * Byte.SIZE;
    return readLittleEndian(length) << unusedBits >> unusedBits;
  }

  public long readBigEndian(int length) {
    int offset = skip(length);
    long value = 0;
    for (int index = 0; index < length; index++) {
      value = value << Byte.SIZE | (array[offset + index] & 0xFF);
    }
    return value;
  }

  /** Reads a little-endian length, count or offset of {@code length} bytes. */
  public int readSize(int length) {
    return toSize(readLittleEndian(length));
  }

  /** Reads a length-encoded integer of the client protocol. */
  public long readPackedLong() {
    int first = readByte();
    return switch (first) {
      case 0xFC -> readLittleEndian(2);
      case 0xFD -> readLittleEndian(3);
      case 0xFE -> readLittleEndian(8);
      default -> first;
    };
  }

  public int readPackedSize() {
    return toSize(readPackedLong());
  }

  /** Reads the name of a database or table in a table map. */
  public String readName() {
    String name = readString(readPackedSize());
    skip(1);
    return name;
  }

  /** Consumes {@code length} bytes, and returns a reader of them. */
  public EventReader readSlice(int length) {
    return new EventReader(array, skip(length), length);
  }

  private static int toSize(long value) {
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedDataException("size " + Long.toUnsignedString(value) + " is out of range");
    }
    return (int) value;
  }
}
