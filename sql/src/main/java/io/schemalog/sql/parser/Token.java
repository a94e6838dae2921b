package io.schemalog.sql.parser;

/**
 * One lexical unit of SQL text.
 *
 * @param value the text without quotes, escapes or radix prefix
 * @param start offset of the first character in the SQL text
 * @param end offset after the last character
 */
public record Token(Kind kind, String value, int start, int end) {
  /** Lexical categories. Keywords and unquoted identifiers are both {@code WORD}. */
  public enum Kind {
    WORD,
    QUOTED_IDENTIFIER,
    STRING,
    NUMBER,
    HEX_DIGITS,
    BINARY_DIGITS,
    SYMBOL,
    END
  }

  /** Whether this is the given keyword, in any case, or the given one-character symbol. */
  public boolean matches(String keywordOrSymbol) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && value.equalsIgnoreCase(keywordOrSymbol);
  }
}
