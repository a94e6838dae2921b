package io.schemalog.sql.ddl.syntax;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.value.CharacterSets;
import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A statement, {@code SHOW CREATE TABLE} and release 0.4.0 can spell one generated column
 * differently.
 */
public final class GenerationSpellings {
  private static final Set<String> UTF8_INTRODUCERS = Set.of("_utf8mb4", "_utf8mb3", "_utf8");
  private static final Set<String> SINGLE_BYTE_INTRODUCERS = Set.of("_latin1", "_ascii");

  private GenerationSpellings() {}

  /**
   * Returns whether two {@code GENERATED ALWAYS AS} clauses differ only in spelling.
   *
   * @param pipesAsConcat how to read a {@code ||}, which release 0.4.0 recorded as written
   */
  public static boolean areEquivalent(String first, String second, boolean pipesAsConcat) {
    SqlDialect dialect = new SqlDialect(false, false, false, pipesAsConcat, false, "utf8mb4");
    try {
      return normalizeClause(first, dialect).equals(normalizeClause(second, dialect));
    } catch (SqlException _) {
      return false;
    }
  }

  /**
   * Returns the expression of {@code clause} with all strings in utf8mb4. Returns null if one has
   * other bytes, which EXPLAIN may not show, or if it has a {@code ||}.
   */
  public static @Nullable String findExplainableSql(String clause) {
    StringBuilder sql = new StringBuilder(StoredExpression.getGeneratedSql(clause));
    List<Token> tokens = StoredExpression.parse(sql.toString()).tokens();
    for (int index = tokens.size() - 1; index > 0; index--) {
      Token previous = tokens.get(index - 1);
      Token token = tokens.get(index);
      boolean isString =
          token.kind() == Token.Kind.STRING && ExpressionTokens.isIntroducer(previous);
      if (isString && hasUtf8Bytes(previous, token.value())) {
        sql.replace(previous.start(), previous.end(), "_utf8mb4");
      } else if (isString || (previous.matches("|") && token.matches("|"))) {
        return null;
      }
    }
    return sql.toString();
  }

  private static List<Token> normalizeClause(String clause, SqlDialect dialect) {
    TokenCursor cursor = new TokenCursor(clause, dialect);
    cursor.expect("GENERATED", "ALWAYS", "AS");
    String sql = "(" + ExpressionText.readSql(cursor) + ")" + cursor.readToken().value();
    List<Token> tokens = new ArrayList<>();
    for (Token token : StoredExpression.parse(sql).tokens()) {
      String value = token.value();
      if (token.kind() == Token.Kind.STRING && hasUtf8Bytes(tokens.getLast(), value)) {
        tokens.removeLast();
        if (tokens.getLast().kind() == Token.Kind.STRING) {
          value = tokens.removeLast().value() + value;
        }
      } else if (token.matches("utf8mb4") && tokens.getLast().matches("CHARSET")) {
        tokens.removeLast();
        continue;
      }
      tokens.add(new Token(token.kind(), value, 0, 0));
    }
    return tokens;
  }

  private static boolean hasUtf8Bytes(Token introducer, String text) {
    return UTF8_INTRODUCERS.contains(introducer.value())
        || (SINGLE_BYTE_INTRODUCERS.contains(introducer.value())
            && CharacterSets.canEncode(text, "ascii"));
  }
}
