package io.schemalog.codec;

/** The binary encoding of a type. Implementations are stateless. */
public interface Codec<T> {
  void encode(T value, ByteWriter writer);

  /**
   * Reads one value. The result must not retain the reader's array, which the caller may reuse.
   *
   * @throws MalformedDataException if the bytes are not a valid encoding
   */
  T decode(ByteReader reader);

  default byte[] toBytes(T value) {
    ByteWriter writer = new ByteWriter();
    encode(value, writer);
    return writer.finish();
  }

  /** Decodes a value that occupies all of {@code bytes}. */
  default T fromBytes(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    T value = decode(reader);
    reader.requireEnd();
    return value;
  }
}
