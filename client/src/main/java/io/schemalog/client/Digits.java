package io.schemalog.client;

import java.util.Arrays;

/** Parses non-negative decimal integers in place. Anything else gives {@link #NOT_A_NUMBER}. */
public final class Digits {
  public static final long NOT_A_NUMBER = Long.MIN_VALUE;

  private Digits() {}

  static long parse(byte[] bytes, int offset, int length) {
    long value = length <= 0 ? NOT_A_NUMBER : 0;
    for (int index = offset; index < offset + length; index++) {
      int digit = bytes[index] - '0';
      if (digit < 0 || digit > 9) {
        return NOT_A_NUMBER;
      }
      value = value * 10 + digit;
    }
    return value;
  }

  /** Returns the integer that follows {@code prefix} in the given range. */
  public static long parseAfterPrefix(byte[] bytes, int offset, int length, byte[] prefix) {
    int end = offset + prefix.length;
    return length > prefix.length && Arrays.equals(bytes, offset, end, prefix, 0, prefix.length)
        ? parse(bytes, end, length - prefix.length)
        : NOT_A_NUMBER;
  }
}
