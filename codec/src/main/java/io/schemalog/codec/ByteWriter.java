package io.schemalog.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.BufferOverflowException;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A growable, reusable output buffer. Fixed-width integers are big-endian. Not thread-safe. */
public final class ByteWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int MAX_VAR_LONG_LENGTH = 10;

  private byte[] array;
  private int size;
  private int minDeferredBytes = Integer.MAX_VALUE;
  private int growthLimit = Integer.MAX_VALUE;
  private ByteChunks deferred = ByteChunks.EMPTY;

  public ByteWriter() {
    this(128);
  }

  public ByteWriter(int initialCapacity) {
    array = new byte[initialCapacity];
  }

  /** Returns a writer whose {@link #writeTrailer} does not copy {@code minBytes} or more. */
  public static ByteWriter createDeferring(int minBytes) {
    ByteWriter writer = new ByteWriter();
    writer.minDeferredBytes = minBytes;
    return writer;
  }

  /**
   * Returns a writer that throws {@link BufferOverflowException} instead of growing once it holds
   * more than {@code growthLimit} bytes.
   */
  public static ByteWriter createBounded(int growthLimit) {
    ByteWriter writer = new ByteWriter();
    writer.growthLimit = growthLimit;
    return writer;
  }

  /**
   * Returns a writer that throws {@link BufferOverflowException}, cheaply and without a stack
   * trace, instead of exceeding {@code capacity} bytes.
   */
  public static ByteWriter createFixed(int capacity) {
    ByteWriter writer = new ByteWriter(capacity);
    writer.growthLimit = -1;
    return writer;
  }

  public void writeByte(int value) {
    ensureWritable(1);
    array[size++] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeInt(int value) {
    ensureWritable(Integer.BYTES);
    INT.set(array, size, value);
    size += Integer.BYTES;
  }

  public void writeLong(long value) {
    ensureWritable(Long.BYTES);
    LONG.set(array, size, value);
    size += Long.BYTES;
  }

  /** Writes a non-negative int in 1 to 5 bytes. */
  public void writeVarInt(int value) {
    if (value < 0) {
      throw new IllegalArgumentException("value must not be negative: " + value);
    }
    writeVarLong(value);
  }

  /** Writes {@code value} as unsigned LEB128, in 1 to 10 bytes. */
  public void writeVarLong(long value) {
    if (array.length - size < MAX_VAR_LONG_LENGTH) {
      ensureWritable(getVarLongLength(value));
    }
    while ((value & ~0x7FL) != 0) {
      array[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    array[size++] = (byte) value;
  }

  /** Returns the number of bytes that {@link #writeVarLong} writes for {@code value}. */
  public static int getVarLongLength(long value) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
  }

  /** Writes {@code value} zigzag-encoded, so that small negative values are short too. */
  public void writeSignedVarLong(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  /** Writes a length prefix and {@code bytes}. */
  public void writeBytes(byte[] bytes) {
    writeVarInt(bytes.length);
    writeRaw(bytes);
  }

  /** Like {@link #writeBytes}, for the last field of a message. */
  public void writeTrailer(ByteChunks bytes) {
    writeVarInt(bytes.size());
    if (bytes.size() >= minDeferredBytes) {
      deferred = bytes;
      return;
    }
    ensureWritable(bytes.size());
    for (int index = 0; index < bytes.arrays().size(); index++) {
      writeRaw(bytes.arrays().get(index));
    }
  }

  /** Returns the trailer that follows the {@link #size} bytes of {@link #array}, if deferred. */
  public ByteChunks getDeferred() {
    return deferred;
  }

  public void writeString(String value) {
    writeBytes(value.getBytes(UTF_8));
  }

  /** Writes {@code bytes} without a length prefix. */
  public void writeRaw(byte[] bytes) {
    writeRaw(bytes, 0, bytes.length);
  }

  public void writeRaw(byte[] bytes, int offset, int length) {
    ensureWritable(length);
    System.arraycopy(bytes, offset, array, size, length);
    size += length;
  }

  /** Writes a count and the elements, each of which must occupy at least one byte. */
  public <T> void writeList(Collection<T> elements, BiConsumer<? super T, ByteWriter> encoder) {
    writeVarInt(elements.size());
    for (T element : elements) {
      encoder.accept(element, this);
    }
  }

  /** Writes a count, and each key and value in the order of {@code map}. */
  public <V> void writeMap(Map<String, V> map, BiConsumer<? super V, ByteWriter> valueEncoder) {
    writeVarInt(map.size());
    map.forEach((key, value) -> {
      writeString(key);
      valueEncoder.accept(value, this);
    });
  }

  public <T> void writeNullable(@Nullable T value, BiConsumer<? super T, ByteWriter> encoder) {
    writeBoolean(value != null);
    if (value != null) {
      encoder.accept(value, this);
    }
  }

  public void writeStrings(Collection<String> values) {
    writeList(values, (value, writer) -> writer.writeString(value));
  }

  public void writeNullableString(@Nullable String value) {
    writeNullable(value, (present, writer) -> writer.writeString(present));
  }

  /** Overwrites the four bytes at {@code offset}, for a length known only after the content. */
  public void setInt(int offset, int value) {
    INT.set(array, offset, value);
  }

  public int size() {
    return size;
  }

  /** Returns the backing array, whose first {@link #size} bytes are valid until the next write. */
  public byte[] array() {
    return array;
  }

  /** Discards everything after the first {@code newSize} bytes. */
  public void truncate(int newSize) {
    if (newSize < 0 || newSize > size) {
      throw new IllegalArgumentException("newSize " + newSize + " is outside 0.." + size);
    }
    size = newSize;
  }

  public void clear() {
    size = 0;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, size);
  }

  /**
   * Like {@link #toByteArray}, without a copy of a full array. Nothing may be overwritten later.
   */
  public byte[] finish() {
    return size == array.length ? array : toByteArray();
  }

  private static final class Overflow extends BufferOverflowException {
    private static final long serialVersionUID = 1;

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }

  private void ensureWritable(int length) {
    if (length > array.length - size) {
      if (size > growthLimit) {
        throw new Overflow();
      }
      array = Arrays.copyOf(array, Math.max(Math.addExact(size, length), array.length * 2));
    }
  }
}
