package io.schemalog.sql.script;

import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.SyntaxErrors;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.script.ScriptStatement.Kind;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Classifies a statement by its leading keywords, without parsing the rest. */
public final class StatementClassifier {
  /** Enough for the longest prefix: {@code CREATE ALGORITHM=.. DEFINER=.. SQL SECURITY .. VIEW}. */
  static final int LEADING_TOKEN_COUNT = 24;

  private static final Set<String> DEFINITION_VERBS = splitWords("CREATE ALTER DROP RENAME");
  private static final Set<String> TABLE_OBJECTS = splitWords("TABLE TABLES INDEX");
  private static final Set<String> OTHER_OBJECTS =
      splitWords(
          """
          DATABASE SCHEMA VIEW TRIGGER PROCEDURE FUNCTION EVENT USER ROLE SERVER TABLESPACE
          LOGFILE INSTANCE RESOURCE REFERENCE PREPARE\
          """);
  private static final Set<String> BOILERPLATE_VERBS = splitWords("SET LOCK UNLOCK");
  private static final Set<String> ACCOUNT_SETTINGS = splitWords("PASSWORD ROLE DEFAULT RESOURCE");
  private static final Set<String> OTHER_VERBS =
      splitWords(
          """
          ( ANALYZE BEGIN BINLOG CACHE CALL CHANGE CHECK CHECKSUM COMMIT DEALLOCATE DELETE DESC
          DESCRIBE DO EXECUTE EXPLAIN FLUSH GRANT HANDLER INSERT INSTALL LOAD OPTIMIZE PREPARE
          PURGE RELEASE REPAIR REPLACE RESET REVOKE ROLLBACK SAVEPOINT SELECT SHOW SIGNAL START
          STOP TABLE UNINSTALL UPDATE USE VALUES WITH XA\
          """);

  /** Statements that can contain words such as {@code DROP TABLE}, as routine bodies do. */
  private static final Set<String> VERBS_BEFORE_DDL_KEYWORDS =
      splitWords("CREATE ALTER DROP RENAME SHOW");

  private StatementClassifier() {}

  /** The name of the statement that {@code sql} starts with, if it is of kind {@code OTHER}. */
  public static Optional<String> findOtherStatementName(String sql) {
    SqlLexer lexer = new SqlLexer(sql);
    List<Token> tokens =
        Stream.generate(lexer::readToken)
            .limit(LEADING_TOKEN_COUNT)
            .takeWhile(token -> token.kind() != Token.Kind.END)
            .toList();
    return tokens.isEmpty()
        ? Optional.empty()
        : Optional.of(classifyStatement(1, sql, tokens))
            .filter(statement -> statement.kind() == Kind.OTHER)
            .map(ScriptStatement::name);
  }

  /** Whether the statement that starts with {@code verb} would swallow DDL at these two tokens. */
  static boolean revealsMissingDelimiter(Token verb, Token previous, Token current) {
    return (current.matches("TABLE") || current.matches("INDEX"))
        && DEFINITION_VERBS.stream().anyMatch(previous::matches)
        && VERBS_BEFORE_DDL_KEYWORDS.stream().noneMatch(verb::matches);
  }

  /** An unknown keyword is an error, so that a misspelled DDL statement is never skipped. */
  static ScriptStatement classifyStatement(int line, String sql, List<Token> leadingTokens) {
    List<String> words =
        leadingTokens.stream()
            .map(
                token -> token.matches(token.value()) ? token.value().toUpperCase(Locale.ROOT) : "")
            .toList();
    String verb = words.getFirst();
    if (verb.equals("TRUNCATE")) {
      return new ScriptStatement(line, sql, Kind.TABLE_DDL, "TRUNCATE TABLE");
    }
    if (verb.equals("SET") && words.size() > 1 && ACCOUNT_SETTINGS.contains(words.get(1))) {
      return new ScriptStatement(line, sql, Kind.OTHER, "SET " + words.get(1));
    }
    if (BOILERPLATE_VERBS.contains(verb)) {
      String name = verb.equals("SET") ? verb : verb + " TABLES";
      return new ScriptStatement(line, sql, Kind.DUMP_BOILERPLATE, name);
    }
    if (OTHER_VERBS.contains(verb)) {
      return new ScriptStatement(line, sql, Kind.OTHER, verb.equals("(") ? "SELECT" : verb);
    }
    if (verb.equals("ALTER") && togglesKeys(words)) {
      String name = words.get(words.size() - 2) + " KEYS";
      return new ScriptStatement(line, sql, Kind.DUMP_BOILERPLATE, name);
    }
    if (DEFINITION_VERBS.contains(verb)) {
      for (String word : words) {
        if (TABLE_OBJECTS.contains(word) || OTHER_OBJECTS.contains(word)) {
          Kind kind = TABLE_OBJECTS.contains(word) ? Kind.TABLE_DDL : Kind.OTHER;
          return new ScriptStatement(line, sql, kind, verb + " " + word);
        }
      }
    }
    throw SyntaxErrors.create(sql, 0, "unknown statement");
  }

  private static boolean togglesKeys(List<String> words) {
    return words.size() >= 5
        && words.size() < LEADING_TOKEN_COUNT
        && !words.contains(",")
        && words.getLast().equals("KEYS")
        && words.get(words.size() - 2).matches("DISABLE|ENABLE");
  }

  private static Set<String> splitWords(String text) {
    return Set.of(text.split("\\s+"));
  }
}
