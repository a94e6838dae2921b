package io.schemalog.sql.ddl.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.value.CharacterSets;
import io.schemalog.catalog.value.EncodedText;
import io.schemalog.sql.ddl.syntax.DefaultSpec.CurrentTimestamp;
import io.schemalog.sql.ddl.syntax.DefaultSpec.Expression;
import io.schemalog.sql.ddl.syntax.DefaultSpec.Literal;
import io.schemalog.sql.parser.KnownCollations;
import io.schemalog.sql.parser.Token.Kind;
import io.schemalog.sql.parser.TokenCursor;
import java.math.BigDecimal;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The grammar of column defaults. */
final class DefaultParser {
  /** Longer numbers exceed DECIMAL's 65 digits, and MySQL reads them as DOUBLE. */
  private static final int MAX_EXACT_NUMBER_LENGTH = 81;

  private DefaultParser() {}

  static DefaultSpec readDefault(TokenCursor cursor) {
    if (cursor.isAt("(")) {
      return readExpression(cursor);
    }
    DefaultSpec constant = acceptConstant(cursor);
    if (constant == null) {
      throw cursor.createError("expected a literal, or an expression in parentheses");
    }
    return constant;
  }

  static @Nullable CurrentTimestamp acceptCurrentTimestamp(TokenCursor cursor) {
    if (!(cursor.isAt("NOW", "(") && cursor.accept("NOW"))
        && !cursor.acceptAny("CURRENT_TIMESTAMP", "LOCALTIME", "LOCALTIMESTAMP")) {
      return null;
    }
    int precision = 0;
    if (cursor.accept("(")) {
      precision = cursor.isAt(")") ? 0 : cursor.readSmallInteger();
      cursor.expect(")");
    }
    return new CurrentTimestamp(precision);
  }

  private static Expression readExpression(TokenCursor cursor) {
    int start = cursor.getIndex();
    cursor.expect("(");
    DefaultSpec constant;
    if (cursor.isAt("-", "(") && cursor.peekToken(2).kind() == Kind.NUMBER) {
      // A dump spells DEFAULT (-5) as DEFAULT (-(5)).
      cursor.expect("-", "(");
      DefaultSpec negated = createNumber(cursor, "-" + cursor.readToken().value());
      constant = cursor.accept(")") ? negated : null;
    } else {
      constant = acceptConstant(cursor);
    }
    boolean isConstant = cursor.isAt(")");
    cursor.rewindTo(start);
    return new Expression(ExpressionText.readText(cursor), isConstant ? constant : null);
  }

  private static @Nullable DefaultSpec acceptConstant(TokenCursor cursor) {
    if (cursor.accept("NULL")) {
      return DefaultSpec.NULL;
    }
    if (cursor.isAtAny("TRUE", "FALSE")) {
      return new Literal(cursor.readToken().matches("TRUE") ? BigDecimal.ONE : BigDecimal.ZERO);
    }
    if (cursor.isAtAny("-", "+") && cursor.peekToken(1).kind() == Kind.NUMBER) {
      return createNumber(cursor, cursor.readToken().value() + cursor.readToken().value());
    }
    String characterSet =
        cursor.isAt(Kind.WORD)
            ? KnownCollations.findIntroducedCharacterSet(cursor.peekToken(0).value())
            : null;
    if (characterSet != null) {
      cursor.readToken();
      byte[] bytes = readBytes(cursor);
      if (characterSet.equals("binary") || !CharacterSets.canDecode(bytes, characterSet)) {
        return new Literal(new DefaultSpec.IntroducedBytes(bytes, characterSet));
      }
      Object value = CharacterSets.decodeLiteral(bytes, characterSet);
      // A plain string stands for its bytes in the connection's character set.
      return new Literal(
          value instanceof String text && text.length() != bytes.length
              ? new EncodedText(text, bytes)
              : value);
    }
    if (cursor.isAtAny("DATE", "TIME", "TIMESTAMP") && cursor.peekToken(1).kind() == Kind.STRING) {
      cursor.readToken();
      return new DefaultSpec.TemporalLiteral(cursor.readString());
    }
    return switch (cursor.peekToken(0).kind()) {
      case NUMBER -> createNumber(cursor, cursor.readToken().value());
      case STRING ->
          new Literal(
              cursor.isNationalString(cursor.peekToken(0))
                      && !CharacterSets.isUtf8Subset(cursor.getDialect().characterSet())
                  ? new String(readBytes(cursor), UTF_8)
                  : readStrings(cursor));
      case HEX_DIGITS, BINARY_DIGITS -> new Literal(readBytes(cursor));
      case WORD, QUOTED_IDENTIFIER, SYMBOL, END -> acceptCurrentTimestamp(cursor);
    };
  }

  static byte[] readBytes(TokenCursor cursor) {
    return switch (cursor.peekToken(0).kind()) {
      case HEX_DIGITS -> parseHexDigits(cursor.readToken().value());
      case BINARY_DIGITS -> parseBinaryDigits(cursor.readToken().value());
      default -> CharacterSets.encode(readStrings(cursor), cursor.getDialect().characterSet());
    };
  }

  private static String readStrings(TokenCursor cursor) {
    StringBuilder text = new StringBuilder(cursor.readString());
    while (cursor.isAt(Kind.STRING)) {
      text.append(cursor.readString());
    }
    return text.toString();
  }

  private static Literal createNumber(TokenCursor cursor, String text) {
    if (text.length() <= MAX_EXACT_NUMBER_LENGTH && !text.contains("e") && !text.contains("E")) {
      return new Literal(new BigDecimal(text));
    }
    double value = Double.parseDouble(text);
    if (Double.isInfinite(value)) {
      throw cursor.createError("the number before this is out of range");
    }
    return new Literal(value);
  }

  private static byte[] parseHexDigits(String digits) {
    return HexFormat.of().parseHex("0".repeat(digits.length() % 2) + digits);
  }

  private static byte[] parseBinaryDigits(String digits) {
    byte[] bytes = new byte[Math.ceilDiv(digits.length(), Byte.SIZE)];
    for (int bit = 0; bit < digits.length(); bit++) {
      if (digits.charAt(digits.length() - 1 - bit) == '1') {
        bytes[bytes.length - 1 - bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
      }
    }
    return bytes;
  }
}
