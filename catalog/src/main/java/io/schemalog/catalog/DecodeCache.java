package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Recently decoded immutable values, by their bytes. No encoding is a prefix of another, so the
 * only one with which an input can start is its predecessor in sort order. Thread-safe.
 */
final class DecodeCache<T> {
  private final Function<ByteReader, T> decoder;
  private final int maxBytes;
  private final NavigableMap<ByteBuffer, T> valuesByEncoding = new TreeMap<>();
  private int cachedBytes;

  /** The cache is cleared before its encodings would exceed {@code maxBytes}. */
  DecodeCache(Function<ByteReader, T> decoder, int maxBytes) {
    this.decoder = decoder;
    this.maxBytes = maxBytes;
  }

  T decode(ByteReader reader) {
    T value = readCached(reader);
    if (value == null) {
      int start = reader.position();
      value = decoder.apply(reader);
      int length = reader.position() - start;
      if (length <= maxBytes) {
        add(new ByteReader(reader.array(), start, length).readRaw(length), value);
      }
    }
    return value;
  }

  private synchronized @Nullable T readCached(ByteReader reader) {
    ByteBuffer input = ByteBuffer.wrap(reader.array(), reader.position(), reader.remaining());
    Map.Entry<ByteBuffer, T> entry = valuesByEncoding.floorEntry(input);
    if (entry == null) {
      return null;
    }
    int length = entry.getKey().remaining();
    int mismatchIndex = entry.getKey().mismatch(input);
    if (mismatchIndex >= 0 && mismatchIndex < length) {
      return null;
    }
    reader.skip(length);
    return entry.getValue();
  }

  private synchronized void add(byte[] encoding, T value) {
    if (cachedBytes + encoding.length > maxBytes) {
      valuesByEncoding.clear();
      cachedBytes = 0;
    }
    valuesByEncoding.put(ByteBuffer.wrap(encoding), value);
    cachedBytes += encoding.length;
  }
}
