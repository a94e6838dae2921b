package io.schemalog.catalog.value;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_32BE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Converts between Unicode text and MySQL's character sets, which are given by name. The Unicode
 * sets, latin1 and ascii are complete. Any other holds the characters that it shares with ASCII,
 * and the rest are refused with error 1235.
 */
public final class CharacterSets {
  /** MySQL's latin1 from 0x80 to 0x9F: Windows-1252, and controls where that has no character. */
  private static final String LATIN1_FROM_0X80 =
      "€\u0081‚ƒ„…†‡ˆ‰Š‹Œ\u008DŽ\u008F\u0090‘’“”•–—˜™š›œ\u009DžŸ";

  /** The ASCII characters that swe7 replaces with Swedish letters or lacks. */
  private static final String SWE7_REPLACED = "@[\\]^`{|}~\u007F";

  private CharacterSets() {}

  /** Returns whether all text has the same bytes in {@code charset} as in UTF-8. */
  public static boolean isUtf8Subset(String charset) {
    return charset.startsWith("utf8") || charset.equals("ascii") || charset.equals("binary");
  }

  public static boolean canEncode(String text, String charset) {
    for (int index = 0; index < text.length(); index++) {
      if (!canEncode(text.charAt(index), charset)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the bytes of {@code text}, for which {@link #canEncode} must be true. */
  public static byte[] encode(String text, String charset) {
    if (!charset.equals("latin1")) {
      return text.getBytes(getJavaCharset(charset));
    }
    byte[] bytes = new byte[text.length()];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) findLatin1Code(text.charAt(index));
    }
    return bytes;
  }

  /**
   * Returns false if {@link #decode} refuses {@code bytes}, since only the ASCII characters of
   * {@code charset} are known.
   */
  public static boolean canDecode(byte[] bytes, String charset) {
    try {
      decode(bytes, charset);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  /** Returns the text that {@code bytes} encode, or null if they are invalid in {@code charset}. */
  public static @Nullable String decode(byte[] bytes, String charset) {
    if (charset.equals("latin1")) {
      char[] text = new char[bytes.length];
      for (int index = 0; index < text.length; index++) {
        int code = bytes[index] & 0xFF;
        text[index] =
            code >= 0x80 && code < 0xA0 ? LATIN1_FROM_0X80.charAt(code - 0x80) : (char) code;
      }
      return new String(text);
    }
    byte[] padded = padToCodeUnits(bytes, charset);
    String text = new String(padded, getJavaCharset(charset));
    return canEncode(text, charset) && Arrays.equals(encode(text, charset), padded) ? text : null;
  }

  /**
   * Returns the value of a literal with the introducer {@code _charset}: a string, a binary string
   * or an {@link EncodedText}.
   */
  public static Object decodeLiteral(byte[] bytes, String charset) {
    if (charset.equals("binary")) {
      return bytes;
    }
    String text = decode(bytes, charset);
    if (text == null) {
      throw new SqlException(
          SqlError.INVALID_CHARACTER_STRING,
          "Invalid %s character string: '%s'"
              .formatted(
                  charset,
                  HexFormat.of().withUpperCase().formatHex(bytes, 0, Math.min(bytes.length, 16))));
    }
    byte[] padded = padToCodeUnits(bytes, charset);
    return Arrays.equals(text.getBytes(UTF_8), padded) ? text : new EncodedText(text, padded);
  }

  /** MySQL completes the first code unit of a binary string with leading zero bytes. */
  private static byte[] padToCodeUnits(byte[] bytes, String charset) {
    int unitLength =
        switch (charset) {
          case "ucs2", "utf16", "utf16le" -> 2;
          case "utf32" -> 4;
          default -> 1;
        };
    int missingCount = Math.floorMod(-bytes.length, unitLength);
    if (missingCount == 0) {
      return bytes;
    }
    byte[] padded = new byte[bytes.length + missingCount];
    System.arraycopy(bytes, 0, padded, missingCount, bytes.length);
    return padded;
  }

  private static Charset getJavaCharset(String charset) {
    return switch (charset) {
      case "ucs2", "utf16" -> UTF_16BE;
      case "utf16le" -> UTF_16LE;
      case "utf32" -> UTF_32BE;
      default -> UTF_8;
    };
  }

  private static boolean canEncode(char character, String charset) {
    return switch (charset) {
      case "utf8mb4", "utf16", "utf16le", "utf32", "binary" -> true;
      case "utf8mb3", "ucs2" -> !Character.isSurrogate(character);
      case "ascii" -> character < 0x80;
      case "latin1" -> findLatin1Code(character) >= 0;
      default -> {
        if (character >= 0x80
            || (charset.equals("swe7") && SWE7_REPLACED.indexOf(character) >= 0)) {
          throw new SqlException(
              SqlError.NOT_SUPPORTED,
              "Schemalog does not support non-ASCII text in character set " + charset);
        }
        yield true;
      }
    };
  }

  /** Returns -1 if latin1 lacks {@code character}. */
  private static int findLatin1Code(char character) {
    if (character < 0x80 || (character >= 0xA0 && character <= 0xFF)) {
      return character;
    }
    int index = LATIN1_FROM_0X80.indexOf(character);
    return index < 0 ? -1 : 0x80 + index;
  }
}
