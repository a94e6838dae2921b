package io.schemalog.sql.query.syntax;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.value.CharacterSets;
import io.schemalog.codec.ByteWriter;
import io.schemalog.plan.BinaryLiteral;
import io.schemalog.plan.Strings;
import io.schemalog.sql.parser.KnownCollations;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** Decodes the token under a {@link ByteLexer} into a value or an identifier. */
final class Literals {
  private static final int MAX_SAFE_LONG_DIGITS = 18;
  private static final int MAX_NUMBER_LENGTH = 400;

  private Literals() {}

  static boolean isNumber(ByteLexer.Kind kind) {
    return kind == ByteLexer.Kind.INTEGER
        || kind == ByteLexer.Kind.DECIMAL
        || kind == ByteLexer.Kind.DOUBLE;
  }

  static boolean isLiteral(ByteLexer.Kind kind) {
    return switch (kind) {
      case STRING, INTEGER, DECIMAL, DOUBLE, HEX_DIGITS, BINARY_DIGITS -> true;
      case WORD, QUOTED_IDENTIFIER, SYMBOL, END -> false;
    };
  }

  static Object decodeValue(ByteLexer lexer) {
    return switch (lexer.kind()) {
      case STRING -> decodeString(lexer);
      case INTEGER, DECIMAL, DOUBLE -> decodeNumber(lexer, false);
      case HEX_DIGITS -> decodeDigits(lexer, 4);
      case BINARY_DIGITS -> decodeDigits(lexer, 1);
      case WORD, QUOTED_IDENTIFIER, SYMBOL, END ->
          throw lexer.createSyntaxError("expected a literal");
    };
  }

  /** Returns the character set if the token is an introducer such as {@code _latin1}. */
  static @Nullable String findIntroducedCharacterSet(ByteLexer lexer) {
    if (lexer.kind() != ByteLexer.Kind.WORD || lexer.array()[lexer.start()] != '_') {
      return null;
    }
    // Drivers write this one before every BLOB.
    return lexer.isKeyword("_BINARY")
        ? "binary"
        : KnownCollations.findIntroducedCharacterSet(decodeIdentifier(lexer));
  }

  /** Returns whether the token is a string such as {@code N'a'}. */
  static boolean isNationalString(ByteLexer lexer) {
    return lexer.kind() == ByteLexer.Kind.STRING && findContentStart(lexer) == lexer.start() + 2;
  }

  /** Decodes the literal that follows the introducer of {@code characterSet}. */
  static Object decodeIntroduced(ByteLexer lexer, String characterSet) {
    byte[] bytes =
        switch (lexer.kind()) {
          case STRING -> unquote(lexer);
          case HEX_DIGITS -> decodeDigits(lexer, 4).bytes();
          case BINARY_DIGITS -> decodeDigits(lexer, 1).bytes();
          default -> throw lexer.createSyntaxError("expected a string");
        };
    return CharacterSets.decodeLiteral(bytes, characterSet);
  }

  static Object decodeNumber(ByteLexer lexer, boolean negative) {
    byte[] sql = lexer.array();
    int length = lexer.end() - lexer.start();
    if (lexer.kind() == ByteLexer.Kind.INTEGER && length <= MAX_SAFE_LONG_DIGITS) {
      long value = 0;
      for (int index = lexer.start(); index < lexer.end(); index++) {
        value = value * 10 + (sql[index] - '0');
      }
      return negative ? -value : value;
    }
    return parseNumber((negative ? "-" : "") + new String(sql, lexer.start(), length, US_ASCII));
  }

  static Object parseNumber(String text) {
    if (text.length() > MAX_NUMBER_LENGTH) {
      throw new SqlException(
          SqlError.LIMIT_EXCEEDED,
          "A number is longer than the limit of " + MAX_NUMBER_LENGTH + " characters");
    }
    if (text.indexOf('e') >= 0 || text.indexOf('E') >= 0) {
      double value = Double.parseDouble(text);
      if (Double.isInfinite(value)) {
        throw new SqlException(
            SqlError.ILLEGAL_VALUE_FOR_TYPE,
            "Illegal double '" + text + "' value found during parsing");
      }
      return value;
    }
    return text.indexOf('.') < 0 ? Values.fromInteger(new BigInteger(text)) : new BigDecimal(text);
  }

  static String decodeIdentifier(ByteLexer lexer) {
    return lexer.kind() == ByteLexer.Kind.WORD
        ? new String(lexer.array(), lexer.start(), lexer.end() - lexer.start(), UTF_8)
        : new String(unquote(lexer), UTF_8);
  }

  /** Returns the content of a string or a quoted identifier. */
  static byte[] unquote(ByteLexer lexer) {
    byte[] sql = lexer.array();
    int contentEnd = lexer.end() - 1;
    byte quote = sql[contentEnd];
    ByteWriter content = new ByteWriter(contentEnd - lexer.start());
    int index = findContentStart(lexer);
    while (index < contentEnd) {
      byte current = sql[index++];
      if (current == '\\' && quote != '`') {
        writeEscape(sql[index++], content);
      } else {
        content.writeByte(current);
        index += current == quote ? 1 : 0;
      }
    }
    return content.toByteArray();
  }

  /** Returns a string, or the bytes themselves if they are not UTF-8, as drivers send BLOBs. */
  private static Object decodeString(ByteLexer lexer) {
    if (lexer.isEscaped()) {
      byte[] content = unquote(lexer);
      return Strings.decodeIfUtf8(content, 0, content.length);
    }
    int contentStart = findContentStart(lexer);
    return Strings.decodeIfUtf8(lexer.array(), contentStart, lexer.end() - 1 - contentStart);
  }

  private static int findContentStart(ByteLexer lexer) {
    boolean hasPrefix = lexer.array()[lexer.start()] != lexer.array()[lexer.end() - 1];
    return lexer.start() + (hasPrefix ? 2 : 1);
  }

  private static void writeEscape(byte escaped, ByteWriter content) {
    if (escaped == '%' || escaped == '_') {
      content.writeByte('\\');
    }
    content.writeByte(
        switch (escaped) {
          case '0' -> 0;
          case 'b' -> '\b';
          case 'n' -> '\n';
          case 'r' -> '\r';
          case 't' -> '\t';
          case 'Z' -> 0x1A;
          default -> escaped;
        });
  }

  private static BinaryLiteral decodeDigits(ByteLexer lexer, int bitsPerDigit) {
    byte[] sql = lexer.array();
    boolean quoted = sql[lexer.start()] != '0';
    int digitsEnd = lexer.end() - (quoted ? 1 : 0);
    int digitCount = digitsEnd - lexer.start() - 2;
    int digitsPerByte = Byte.SIZE / bitsPerDigit;
    byte[] bytes = new byte[Math.ceilDiv(digitCount, digitsPerByte)];
    for (int index = 0; index < digitCount; index++) {
      int digit = Character.digit(sql[digitsEnd - 1 - index], 1 << bitsPerDigit);
      if (digit < 0 || (quoted && digitsPerByte == 2 && digitCount % 2 != 0)) {
        throw lexer.createSyntaxError("invalid digits in literal");
      }
      bytes[bytes.length - 1 - index / digitsPerByte] |=
          (byte) (digit << (index % digitsPerByte * bitsPerDigit));
    }
    return new BinaryLiteral(bytes);
  }
}
