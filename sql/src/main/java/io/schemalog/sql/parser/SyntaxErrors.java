package io.schemalog.sql.parser;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;

/** Builds error 1064 in MySQL's form, which quotes the text at the error. */
public final class SyntaxErrors {
  private static final int EXCERPT_LENGTH = 80;

  private SyntaxErrors() {}

  /** The error for {@code offset} of {@code sql}; {@code reason} says what was expected. */
  public static SqlException create(String sql, int offset, String reason) {
    String excerpt = sql.substring(offset, Math.min(sql.length(), offset + EXCERPT_LENGTH));
    long line = 1 + sql.chars().limit(offset).filter(character -> character == '\n').count();
    return new SqlException(
        SqlError.SYNTAX_ERROR,
        "You have an error in your SQL syntax (%s) near '%s' at line %d"
            .formatted(reason, excerpt.lines().findFirst().orElse("").strip(), line));
  }
}
