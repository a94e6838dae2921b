package io.schemalog.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.value.WildcardSyntax;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Operations on strings in the collation {@code utf8mb4_0900_bin}, and on binary strings. */
public final class Strings {
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private Strings() {}

  /** Returns the range as a string if it is valid UTF-8, and otherwise a copy of its bytes. */
  public static Object decodeIfUtf8(byte[] bytes, int offset, int length) {
    String text = new String(bytes, offset, length, UTF_8);
    if (text.indexOf(REPLACEMENT_CHARACTER) < 0) {
      return text;
    }
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    return Arrays.equals(text.getBytes(UTF_8), copy) ? text : copy;
  }

  /** Compares by code point, which differs from {@link String#compareTo} for surrogates. */
  static int compare(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int index = 0; index < commonLength; index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return Integer.compare(left.codePointAt(index), right.codePointAt(index));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  /** Returns the bytes of a string or a binary string, or null for any other value. */
  static byte @Nullable [] findBytes(Object value) {
    return switch (value) {
      case String text -> text.getBytes(UTF_8);
      case byte[] bytes -> bytes;
      case BinaryLiteral literal -> literal.bytes();
      default -> null;
    };
  }

  static boolean matchesLike(Object textValue, Object patternValue) {
    if (!(textValue instanceof String text && patternValue instanceof String pattern)) {
      throw Refusals.create("LIKE on anything but character strings");
    }
    return WildcardSyntax.LIKE.matches(pattern, text);
  }
}
