package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.MalformedDataException;
import java.time.DateTimeException;
import java.util.function.Supplier;

/** Checks for decoders whose input is untrusted. */
final class Decoding {
  private Decoding() {}

  /** Runs {@code decoder}, reporting a rejected constructor argument as malformed data. */
  static <T> T check(Supplier<T> decoder) {
    try {
      return decoder.get();
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      throw new MalformedDataException(String.valueOf(e.getMessage()), e);
    }
  }

  /** Reads an enum constant that was written as its name. */
  static <E extends Enum<E>> E readEnum(Class<E> type, ByteReader reader) {
    return check(() -> Enum.valueOf(type, reader.readString()));
  }
}
