package io.schemalog.sql.parser;

import io.schemalog.catalog.SqlException;
import io.schemalog.sql.parser.Token.Kind;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The read position in one statement's tokens. Confined to one thread. */
public final class TokenCursor {
  private static final int MAX_INTEGER_DIGITS = 20;

  private final String sql;
  private final List<Token> tokens;
  private final SqlDialect dialect;
  private int index;

  public TokenCursor(String sql) {
    this(sql, SqlDialect.DEFAULT);
  }

  public TokenCursor(String sql, SqlDialect dialect) {
    this.sql = sql;
    this.dialect = dialect;
    this.tokens = StatementTokenizer.tokenizeStatement(sql, dialect);
  }

  public SqlDialect getDialect() {
    return dialect;
  }

  public Token peekToken(int distance) {
    return tokens.get(Math.min(index + distance, tokens.size() - 1));
  }

  public Token readToken() {
    Token token = peekToken(0);
    if (token.kind() == Kind.END) {
      throw createError("unexpected end of statement");
    }
    index++;
    return token;
  }

  public int getIndex() {
    return index;
  }

  public void rewindTo(int earlierIndex) {
    index = earlierIndex;
  }

  public boolean isAtEnd() {
    return isAt(Kind.END);
  }

  public boolean isAt(Kind kind) {
    return peekToken(0).kind() == kind;
  }

  /** Whether the next tokens are {@code sequence}. */
  public boolean isAt(String... sequence) {
    for (int distance = 0; distance < sequence.length; distance++) {
      if (!peekToken(distance).matches(sequence[distance])) {
        return false;
      }
    }
    return true;
  }

  public boolean isAtAny(String... alternatives) {
    for (String alternative : alternatives) {
      if (peekToken(0).matches(alternative)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the string {@code token} is written as {@code N'text'}. */
  public boolean isNationalString(Token token) {
    return Character.isLetter(sql.charAt(token.start()));
  }

  public boolean isAtIdentifier() {
    return isAt(Kind.QUOTED_IDENTIFIER)
        || (isAt(Kind.WORD) && !ReservedWords.isReserved(peekToken(0).value()));
  }

  /** Consumes {@code sequence} if all of it is next. */
  public boolean accept(String... sequence) {
    boolean found = isAt(sequence);
    index += found ? sequence.length : 0;
    return found;
  }

  public boolean acceptAny(String... alternatives) {
    boolean found = isAtAny(alternatives);
    index += found ? 1 : 0;
    return found;
  }

  public void expect(String... sequence) {
    if (!accept(sequence)) {
      throw createError("expected " + String.join(" ", sequence));
    }
  }

  public void expectAny(String... alternatives) {
    if (!acceptAny(alternatives)) {
      throw createError("expected " + String.join(" or ", alternatives));
    }
  }

  public String readIdentifier() {
    if (!isAtIdentifier()) {
      throw createError(
          isAt(Kind.WORD) ? "a reserved word needs backticks to be a name" : "expected a name");
    }
    return readToken().value();
  }

  /** The name of a character set, collation or engine, which may also be written as a string. */
  public String readOptionName() {
    return isAt(Kind.STRING) || isAt("BINARY") ? readToken().value() : readIdentifier();
  }

  public TableName readTableName() {
    String first = readIdentifier();
    if (!accept(".")) {
      return new TableName(null, first);
    }
    return new TableName(first, isAt(Kind.WORD) ? readToken().value() : readIdentifier());
  }

  public String readString() {
    if (!isAt(Kind.STRING)) {
      throw createError("expected a string");
    }
    return readToken().value();
  }

  public BigInteger readInteger() {
    String digits = peekToken(0).value();
    if (!isAt(Kind.NUMBER)
        || digits.length() > MAX_INTEGER_DIGITS
        || !digits.chars().allMatch(Character::isDigit)) {
      throw createError("expected an integer");
    }
    return new BigInteger(readToken().value());
  }

  /** An integer, saturated at {@code Integer.MAX_VALUE}, which is above every limit. */
  public int readSmallInteger() {
    return readInteger().min(BigInteger.valueOf(Integer.MAX_VALUE)).intValue();
  }

  public <T> List<T> readList(Supplier<T> elementReader) {
    List<T> elements = new ArrayList<>();
    do {
      elements.add(elementReader.get());
    } while (accept(","));
    return List.copyOf(elements);
  }

  public <T> List<T> readParenthesizedList(Supplier<T> elementReader) {
    expect("(");
    List<T> elements = readList(elementReader);
    expect(")");
    return elements;
  }

  /** Consumes balanced parentheses and returns the tokens between them. */
  public List<Token> readParenthesizedTokens() {
    expect("(");
    if (isAt(")")) {
      throw createError("expected an expression");
    }
    int start = index;
    for (int depth = 1; depth > 0; ) {
      Token token = readToken();
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
    }
    return tokens.subList(start, index - 1);
  }

  public void skipToEnd() {
    index = tokens.size() - 1;
  }

  public boolean acceptCharacterSetKeyword() {
    return accept("CHARSET") || accept("CHARACTER", "SET") || accept("CHAR", "SET");
  }

  public SqlException createError(String reason) {
    return SyntaxErrors.create(sql, peekToken(0).start(), reason);
  }

  /** Returns {@code selected} as they were written, with one space for any text between two. */
  public String formatTokens(List<Token> selected) {
    StringBuilder text = new StringBuilder();
    int previousEnd = Integer.MAX_VALUE;
    for (Token token : selected) {
      text.append(token.start() > previousEnd ? " " : "").append(sql, token.start(), token.end());
      previousEnd = token.end();
    }
    return text.toString();
  }

  /** Consumes a token or balanced parentheses, and returns what it has consumed. */
  public List<Token> readTerm() {
    int start = index;
    int depth = 0;
    do {
      Token token = readToken();
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
    } while (depth > 0);
    return tokens.subList(start, index);
  }
}
