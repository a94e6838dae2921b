package io.schemalog.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;

/**
 * A read position in a range of an array; subclasses add an encoding. Every length is checked
 * against the remaining bytes before anything is allocated, and every violation is a {@link
 * MalformedDataException}.
 */
public abstract class BoundedReader {
  protected final byte[] array;
  private final int limit;
  private int position;

  protected BoundedReader(byte[] array, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, array.length);
    this.array = array;
    this.position = offset;
    this.limit = offset + length;
  }

  /** Reads {@code length} bytes of UTF-8. */
  public final String readString(int length) {
    return new String(array, skip(length), length, UTF_8);
  }

  public final byte[] readRaw(int length) {
    int offset = skip(length);
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  /** Advances by {@code length} bytes and returns their offset in {@link #array()}. */
  public final int skip(int length) {
    requireRemaining(length);
    int offset = position;
    position += length;
    return offset;
  }

  /** Returns the backing array, for reading a range returned by {@link #skip} without a copy. */
  public final byte[] array() {
    return array;
  }

  public final int position() {
    return position;
  }

  public final int remaining() {
    return limit - position;
  }

  protected final void requireRemaining(long length) {
    if (length < 0 || length > remaining()) {
      throw new MalformedDataException(
          "expected " + Long.toUnsignedString(length) + " bytes, found " + remaining());
    }
  }
}
