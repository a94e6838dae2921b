package io.schemalog.catalog.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.TypeKind;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.HexFormat;

/** Coercion to character and binary strings. Text is held as Unicode whatever its character set. */
final class StringCoercion {
  private static final Charset WINDOWS_1252 = Charset.forName("windows-1252");

  private StringCoercion() {}

  static String toText(Object value, CoercionTarget target) {
    ColumnType type = target.type();
    String text = decode(value, target);
    String charset = requireNonNull(type.collation()).charset();
    if (!charset.equals("utf8mb4")
        && !text.codePoints().allMatch(point -> isEncodable(point, charset, target))) {
      throw target.createIncorrectValueError(SqlError.INCORRECT_VALUE, "string", text);
    }
    if (type.kind() == TypeKind.CHAR) {
      text = ValueText.stripTrailingSpaces(text);
    }
    long excess = countExcess(text, type);
    if (excess <= 0) {
      return text;
    }
    if (excess > text.length() - ValueText.stripTrailingSpaces(text).length()) {
      throw target.createTooLongError();
    }
    return text.substring(0, text.length() - (int) excess);
  }

  static byte[] toBytes(Object value, CoercionTarget target) {
    ColumnType type = target.type();
    byte[] bytes = getBytes(value);
    if (bytes.length > type.maxByteLength()) {
      throw target.createTooLongError();
    }
    return type.kind() == TypeKind.BINARY ? Arrays.copyOf(bytes, type.length()) : bytes;
  }

  static byte[] getBytes(Object value) {
    return value instanceof byte[] bytes ? bytes : ValueText.format(value).getBytes(UTF_8);
  }

  /** Returns the bytes of {@code text} in the character set of {@code collation}. */
  static byte[] encode(String text, Collation collation) {
    if (!collation.charset().equals("latin1")) {
      return text.getBytes(UTF_8);
    }
    byte[] bytes = text.getBytes(WINDOWS_1252);
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = isLatin1Control(text.charAt(index)) ? (byte) text.charAt(index) : bytes[index];
    }
    return bytes;
  }

  private static String decode(Object value, CoercionTarget target) {
    if (!(value instanceof byte[] bytes)) {
      return ValueText.format(value);
    }
    if (requireNonNull(target.type().collation()).charset().equals("latin1")) {
      char[] characters = new String(bytes, WINDOWS_1252).toCharArray();
      for (int index = 0; index < bytes.length; index++) {
        char unsigned = (char) (bytes[index] & 0xFF);
        characters[index] = isLatin1Control(unsigned) ? unsigned : characters[index];
      }
      return new String(characters);
    }
    String text = new String(bytes, UTF_8);
    if (!Arrays.equals(text.getBytes(UTF_8), bytes)) {
      String prefix =
          HexFormat.of()
              .withPrefix("\\x")
              .withUpperCase()
              .formatHex(bytes, 0, Math.min(bytes.length, 16));
      throw target.createIncorrectValueError(SqlError.INCORRECT_VALUE, "string", prefix);
    }
    return text;
  }

  /** MySQL's latin1 is Windows-1252 with its five unassigned bytes mapped to control characters. */
  private static boolean isLatin1Control(int codePoint) {
    return codePoint == 0x81
        || codePoint == 0x8D
        || codePoint == 0x8F
        || codePoint == 0x90
        || codePoint == 0x9D;
  }

  private static boolean isEncodable(int codePoint, String charset, CoercionTarget target) {
    return codePoint < 0x80
        || switch (charset) {
          case "utf16", "utf16le", "utf32" -> true;
          case "utf8mb3", "ucs2" -> Character.isBmpCodePoint(codePoint);
          case "ascii" -> false;
          case "latin1" ->
              isLatin1Control(codePoint)
                  || WINDOWS_1252.newEncoder().canEncode(Character.toString(codePoint));
          default ->
              throw target.createError(
                  SqlError.NOT_SUPPORTED,
                  "Non-ASCII text in character set " + charset + " is not supported");
        };
  }

  /** Returns by how many characters, or for TEXT types bytes, {@code text} exceeds the capacity. */
  private static long countExcess(String text, ColumnType type) {
    if (!type.kind().isLargeObject()) {
      return text.length() <= type.length()
          ? 0
          : text.codePointCount(0, text.length()) - type.length();
    }
    if (text.length() * 4L <= type.maxByteLength()) {
      return 0;
    }
    Collation collation = requireNonNull(type.collation());
    long byteLength =
        switch (collation.charset()) {
          case "utf16", "utf16le", "ucs2" -> 2L * text.length();
          case "utf32" -> 4L * text.codePointCount(0, text.length());
          default -> encode(text, collation).length;
        };
    return byteLength - type.maxByteLength();
  }
}
