package io.schemalog.sql.script;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a statement whose result could depend on a setting that is not honoured. It judges by the
 * statement alone, since the tables differ between shards, and errs on the side of refusing.
 */
final class SettingEffects {
  /**
   * Modes that the splitter honours, that concern only queries, or that decide whether a statement
   * fails. Without strict mode MySQL adjusts what Schemalog refuses.
   */
  private static final Set<String> HARMLESS_MODES =
      Set.of(
          ("ANSI ANSI_QUOTES NO_BACKSLASH_ESCAPES REAL_AS_FLOAT ALLOW_INVALID_DATES IGNORE_SPACE"
                  + " ERROR_FOR_DIVISION_BY_ZERO NO_AUTO_CREATE_USER"
                  + " NO_AUTO_VALUE_ON_ZERO NO_DIR_IN_CREATE NO_ENGINE_SUBSTITUTION NO_ZERO_DATE"
                  + " NO_UNSIGNED_SUBTRACTION NO_ZERO_IN_DATE ONLY_FULL_GROUP_BY PIPES_AS_CONCAT"
                  + " STRICT_ALL_TABLES STRICT_TRANS_TABLES TRADITIONAL")
              .split(" "));

  private static final Map<String, String> SYNTAX_ADVICE =
      Map.of(
          "ANSI_QUOTES", "use backticks or single quotes, or start the script with SET sql_mode",
          "NO_BACKSLASH_ESCAPES", "start the script with SET sql_mode",
          "PIPES_AS_CONCAT", "use CONCAT() or OR instead of ||",
          "REAL_AS_FLOAT", "use FLOAT or DOUBLE instead of REAL",
          "HIGH_NOT_PRECEDENCE", "use ! instead of NOT, or start the script with SET sql_mode");

  private final ScriptStatement statement;
  private final boolean isRollout;
  private final List<Token> tokens = new ArrayList<>();

  /** The tokens between commas. No definition of a temporal column contains a comma. */
  private final List<List<Token>> clauses = new ArrayList<>();

  private SettingEffects(ScriptStatement statement, boolean isRollout) {
    this.statement = statement;
    this.isRollout = isRollout;
    SqlLexer lexer = new SqlLexer(statement.sql());
    clauses.add(new ArrayList<>());
    for (Token token = lexer.readToken(); token.kind() != Kind.END; token = lexer.readToken()) {
      tokens.add(token);
      if (token.matches(",")) {
        clauses.add(new ArrayList<>());
      } else {
        clauses.getLast().add(token);
      }
    }
  }

  /** {@code isRollout} means that tables have rows, and that their engine matters. */
  static void checkStatement(ScriptStatement statement, boolean isRollout) {
    if (statement.settings().changed().isEmpty()) {
      return;
    }
    SettingEffects effects = new SettingEffects(statement, isRollout);
    new TreeMap<>(statement.settings().changed())
        .forEach((name, setting) -> {
          String value = setting.value();
          String effect =
              value != null && value.equalsIgnoreCase(SessionSettings.getDefault(name))
                  ? null
                  : effects.findEffect(name, value == null ? "?" : value);
          if (effect != null) {
            throw new SqlException(
                SqlError.NOT_SUPPORTED,
                "line %d sets %s to %s, which Schemalog does not honour; %s"
                    .formatted(
                        setting.line(),
                        name,
                        value == null ? "a computed value" : "'" + value + "'",
                        effect));
          }
        });
  }

  /** Refuses {@code statement} if a server with {@code sqlModes} would read it differently. */
  static void checkSyntaxModes(ScriptStatement statement, List<String> sqlModes) {
    for (String mode : sqlModes) {
      String advice = SYNTAX_ADVICE.get(mode);
      if (advice != null && new SettingEffects(statement, true).dependsOnSyntaxMode(mode)) {
        throw new SqlException(
            SqlError.NOT_SUPPORTED,
            "the server's sql_mode has %s, which changes the meaning of this statement; %s"
                .formatted(mode, advice));
      }
    }
  }

  private boolean dependsOnSyntaxMode(String mode) {
    String sql = statement.sql();
    Stream<String> strings =
        tokens.stream()
            .filter(token -> token.kind() == Kind.STRING)
            .map(token -> sql.substring(token.start(), token.end()));
    return switch (mode) {
      case "ANSI_QUOTES" -> strings.anyMatch(text -> text.startsWith("\""));
      case "NO_BACKSLASH_ESCAPES" -> strings.anyMatch(text -> text.contains("\\"));
      case "PIPES_AS_CONCAT" -> contains(tokens, "|", "|");
      case "REAL_AS_FLOAT" -> contains(tokens, "REAL");
      default -> hasNegation();
    };
  }

  private @Nullable String findEffect(String name, String writtenValue) {
    String value = writtenValue.toLowerCase(Locale.ROOT);
    return switch (name) {
      case SessionSettings.FOREIGN_KEY_CHECKS -> null;
      case SessionSettings.SQL_MODE -> findModeEffect(value.equals("?"));
      case "time_zone" ->
          value.matches("(etc/)?(utc|gmt)|[+-]0?0:00") ? null : findTimeZoneEffect();
      case "timestamp" ->
          describeIf(
              fillsCurrentTime(), "existing rows would get that time instead of the current");
      case "explicit_defaults_for_timestamp" ->
          describeIf(
              !value.matches("on|true")
                  && anyClause(SettingEffects::hasImplicitTimestampAttributes),
              "give each TIMESTAMP column NULL, or NOT NULL and a DEFAULT");
      case "sql_generate_invisible_primary_key" ->
          describeIf(
              !value.matches("off|false") && isCreateTable() && !contains(tokens, "PRIMARY", "KEY"),
              "give the table a PRIMARY KEY");
      case "default_storage_engine", "storage_engine" ->
          describeIf(
              isRollout
                  && !value.equals("innodb")
                  && isCreateTable()
                  && !contains(tokens, "ENGINE"),
              "give the table ENGINE=InnoDB");
      case "character_set_client", SessionSettings.CONNECTION_CHARACTER_SET ->
          describeIf(
              tokens.stream()
                  .flatMapToInt(token -> token.value().codePoints())
                  .anyMatch(codePoint -> codePoint > getMaxCodePointReadAsUtf8(value)),
              "the statement's characters would change, so save the file as UTF-8 and use"
                  + " SET NAMES utf8mb4");
      case "character_set_server", "collation_server" ->
          describeIf(
              statement.name().matches("CREATE (DATABASE|SCHEMA)")
                  && !containsAny(tokens, "CHARSET", "CHARACTER", "COLLATE"),
              "give the database a CHARACTER SET or a COLLATE");
      case "default_collation_for_utf8mb4" ->
          describeIf(
              anyClause(clause ->
                  clause.stream().anyMatch(token -> token.value().equalsIgnoreCase("utf8mb4"))
                      && !contains(clause, "COLLATE")),
              "add a COLLATE to each CHARACTER SET utf8mb4");
      default -> "its effect on this statement is unknown, so remove that SET";
    };
  }

  private @Nullable String findModeEffect(boolean isComputed) {
    if (isComputed) {
      return "set it to a string literal";
    }
    SessionSettings settings = statement.settings();
    if (settings.hasSqlMode("PIPES_AS_CONCAT") && contains(tokens, "|", "|")) {
      return "use CONCAT() instead of ||";
    }
    for (String mode : settings.listSqlModes()) {
      boolean hasEffect =
          switch (mode) {
            case "TIME_TRUNCATE_FRACTIONAL" -> convertsRows() || anyDefault(".*[:\\d]\\d\\.\\d+.*");
            case "PAD_CHAR_TO_FULL_LENGTH" -> convertsRows();
            case "HIGH_NOT_PRECEDENCE" -> hasNegation();
            default -> !mode.isEmpty() && !HARMLESS_MODES.contains(mode);
          };
      if (hasEffect) {
        return "remove the mode " + mode;
      }
    }
    return null;
  }

  private @Nullable String findTimeZoneEffect() {
    boolean hasTimestampDefault =
        anyClause(clause ->
            (contains(clause, "TIMESTAMP") || contains(clause, "SET", "DEFAULT"))
                && hasDefault(clause, "(?!0000-00-00)\\s*\\d.{4,}"));
    boolean fillsLocalTime = fillsCurrentTime() && contains(tokens, "DATETIME");
    return describeIf(
        hasTimestampDefault || fillsLocalTime || convertsRows(),
        "write the times in UTC, and set it to '+00:00'");
  }

  /** Returns the last code point that text in {@code characterSet} has in common with UTF-8. */
  private static int getMaxCodePointReadAsUtf8(String characterSet) {
    return switch (characterSet) {
      case "utf8", "utf8mb3" -> Character.MAX_VALUE;
      case "ucs2", "utf16", "utf16le", "utf32", "swe7" -> 0;
      default -> Byte.MAX_VALUE;
    };
  }

  private static boolean hasImplicitTimestampAttributes(List<Token> written) {
    // Table options follow the last column, and may include the word DEFAULT.
    List<Token> clause = truncateAtUnmatchedParenthesis(written);
    boolean isNotNull = contains(clause, "NOT", "NULL");
    boolean isNullable =
        IntStream.range(1, clause.size())
            .anyMatch(index ->
                clause.get(index).matches("NULL")
                    && !containsAny(clause.subList(index - 1, index), "NOT", "DEFAULT"));
    return contains(clause, "TIMESTAMP") && !(isNotNull ? contains(clause, "DEFAULT") : isNullable);
  }

  private static List<Token> truncateAtUnmatchedParenthesis(List<Token> clause) {
    int depth = 0;
    boolean isAfterType = false;
    for (int index = 0; index < clause.size(); index++) {
      Token token = clause.get(index);
      isAfterType |= token.matches("TIMESTAMP");
      depth += !isAfterType ? 0 : token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
      if (depth < 0) {
        return clause.subList(0, index);
      }
    }
    return clause;
  }

  /** Returns whether a NOT may be the prefix operator. */
  private boolean hasNegation() {
    return IntStream.range(1, tokens.size())
        .anyMatch(index ->
            tokens.get(index - 1).matches("NOT")
                && !containsAny(
                    tokens.subList(index, index + 1),
                    "NULL",
                    "EXISTS",
                    "ENFORCED",
                    "IN",
                    "LIKE",
                    "BETWEEN",
                    "REGEXP",
                    "RLIKE"));
  }

  private boolean isCreateTable() {
    return statement.name().equals("CREATE TABLE") && !contains(tokens, "LIKE");
  }

  private boolean convertsRows() {
    return isRollout
        && tokens.getFirst().matches("ALTER")
        && containsAny(tokens, "MODIFY", "CHANGE");
  }

  private boolean fillsCurrentTime() {
    return isRollout
        && tokens.getFirst().matches("ALTER")
        && containsAny(tokens, "CURRENT_TIMESTAMP", "NOW", "LOCALTIME", "LOCALTIMESTAMP");
  }

  private boolean anyDefault(String valuePattern) {
    return anyClause(clause -> hasDefault(clause, valuePattern));
  }

  /** Returns whether a literal that matches {@code valuePattern} follows the word DEFAULT. */
  private static boolean hasDefault(List<Token> clause, String valuePattern) {
    return truncateAtUnmatchedParenthesis(clause).stream()
        .dropWhile(token -> !token.matches("DEFAULT"))
        .takeWhile(token -> !token.matches("COMMENT"))
        .anyMatch(token -> token.kind() != Kind.WORD && token.value().matches(valuePattern));
  }

  private boolean anyClause(Predicate<List<Token>> condition) {
    return clauses.stream().anyMatch(condition);
  }

  private static boolean containsAny(List<Token> tokens, String... words) {
    return List.of(words).stream().anyMatch(word -> contains(tokens, word));
  }

  private static boolean contains(List<Token> tokens, String... sequence) {
    return IntStream.rangeClosed(0, tokens.size() - sequence.length)
        .anyMatch(start ->
            IntStream.range(0, sequence.length)
                .allMatch(index -> tokens.get(start + index).matches(sequence[index])));
  }

  private static @Nullable String describeIf(boolean hasEffect, String advice) {
    return hasEffect ? advice : null;
  }
}
