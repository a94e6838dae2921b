package io.schemalog.sql.query.syntax;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.SqlException;
import io.schemalog.plan.Refusals;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.SyntaxErrors;
import java.util.List;

/**
 * A cursor over the tokens of a UTF-8 statement that allocates nothing. It follows the same rules
 * as {@link io.schemalog.sql.parser.SqlLexer}, which works on strings and is too slow to run for
 * every query. Confined to one thread.
 */
public final class ByteLexer {
  enum Kind {
    WORD,
    QUOTED_IDENTIFIER,
    STRING,
    INTEGER,
    DECIMAL,
    DOUBLE,
    HEX_DIGITS,
    BINARY_DIGITS,
    SYMBOL,
    END
  }

  private static final byte[] EMPTY = {};
  private static final int VERSION_DIGITS = 5;
  private static final List<String> HINTED_KEYWORDS =
      List.of("SELECT", "INSERT", "UPDATE", "DELETE");
  private static final boolean[] WORD_BYTES = new boolean[256];

  static {
    for (int value = 0; value < WORD_BYTES.length; value++) {
      WORD_BYTES[value] =
          value >= 0x80 || value == '_' || value == '$' || Character.isLetterOrDigit(value);
    }
  }

  private byte[] sql = EMPTY;
  private int origin;
  private int limit;
  private boolean inVersionedComment;
  private Kind kind = Kind.END;
  private int start;
  private int end;
  private boolean afterSpace;
  private boolean escaped;

  /** Moves to the first token of the given range. */
  public void reset(byte[] newSql, int offset, int length) {
    sql = newSql;
    origin = offset;
    limit = offset + length;
    start = offset;
    end = offset;
    inVersionedComment = false;
    advance();
  }

  /** Drops the reference to the statement, which may be large. */
  void release() {
    sql = EMPTY;
  }

  byte[] array() {
    return sql;
  }

  Kind kind() {
    return kind;
  }

  int start() {
    return start;
  }

  int end() {
    return end;
  }

  /** Returns whether whitespace or a comment precedes the token. */
  boolean isAfterSpace() {
    return afterSpace;
  }

  /** Returns whether the quoted token contains an escape sequence or a doubled quote. */
  boolean isEscaped() {
    return escaped;
  }

  boolean isSymbol(char symbol) {
    return kind == Kind.SYMBOL && sql[start] == symbol;
  }

  /** Returns whether the token is {@code keyword}, which must be in upper case. */
  public boolean isKeyword(String keyword) {
    if (kind != Kind.WORD || end - start != keyword.length()) {
      return false;
    }
    for (int index = 0; index < keyword.length(); index++) {
      if ((sql[start + index] & ~0x20) != (keyword.charAt(index) & ~0x20)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the first byte after the token and any spaces, or 0 at the end. */
  byte peekByte() {
    int index = end;
    while (getByte(index) == ' ') {
      index++;
    }
    return getByte(index);
  }

  SqlException createSyntaxError(String reason) {
    int offset = new String(sql, origin, start - origin, UTF_8).length();
    return SyntaxErrors.create(new String(sql, origin, limit - origin, UTF_8), offset, reason);
  }

  void advance() {
    skipWhitespaceAndComments();
    if (start == limit) {
      if (inVersionedComment) {
        throw createSyntaxError("unterminated versioned comment");
      }
      emit(Kind.END, start);
      return;
    }
    byte first = sql[start];
    if (isDigit(first) || (first == '.' && startsFraction())) {
      readNumberOrWord();
    } else if (WORD_BYTES[first & 0xFF]) {
      readWordOrPrefixedString(first);
    } else if (first == '\'' || first == '"') {
      readQuoted(Kind.STRING, start);
    } else if (first == '`') {
      readQuoted(Kind.QUOTED_IDENTIFIER, start);
    } else {
      emit(Kind.SYMBOL, start + 1);
    }
  }

  private void skipWhitespaceAndComments() {
    int previousStart = start;
    start = end;
    while (start < limit) {
      byte current = sql[start];
      if (current > '/') {
        break;
      } else if (current == ' ' || (current >= '\t' && current <= '\r')) {
        start++;
      } else if (current == '#' || (current == '-' && startsDashComment())) {
        while (start < limit && sql[start] != '\n') {
          start++;
        }
      } else if (current == '/' && getByte(start + 1) == '*') {
        if (getByte(start + 2) == '+') {
          refuseOptimizerHint(previousStart);
        }
        enterOrSkipComment();
      } else if (current == '*' && inVersionedComment && getByte(start + 1) == '/') {
        inVersionedComment = false;
        start += 2;
      } else {
        break;
      }
    }
    afterSpace = start != end;
  }

  /** As in MySQL, a hint comment is an ordinary comment unless it follows a statement's keyword. */
  private void refuseOptimizerHint(int previousStart) {
    String previousToken = new String(sql, previousStart, end - previousStart, UTF_8);
    if (HINTED_KEYWORDS.stream().anyMatch(previousToken::equalsIgnoreCase)) {
      throw Refusals.create("an optimizer hint");
    }
  }

  private boolean startsDashComment() {
    return getByte(start + 1) == '-' && (getByte(start + 2) & 0xFF) <= ' ';
  }

  private void enterOrSkipComment() {
    if (getByte(start + 2) == '!') {
      int versionStart = start + 3;
      int digitCount = skipDigits(versionStart) - versionStart;
      boolean hasSixDigits = digitCount == 6 && Character.isWhitespace(getByte(versionStart + 6));
      int versionLength = hasSixDigits ? 6 : digitCount >= VERSION_DIGITS ? VERSION_DIGITS : 0;
      if (versionLength == 0
          || Integer.parseInt(new String(sql, versionStart, versionLength, US_ASCII))
              <= SqlLexer.SERVER_VERSION) {
        inVersionedComment = true;
        start = versionStart + versionLength;
        return;
      }
    }
    for (int index = start + 2; index + 1 < limit; index++) {
      if (sql[index] == '*' && sql[index + 1] == '/') {
        start = index + 2;
        return;
      }
    }
    throw createSyntaxError("unterminated comment");
  }

  private void readWordOrPrefixedString(byte first) {
    int wordEnd = findWordEnd();
    if (wordEnd != start + 1 || getByte(wordEnd) != '\'') {
      emit(Kind.WORD, wordEnd);
      return;
    }
    switch (first) {
      case 'x', 'X' -> readQuoted(Kind.HEX_DIGITS, wordEnd);
      case 'b', 'B' -> readQuoted(Kind.BINARY_DIGITS, wordEnd);
      case 'n', 'N' -> readQuoted(Kind.STRING, wordEnd);
      default -> emit(Kind.WORD, wordEnd);
    }
  }

  private void readQuoted(Kind quotedKind, int quoteIndex) {
    byte quote = sql[quoteIndex];
    escaped = false;
    int index = quoteIndex + 1;
    while (index < limit) {
      byte current = sql[index++];
      if (current == quote && getByte(index) != quote) {
        emit(quotedKind, index);
        return;
      }
      if (current == quote || (current == '\\' && quotedKind != Kind.QUOTED_IDENTIFIER)) {
        escaped = true;
        index++;
      }
    }
    throw createSyntaxError("missing closing " + (char) quote);
  }

  /** An identifier may start with digits, so {@code 1st} is a word. An exponent ends a number. */
  private void readNumberOrWord() {
    Kind numberKind = Kind.INTEGER;
    int index = skipDigits(start);
    if (getByte(index) == '.') {
      numberKind = Kind.DECIMAL;
      index = skipDigits(index + 1);
    }
    if ((getByte(index) | 0x20) == 'e') {
      int digitsStart = index + (getByte(index + 1) == '+' || getByte(index + 1) == '-' ? 2 : 1);
      if (isDigit(getByte(digitsStart))) {
        numberKind = Kind.DOUBLE;
        index = skipDigits(digitsStart);
      }
    }
    if (!WORD_BYTES[getByte(index) & 0xFF]
        || findWordEnd() <= index
        || (numberKind == Kind.DOUBLE && (start == 0 || sql[start - 1] != '.'))) {
      emit(numberKind, index);
    } else if (hasRadixPrefix('x', 16)) {
      emit(Kind.HEX_DIGITS, findWordEnd());
    } else {
      emit(hasRadixPrefix('b', 2) ? Kind.BINARY_DIGITS : Kind.WORD, findWordEnd());
    }
  }

  private boolean hasRadixPrefix(char prefix, int radix) {
    int wordEnd = findWordEnd();
    boolean matches = sql[start] == '0' && getByte(start + 1) == prefix && wordEnd > start + 2;
    for (int index = start + 2; matches && index < wordEnd; index++) {
      matches = Character.digit(sql[index], radix) >= 0;
    }
    return matches;
  }

  private boolean startsFraction() {
    byte previous = start == origin ? 0 : sql[start - 1];
    return isDigit(getByte(start + 1)) && previous != '`' && !WORD_BYTES[previous & 0xFF];
  }

  private int skipDigits(int from) {
    int index = from;
    while (isDigit(getByte(index))) {
      index++;
    }
    return index;
  }

  private int findWordEnd() {
    int index = start;
    while (index < limit && WORD_BYTES[sql[index] & 0xFF]) {
      index++;
    }
    return index;
  }

  private void emit(Kind tokenKind, int tokenEnd) {
    kind = tokenKind;
    end = tokenEnd;
  }

  private byte getByte(int index) {
    return index < limit ? sql[index] : 0;
  }

  private static boolean isDigit(byte value) {
    return value >= '0' && value <= '9';
  }
}
