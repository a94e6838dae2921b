package io.schemalog.sql.replay;

import io.schemalog.catalog.SqlError;
import io.schemalog.sql.ddl.DdlErrors;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.script.ScriptStatement;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Refuses {@code CALL} and {@code EXECUTE} during a replay, which cannot run them, unless the
 * scripts show that they run no DDL. Confined to one thread.
 */
final class IndirectDdl {
  private static final List<String> DDL_WORDS =
      List.of("CREATE", "ALTER", "DROP", "RENAME", "EXECUTE", "CALL");

  private final Set<String> proceduresWithoutDdl = new HashSet<>();

  void checkStatement(ScriptStatement statement) {
    if (statement.name().equals("CREATE PROCEDURE")) {
      List<Token> tokens = readTokensAfter("PROCEDURE", statement);
      if (tokens.stream().anyMatch(token -> DDL_WORDS.stream().anyMatch(token::matches))) {
        proceduresWithoutDdl.remove(findName(tokens));
      } else {
        proceduresWithoutDdl.add(findName(tokens));
      }
    } else if (statement.name().equals("EXECUTE")
        || (statement.name().equals("CALL")
            && !proceduresWithoutDdl.contains(findName(readTokensAfter("CALL", statement))))) {
      throw DdlErrors.create(
          SqlError.NOT_SUPPORTED,
          "%s may run DDL, which replay cannot follow; write that DDL as plain statements, or pass"
              + " --skip-calls if it changes no table",
          statement.name());
    }
  }

  private static List<Token> readTokensAfter(String keyword, ScriptStatement statement) {
    return Stream.generate(new SqlLexer(statement.sql())::readToken)
        .takeWhile(token -> token.kind() != Token.Kind.END)
        .dropWhile(token -> !token.matches(keyword))
        .skip(1)
        .toList();
  }

  /** Returns the last word before the parameter list. */
  private static String findName(List<Token> tokens) {
    return tokens.stream()
        .takeWhile(token -> !token.matches("("))
        .map(token -> token.value().toLowerCase(Locale.ROOT))
        .reduce("", (_, last) -> last);
  }
}
