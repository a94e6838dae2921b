package io.schemalog.sql.parser;

import io.schemalog.catalog.MysqlVersion;
import io.schemalog.sql.parser.Token.Kind;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Splits SQL text into tokens by the rules of MySQL 8.4. Comments are skipped, and the content of a
 * versioned comment is read as SQL if MySQL 8.4 would execute it. Confined to one thread.
 */
public final class SqlLexer {
  /** The highest version whose versioned comments are executed: any release of MySQL 8.4. */
  public static final int SERVER_VERSION = MysqlVersion.DEFAULT.id();

  private static final Pattern VERSION = Pattern.compile("\\d{6}(?=\\s)|\\d{5}");
  private static final Pattern PREFIXED_DIGITS = Pattern.compile("0x\\p{XDigit}+|0b[01]+");
  private static final Pattern QUOTED_HEX_DIGITS = Pattern.compile("(?:\\p{XDigit}{2})*+");
  private static final Pattern QUOTED_BINARY_DIGITS = Pattern.compile("[01]*");
  private static final Pattern NUMBER = Pattern.compile("(?:\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?");

  private final String sql;
  private int offset;
  private boolean inVersionedComment;
  private int serverVersion = SERVER_VERSION;
  private int maxCommentVersion;
  private boolean ansiQuotes;
  private boolean backslashEscapes = true;

  public SqlLexer(String sql) {
    this.sql = sql;
  }

  /** Continues reading at {@code newOffset}, which must be outside any literal or comment. */
  public void seekTo(int newOffset) {
    offset = newOffset;
  }

  /** Reads later tokens with or without {@code ANSI_QUOTES} and {@code NO_BACKSLASH_ESCAPES}. */
  public void setQuotingModes(boolean usesAnsiQuotes, boolean usesNoBackslashEscapes) {
    ansiQuotes = usesAnsiQuotes;
    backslashEscapes = !usesNoBackslashEscapes;
  }

  /** Reads the later versioned comments that {@code version} executes. */
  void setServerVersion(MysqlVersion version) {
    serverVersion = version.id();
  }

  /** Whether the last token was inside a versioned comment. */
  public boolean isInVersionedComment() {
    return inVersionedComment;
  }

  /** Returns the highest version that a versioned comment has named so far, or 0. */
  public int getMaxCommentVersion() {
    return maxCommentVersion;
  }

  /**
   * Returns the next token, or one of kind {@code END} after the last.
   *
   * @throws io.schemalog.catalog.SqlException 1064 for an unterminated literal or comment
   */
  public Token readToken() {
    skipWhitespaceAndComments();
    if (offset == sql.length()) {
      if (inVersionedComment) {
        throw SyntaxErrors.create(sql, offset, "unterminated versioned comment");
      }
      return new Token(Kind.END, "", offset, offset);
    }
    char first = sql.charAt(offset);
    if (first == '\'' || (first == '"' && !ansiQuotes)) {
      return readQuoted(Kind.STRING, offset);
    }
    if (first == '`' || first == '"') {
      return readQuoted(Kind.QUOTED_IDENTIFIER, offset);
    }
    if (getChar(offset + 1) == '\'' && "xXbBnN".indexOf(first) >= 0) {
      return readPrefixedString(Character.toLowerCase(first));
    }
    if (isDigit(first) || (first == '.' && startsFraction())) {
      return readNumberOrWord();
    }
    return isWordCharacter(first)
        ? emitToken(Kind.WORD, offset, findWordEnd())
        : emitToken(Kind.SYMBOL, offset, offset + 1);
  }

  private void skipWhitespaceAndComments() {
    while (offset < sql.length()) {
      char current = sql.charAt(offset);
      if (current == ' ' || (current >= '\t' && current <= '\r')) {
        offset++;
      } else if (current == '#' || (sql.startsWith("--", offset) && getChar(offset + 2) <= ' ')) {
        int lineEnd = sql.indexOf('\n', offset);
        offset = lineEnd < 0 ? sql.length() : lineEnd;
      } else if (sql.startsWith("/*", offset)) {
        enterOrSkipComment();
      } else if (inVersionedComment && sql.startsWith("*/", offset)) {
        inVersionedComment = false;
        offset += 2;
      } else {
        return;
      }
    }
  }

  private void enterOrSkipComment() {
    if (getChar(offset + 2) == '!') {
      Matcher version = VERSION.matcher(sql).region(offset + 3, sql.length());
      boolean hasVersion = version.lookingAt();
      int number = hasVersion ? Integer.parseInt(version.group()) : 0;
      maxCommentVersion = Math.max(maxCommentVersion, number);
      if (number <= serverVersion) {
        inVersionedComment = true;
        offset = hasVersion ? version.end() : offset + 3;
        return;
      }
    }
    int commentEnd = sql.indexOf("*/", offset + 2);
    if (commentEnd < 0) {
      throw SyntaxErrors.create(sql, offset, "unterminated comment");
    }
    offset = commentEnd + 2;
  }

  private Token readQuoted(Kind kind, int quoteOffset) {
    char quote = sql.charAt(quoteOffset);
    StringBuilder value = new StringBuilder();
    int index = quoteOffset + 1;
    while (index < sql.length()) {
      char current = sql.charAt(index++);
      if (current == '\\' && backslashEscapes && kind != Kind.QUOTED_IDENTIFIER) {
        appendEscape(value, getChar(index++));
      } else if (current != quote) {
        value.append(current);
      } else if (getChar(index) == quote) {
        value.append(quote);
        index++;
      } else {
        Token token = new Token(kind, value.toString(), offset, index);
        offset = index;
        return token;
      }
    }
    throw SyntaxErrors.create(sql, offset, "missing closing " + quote);
  }

  private static void appendEscape(StringBuilder value, char escaped) {
    switch (escaped) {
      case '0' -> value.append('\0');
      case 'b' -> value.append('\b');
      case 'n' -> value.append('\n');
      case 'r' -> value.append('\r');
      case 't' -> value.append('\t');
      case 'Z' -> value.append('\032');
      case '%', '_' -> value.append('\\').append(escaped);
      default -> value.append(escaped);
    }
  }

  private Token readPrefixedString(char prefix) {
    if (prefix == 'n') {
      return readQuoted(Kind.STRING, offset + 1);
    }
    boolean isHex = prefix == 'x';
    Token token = readQuoted(isHex ? Kind.HEX_DIGITS : Kind.BINARY_DIGITS, offset + 1);
    if (!(isHex ? QUOTED_HEX_DIGITS : QUOTED_BINARY_DIGITS).matcher(token.value()).matches()) {
      throw SyntaxErrors.create(sql, token.start(), "invalid digits in literal");
    }
    return token;
  }

  /**
   * An identifier may start with digits, so {@code 1st} is a word. An exponent ends a number, so
   * {@code 1e3from} is two tokens unless it follows a dot.
   */
  private Token readNumberOrWord() {
    int wordEnd = findWordEnd();
    if (PREFIXED_DIGITS.matcher(sql).region(offset, wordEnd).matches()) {
      Kind kind = sql.charAt(offset + 1) == 'x' ? Kind.HEX_DIGITS : Kind.BINARY_DIGITS;
      return emitToken(kind, offset + 2, wordEnd);
    }
    Matcher number = NUMBER.matcher(sql).region(offset, sql.length());
    return number.lookingAt()
            && (number.end() >= wordEnd || (number.start(1) >= 0 && getChar(offset - 1) != '.'))
        ? emitToken(Kind.NUMBER, offset, number.end())
        : emitToken(Kind.WORD, offset, wordEnd);
  }

  private boolean startsFraction() {
    char previous = getChar(offset - 1);
    return isDigit(getChar(offset + 1)) && previous != '`' && !isWordCharacter(previous);
  }

  private int findWordEnd() {
    int end = offset;
    while (isWordCharacter(getChar(end))) {
      end++;
    }
    return end;
  }

  private Token emitToken(Kind kind, int valueStart, int end) {
    Token token = new Token(kind, sql.substring(valueStart, end), offset, end);
    offset = end;
    return token;
  }

  private char getChar(int index) {
    return index >= 0 && index < sql.length() ? sql.charAt(index) : '\0';
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isWordCharacter(char character) {
    return character >= 0x80
        || character == '_'
        || character == '$'
        || Character.isLetterOrDigit(character);
  }
}
