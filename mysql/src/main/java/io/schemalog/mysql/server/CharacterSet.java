package io.schemalog.mysql.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.value.CharacterSets;
import java.util.Arrays;
import java.util.Locale;

/**
 * The supported connection character sets. Text is UTF-8 everywhere behind the connection. The
 * {@code mysql} client chooses latin1 under the C locale.
 */
public enum CharacterSet {
  /** Also serves utf8mb3, its subset: supplementary characters pass through unchanged. */
  UTF8MB4(45, 4),
  LATIN1(8, 1),
  ASCII(11, 1);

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
      case "latin1" -> LATIN1;
      case "ascii" -> ASCII;
      default -> throw createUnsupportedError("character set '" + name + "'");
    };
  }

  /** Returns the character set of the collation that a handshake names, or throws error 1115. */
  static CharacterSet forCollationId(int id) {
    return forName(HandshakeCollations.getCollation(id).charset());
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
    if (this != UTF8MB4) {
      for (int index = offset; index < offset + length; index++) {
        if (bytes[index] < 0) {
          return false;
        }
      }
    }
    return true;
  }

  /** Decodes with U+FFFD in place of the bytes that are invalid in this character set. */
  public String decodeLeniently(byte[] bytes, int offset, int length) {
    return this == LATIN1
        ? decode(bytes, offset, length)
        : new String(bytes, offset, length, this == ASCII ? US_ASCII : UTF_8);
  }

  String decode(byte[] bytes, int offset, int length) {
    if (this == ASCII && !isSameInUtf8(bytes, offset, length)) {
      throw new SqlException(
          SqlError.INCORRECT_VALUE,
          "The connection's character set is ascii, but the statement has other bytes; use utf8mb4");
    }
    return this == UTF8MB4
        ? new String(bytes, offset, length, UTF_8)
        : requireNonNull(
            CharacterSets.decode(Arrays.copyOfRange(bytes, offset, offset + length), getName()));
  }

  /** Encodes {@code text}, or throws where MySQL would substitute a question mark. */
  public byte[] encode(String text) {
    if (this == UTF8MB4) {
      return text.getBytes(UTF_8);
    }
    if (!CharacterSets.canEncode(text, getName())) {
      throw new SqlException(
          SqlError.INCORRECT_VALUE,
          "The connection's character set %s cannot represent U+%04X; use utf8mb4"
              .formatted(
                  getName(),
                  text.codePoints().filter(point -> !canEncode(point)).findFirst().orElseThrow()));
    }
    return CharacterSets.encode(text, getName());
  }

  private boolean canEncode(int codePoint) {
    return CharacterSets.canEncode(Character.toString(codePoint), getName());
  }

  /** Encodes an error message, with an escape for each character that this set does not have. */
  byte[] encodeMessage(String message) {
    StringBuilder text = new StringBuilder();
    for (int codePoint : message.codePoints().toArray()) {
      if (canEncode(codePoint)) {
        text.appendCodePoint(codePoint);
      } else {
        text.append("\\%04X".formatted(codePoint));
      }
    }
    return encode(text.toString());
  }

  static SqlException createUnsupportedError(String subject) {
    return new SqlException(
        SqlError.UNKNOWN_CHARACTER_SET,
        "Connections support utf8mb4, utf8mb3, latin1 and ascii, not " + subject);
  }
}
