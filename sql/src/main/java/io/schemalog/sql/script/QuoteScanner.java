package io.schemalog.sql.script;

import java.util.regex.Pattern;

/**
 * Follows quotes and block comments line by line, before a script can be split into tokens. It can
 * only guess the SQL mode, so its results must be compared with the lexer's. Confined to one
 * thread.
 */
final class QuoteScanner {
  private static final String COMMENT_END = "*/";
  private static final Pattern SQL_MODE = Pattern.compile("(?i)\\bsql_mode\\s*+:?=");
  private static final Pattern NO_ESCAPES = Pattern.compile("(?i)no_backslash_escapes");

  /** What ends the open quote or comment; empty outside one. */
  private String terminator = "";

  private boolean hasBackslashEscapes = true;

  /** Returns whether the next line starts inside a string literal or a quoted identifier. */
  boolean isInQuotes() {
    return terminator.length() == 1;
  }

  boolean isInComment() {
    return terminator.equals(COMMENT_END);
  }

  void scanLine(String text) {
    int offset = 0;
    while (offset < text.length()) {
      char current = text.charAt(offset);
      if (!terminator.isEmpty()) {
        if (text.startsWith(terminator, offset)) {
          offset += terminator.length() - 1;
          terminator = "";
        } else if (current == '\\' && hasBackslashEscapes && "'\"".contains(terminator)) {
          offset++;
        }
      } else if (startsLineComment(text, offset)) {
        break;
      } else if (text.startsWith("/*", offset) && !text.startsWith("/*!", offset)) {
        terminator = COMMENT_END;
        offset++;
      } else if (current == '\'' || current == '"' || current == '`') {
        terminator = String.valueOf(current);
      }
      offset++;
    }
    int end = Math.min(offset, text.length());
    if (SQL_MODE.matcher(text).region(0, end).find()) {
      hasBackslashEscapes = !NO_ESCAPES.matcher(text).region(0, end).find();
    }
  }

  private static boolean startsLineComment(String text, int offset) {
    return text.charAt(offset) == '#'
        || (text.startsWith("--", offset)
            && (offset + 2 == text.length() || text.charAt(offset + 2) <= ' '));
  }
}
