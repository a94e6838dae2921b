package io.schemalog.codec;

import java.util.List;

/** A sequence of {@code size} bytes in several arrays, none of which may change. */
public record ByteChunks(List<byte[]> arrays, int size) {
  public static final ByteChunks EMPTY = new ByteChunks(List.of(), 0);

  public static ByteChunks wrap(byte[] array) {
    return new ByteChunks(List.of(array), array.length);
  }

  /** Returns the only array, or else a concatenation. */
  public byte[] toByteArray() {
    if (arrays.size() == 1) {
      return arrays.getFirst();
    }
    ByteWriter writer = new ByteWriter(size);
    arrays.forEach(writer::writeRaw);
    return writer.finish();
  }
}
