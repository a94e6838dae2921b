package io.schemalog.server.execution;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A range of keys in unsigned byte order.
 *
 * @param from the inclusive lower bound
 * @param to the exclusive upper bound, or null for none
 */
public record KeyRange(byte[] from, byte @Nullable [] to) {
  public static final KeyRange ALL = new KeyRange(new byte[0], null);

  /** Returns the range of the keys whose first parts are {@code prefix}. */
  static KeyRange ofPrefix(byte[] prefix) {
    return new KeyRange(prefix, computePrefixEnd(prefix));
  }

  /** No key part starts with 0xFF, so this is above every key that extends {@code prefix}. */
  static byte[] computePrefixEnd(byte[] prefix) {
    byte[] end = Arrays.copyOf(prefix, prefix.length + 1);
    end[prefix.length] = (byte) 0xFF;
    return end;
  }
}
