package io.schemalog.catalog.row;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * MySQL's {@code ucs2} accepts surrogates, and converts each to three bytes that UTF-8 forbids.
 * Fields keep those bytes.
 */
public final class Surrogates {
  public static final int FIRST_BYTE = 0xED;
  public static final int BYTE_COUNT = 3;

  private Surrogates() {}

  /** Returns the surrogate at {@code index} of text that ends before {@code end}, or -1. */
  public static int findAt(byte[] text, int index, int end) {
    return text[index] == (byte) FIRST_BYTE && index + 2 < end && (text[index + 1] & 0xE0) == 0xA0
        ? 0xD000 | (text[index + 1] & 0x3F) << 6 | (text[index + 2] & 0x3F)
        : -1;
  }

  static String decode(byte[] text, int offset, int length) {
    StringBuilder result = new StringBuilder(length);
    int runStart = offset;
    int end = offset + length;
    for (int index = offset; index < end; index++) {
      int surrogate = findAt(text, index, end);
      if (surrogate >= 0) {
        result.append(new String(text, runStart, index - runStart, UTF_8)).append((char) surrogate);
        runStart = index + BYTE_COUNT;
        index = runStart - 1;
      }
    }
    return result.append(new String(text, runStart, end - runStart, UTF_8)).toString();
  }
}
