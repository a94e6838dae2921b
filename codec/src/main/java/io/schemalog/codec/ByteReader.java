package io.schemalog.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} writes. Element counts are checked as lengths are. */
public final class ByteReader extends BoundedReader {
  public ByteReader(byte[] array) {
    this(array, 0, array.length);
  }

  public ByteReader(byte[] array, int offset, int length) {
    super(array, offset, length);
  }

  /** Reads one byte as a value from 0 to 255. */
  public int readByte() {
    return array[skip(1)] & 0xFF;
  }

  public boolean readBoolean() {
    int value = readByte();
    if (value > 1) {
      throw new MalformedDataException("expected a boolean, found " + value);
    }
    return value == 1;
  }

  public int readInt() {
    return (int) ByteWriter.INT.get(array, skip(Integer.BYTES));
  }

  public long readLong() {
    return (long) ByteWriter.LONG.get(array, skip(Long.BYTES));
  }

  public int readVarInt() {
    long value = readVarLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedDataException("expected a non-negative int, found " + value);
    }
    return (int) value;
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("variable-length integer is longer than 10 bytes");
  }

  public long readSignedVarLong() {
    long value = readVarLong();
    return (value >>> 1) ^ -(value & 1);
  }

  /** Reads a length in bytes, or a count of elements that occupy at least one byte each. */
  public int readLength() {
    int length = readVarInt();
    requireRemaining(length);
    return length;
  }

  public byte[] readBytes() {
    return readRaw(readVarInt());
  }

  public String readString() {
    return readString(readVarInt());
  }

  /** Reads an unmodifiable list. */
  public <T> List<T> readList(Function<ByteReader, T> decoder) {
    int count = readLength();
    // Most lists are this short, and these forms need neither an array nor a wrapper.
    if (count <= 1) {
      return count == 0 ? Collections.emptyList() : Collections.singletonList(decoder.apply(this));
    }
    List<T> elements = new ArrayList<>(Math.min(count, 1024));
    for (int index = 0; index < count; index++) {
      elements.add(decoder.apply(this));
    }
    return Collections.unmodifiableList(elements);
  }

  /** Reads what {@link ByteWriter#writeMap} wrote, in that order. */
  public <V> Map<String, V> readMap(Function<ByteReader, V> valueDecoder) {
    Map<String, V> map = new LinkedHashMap<>();
    for (int count = readLength(); count > 0; count--) {
      map.put(readString(), valueDecoder.apply(this));
    }
    return map;
  }

  public <T> @Nullable T readNullable(Function<ByteReader, T> decoder) {
    return readBoolean() ? decoder.apply(this) : null;
  }

  public List<String> readStrings() {
    return readList(ByteReader::readString);
  }

  public @Nullable String readNullableString() {
    return readNullable(ByteReader::readString);
  }

  public void requireEnd() {
    if (remaining() != 0) {
      throw new MalformedDataException(remaining() + " unexpected trailing bytes");
    }
  }
}
