package io.schemalog.sql.routing;

import io.schemalog.sql.dml.Functions;
import io.schemalog.sql.parser.ReservedWords;
import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides from its tokens whether a trigger does the same on a shard as on one whole database. */
public final class TriggerBody {
  private static final Set<String> TABLE_KEYWORDS =
      Set.of("SELECT", "TABLE", "INSERT", "REPLACE", "UPDATE", "DELETE", "CALL");

  private TriggerBody() {}

  /**
   * Returns how the trigger may escape the placement, as a verb phrase, or null if it cannot.
   *
   * @param mayBeKey tests whether a column's name may be that of the sharding column
   */
  public static @Nullable String findEscape(
      String body, SqlDialect dialect, Predicate<String> mayBeKey) {
    SqlLexer lexer = dialect.createLexer(body);
    List<Token> tokens = new ArrayList<>();
    do {
      tokens.add(lexer.readToken());
    } while (tokens.getLast().kind() != Kind.END);
    for (int index = 0; index < tokens.size() - 1; index++) {
      Token token = tokens.get(index);
      Token next = tokens.get(index + 1);
      if (token.kind() != Kind.WORD && token.kind() != Kind.QUOTED_IDENTIFIER) {
        if (token.matches("@")) {
          return "uses a variable of the connection";
        }
        continue;
      }
      String word = token.value().toUpperCase(Locale.ROOT);
      boolean isQualified = index > 0 && tokens.get(index - 1).matches(".");
      boolean isKeyword = token.kind() == Kind.WORD && !isQualified;
      if (isKeyword && next.matches("(") && Functions.isBuiltIn(word)) {
        if (Functions.usesConnectionState(word)) {
          return "calls " + word + ", which depends on the connection";
        }
        continue;
      }
      if (isKeyword && TABLE_KEYWORDS.contains(word)) {
        return "may use other tables";
      }
      if (next.matches("(") && !(isKeyword && ReservedWords.isReserved(word))) {
        return "calls " + token.value() + ", which may use other tables";
      }
      if (isQualified && mayBeKey.test(token.value()) && isAssigned(tokens, index)) {
        return "assigns " + token.value() + ", which may be the sharding column";
      }
    }
    return null;
  }

  /** Returns whether the column of {@code NEW.column} at {@code index} is a target of SET. */
  private static boolean isAssigned(List<Token> tokens, int index) {
    Token before = tokens.get(Math.max(0, index - 3));
    Token after = tokens.get(index + 1);
    return (before.matches("SET") || before.matches(","))
        && (after.matches("=") || after.matches(":"));
  }
}
