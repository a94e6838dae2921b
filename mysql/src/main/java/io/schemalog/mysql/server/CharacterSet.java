package io.schemalog.mysql.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.nio.charset.Charset;
import java.util.Locale;

/**
 * The supported connection character sets. Text is UTF-8 everywhere behind the connection. The
 * {@code mysql} client chooses latin1 under the C locale.
 */
public enum CharacterSet {
  /** Also serves utf8mb3, its subset: supplementary characters pass through unchanged. */
  UTF8MB4(46, 4),
  LATIN1(8, 1);

  /** MySQL's latin1 is windows-1252, with the five unassigned bytes mapped to C1 controls. */
  private static final class Latin1 {
    static final String CHARACTERS = listCharacters();

    private static String listCharacters() {
      Charset windows1252 = Charset.forName("windows-1252");
      StringBuilder characters = new StringBuilder();
      for (int code = 0; code < 256; code++) {
        char character = new String(new byte[] {(byte) code}, windows1252).charAt(0);
        characters.append(character == '\uFFFD' ? (char) code : character);
      }
      return characters.toString();
    }
  }

  private final int collationId;
  private final int maxBytesPerCharacter;

  CharacterSet(int collationId, int maxBytesPerCharacter) {
    this.collationId = collationId;
    this.maxBytesPerCharacter = maxBytesPerCharacter;
  }

  /** Returns the character set that MySQL calls {@code name}, or throws error 1115. */
  public static CharacterSet forName(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "utf8mb4", "utf8mb3", "utf8", "binary" -> UTF8MB4;
      case "latin1", "ascii" -> LATIN1;
      default -> throw createUnsupportedError("character set '" + name + "'");
    };
  }

  /** Returns the character set of the collation that a handshake names, or throws error 1115. */
  static CharacterSet forCollationId(int id) {
    if ((id >= 192 && id <= 215) || (id >= 223 && id <= 247)) {
      return UTF8MB4;
    }
    return switch (id) {
      case 0, 33, 45, 46, 63, 76, 83, 255 -> UTF8MB4;
      case 5, 8, 11, 15, 31, 47, 48, 49, 65, 94 -> LATIN1;
      default -> throw createUnsupportedError("the character set of collation " + id);
    };
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  int getCollationId() {
    return collationId;
  }

  int getMaxBytesPerCharacter() {
    return maxBytesPerCharacter;
  }

  /** Returns whether the bytes denote the same text in this character set and in UTF-8. */
  boolean isSameInUtf8(byte[] bytes, int offset, int length) {
    if (this == LATIN1) {
      for (int index = offset; index < offset + length; index++) {
        if (bytes[index] < 0) {
          return false;
        }
      }
    }
    return true;
  }

  String decode(byte[] bytes, int offset, int length) {
    if (this == UTF8MB4) {
      return new String(bytes, offset, length, UTF_8);
    }
    char[] text = new char[length];
    for (int index = 0; index < length; index++) {
      text[index] = Latin1.CHARACTERS.charAt(bytes[offset + index] & 0xFF);
    }
    return new String(text);
  }

  /** Encodes {@code text}, or throws where MySQL would substitute a question mark. */
  byte[] encode(String text) {
    if (this == UTF8MB4) {
      return text.getBytes(UTF_8);
    }
    byte[] bytes = new byte[text.length()];
    for (int index = 0; index < bytes.length; index++) {
      int code = Latin1.CHARACTERS.indexOf(text.charAt(index));
      if (code < 0) {
        throw new SqlException(
            SqlError.INCORRECT_VALUE,
            "The connection's character set latin1 cannot represent U+%04X; use utf8mb4"
                .formatted(text.codePointAt(index)));
      }
      bytes[index] = (byte) code;
    }
    return bytes;
  }

  /** Encodes an error message, with an escape for each character that this set does not have. */
  byte[] encodeMessage(String message) {
    StringBuilder text = new StringBuilder();
    for (int codePoint : message.codePoints().toArray()) {
      if (this == UTF8MB4 || Latin1.CHARACTERS.indexOf(codePoint) >= 0) {
        text.appendCodePoint(codePoint);
      } else {
        text.append("\\%04X".formatted(codePoint));
      }
    }
    return encode(text.toString());
  }

  private static SqlException createUnsupportedError(String subject) {
    return new SqlException(
        SqlError.UNKNOWN_CHARACTER_SET,
        "Connections support utf8mb4, utf8mb3 and latin1, not " + subject);
  }
}
