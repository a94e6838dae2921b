package io.schemalog.sql.parser;

import com.alibaba.druid.sql.ast.SQLStatement;
import com.alibaba.druid.sql.dialect.mysql.parser.MySqlStatementParser;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The only entry to Druid. Text is checked with {@link SqlLexer} first, and Druid sees it with the
 * comments blanked out: by itself it drops versioned comments, accepts the lexical forms of other
 * dialects and recurses without a limit. Thread-safe.
 */
public final class SqlParser {
  /** The deepest nesting of parentheses and prefix operators in one statement. */
  public static final int MAX_NESTING_DEPTH = 100;

  private static final String MYSQL_SYMBOLS = "(),.;=<>!+-*/%&|^~?@:";

  private SqlParser() {}

  /**
   * Parses exactly one statement, which may end in a semicolon. The caller must refuse every node
   * of the tree that it does not handle.
   *
   * @throws SqlException 1064 for invalid syntax or excessive nesting, 1065 for empty text
   */
  public static SQLStatement parseStatement(String sql) {
    List<Token> tokens = tokenizeStatement(sql);
    MySqlStatementParser parser = null;
    try {
      parser = new MySqlStatementParser(blankComments(sql, tokens));
      List<SQLStatement> statements = new ArrayList<>();
      parser.parseStatementList(statements, 1);
      if (statements.size() == 1
          && parser.getLexer().token() == com.alibaba.druid.sql.parser.Token.EOF) {
        return statements.getFirst();
      }
    } catch (RuntimeException | StackOverflowError failure) {
      // Druid reports some invalid input with unchecked exceptions of the JDK, and recurses on
      // constructs that have no parentheses, such as nested CASE.
      throw createErrorAtLexer(sql, tokens, parser == null ? 0 : parser.getLexer().pos());
    }
    throw createErrorAtLexer(sql, tokens, parser.getLexer().pos());
  }

  /**
   * Returns the tokens of exactly one statement, without its semicolon and with a final {@code END}
   * token.
   *
   * @throws SqlException as {@link #parseStatement} does
   */
  public static List<Token> tokenizeStatement(String sql) {
    SqlLexer lexer = new SqlLexer(sql);
    List<Token> tokens = new ArrayList<>();
    Token token = lexer.readToken();
    for (; token.kind() != Kind.END && !token.matches(";"); token = lexer.readToken()) {
      if (token.kind() == Kind.SYMBOL && !MYSQL_SYMBOLS.contains(token.value())) {
        throw SyntaxErrors.create(sql, token.start(), "unexpected character");
      }
      if (sql.startsWith("//", token.start()) || sql.startsWith("==", token.start())) {
        throw SyntaxErrors.create(sql, token.start(), "unknown operator");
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

  /** Keeps every token at its offset, so that Druid's offsets are valid in the original text. */
  private static String blankComments(String sql, List<Token> tokens) {
    char[] text = new char[sql.length()];
    Arrays.fill(text, ' ');
    for (Token token : tokens) {
      sql.getChars(token.start(), token.end(), text, token.start());
    }
    return new String(text);
  }

  /** Druid's lexer stands just after the token that the parser did not accept. */
  private static SqlException createErrorAtLexer(String sql, List<Token> tokens, int lexerOffset) {
    Token rejected =
        tokens.stream()
            .filter(token -> token.end() >= lexerOffset)
            .findFirst()
            .orElse(tokens.getLast());
    return SyntaxErrors.create(sql, rejected.start(), "unexpected token");
  }
}
