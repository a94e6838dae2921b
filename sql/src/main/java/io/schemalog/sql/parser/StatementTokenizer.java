package io.schemalog.sql.parser;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.plan.HeapLimits;
import io.schemalog.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;

/** Tokenizes exactly one statement, and bounds its nesting so that a parser can recurse freely. */
final class StatementTokenizer {
  /** The deepest nesting of parentheses and prefix operators in one statement. */
  static final int MAX_NESTING_DEPTH = 100;

  /** Bounds the memory of one statement's tokens, about 80 bytes each. */
  static final int MAX_TOKEN_COUNT = HeapLimits.scaleCountLimit(200_000);

  private StatementTokenizer() {}

  /** The tokens without the final semicolon, followed by an {@code END} token. */
  static List<Token> tokenizeStatement(String sql, SqlDialect dialect) {
    SqlLexer lexer = dialect.createLexer(sql);
    List<Token> tokens = new ArrayList<>();
    Token token = lexer.readToken();
    for (; token.kind() != Kind.END && !token.matches(";"); token = lexer.readToken()) {
      if (tokens.size() == MAX_TOKEN_COUNT) {
        throw new SqlException(
            SqlError.LIMIT_EXCEEDED,
            "The statement has more tokens than the limit of " + MAX_TOKEN_COUNT);
      }
      tokens.add(token);
    }
    while (token.matches(";")) {
      token = lexer.readToken();
    }
    if (token.kind() != Kind.END) {
      throw SyntaxErrors.create(sql, token.start(), "more than one statement");
    }
    if (tokens.isEmpty()) {
      throw new SqlException(SqlError.EMPTY_QUERY, "Query was empty");
    }
    checkNesting(sql, tokens);
    tokens.add(token);
    return tokens;
  }

  private static void checkNesting(String sql, List<Token> tokens) {
    int depth = 0;
    int prefixOperatorCount = 0;
    for (Token token : tokens) {
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
      boolean isPrefixOperator =
          token.matches("NOT") || (token.kind() == Kind.SYMBOL && "+-~!".contains(token.value()));
      prefixOperatorCount = isPrefixOperator ? prefixOperatorCount + 1 : 0;
      if (depth < 0) {
        throw SyntaxErrors.create(sql, token.start(), "unmatched parenthesis");
      }
      if (depth + prefixOperatorCount > MAX_NESTING_DEPTH) {
        throw SyntaxErrors.create(
            sql, token.start(), "nested deeper than the limit of " + MAX_NESTING_DEPTH);
      }
    }
  }
}
