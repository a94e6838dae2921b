package io.schemalog.router.forwarding;

import io.schemalog.sql.dml.Functions;
import io.schemalog.sql.parser.ReservedWords;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * What a stored routine may do, at most. {@code information_schema} drops the escapes of a body's
 * strings, so a word counts wherever it appears, also in a string or a comment.
 *
 * @param leavesState whether it may leave state on its connection, or call another routine
 * @param endsTransactions whether it may begin or end a transaction
 */
public record RoutineBody(boolean leavesState, boolean endsTransactions, boolean usesTables) {
  /** That of a routine whose body is not visible. */
  public static final RoutineBody UNKNOWN = new RoutineBody(true, true, true);

  /** With the system variables that routines usually set, whose names locals seldom have. */
  private static final Pattern STATE =
      Pattern.compile(
          """
          (?i)@|(?<![a-z_])(CALL|PREPARE|EXECUTE|TEMPORARY|(GET|RELEASE|IS)_\\w*LOCKS?\
          |SET\\s+(SESSION|LOCAL|NAMES)|autocommit|time_zone|\\w+_(checks|max_len|wait_timeout)\
          |sql_(?!calc_)\\w+|character_set_\\w+|collation_\\w+|lc_\\w+|transaction_isolation)\\b\
          """);

  private static final Pattern TRANSACTION_CONTROL =
      createWordPattern(
          "ALTER|ANALYZE|CHECK|COMMIT|CREATE|DROP|FLUSH|GRANT|OPTIMIZE|RENAME|REPAIR|REVOKE|ROLLBACK|TRANSACTION|TRUNCATE");

  private static final Pattern TABLE_USE =
      createWordPattern("FROM|TABLE|UPDATE|(INSERT|REPLACE)(?!\\s*\\()");

  /** A word or a closing quote before a parenthesis, after INTO if it is the table of an INSERT. */
  private static final Pattern CALL =
      Pattern.compile(
          "(?is)(\\bINTO\\s++`?)?([\\w$\\P{ASCII}]++[`\"]?|[`\"])(?:\\s|/\\*.*?\\*/|(?:--|#)[^\\n]*+)*+\\(");

  private static final Set<String> UNRESERVED_KEYWORDS =
      Set.of("ANY", "BIT", "DATETIME", "ENUM", "SOME", "VALUE");

  public static RoutineBody analyze(String body) {
    boolean callsRoutine =
        CALL.matcher(body)
            .results()
            .filter(call -> call.group(1) == null)
            .anyMatch(call -> {
              String name = call.group(2).toUpperCase(Locale.ROOT);
              boolean isQualified = body.substring(0, call.start(2)).stripTrailing().endsWith(".");
              return isQualified
                  || !(Functions.isBuiltIn(name)
                      || ReservedWords.isReserved(name)
                      || UNRESERVED_KEYWORDS.contains(name));
            });
    return callsRoutine || STATE.matcher(body).find()
        ? UNKNOWN
        : new RoutineBody(
            false, TRANSACTION_CONTROL.matcher(body).find(), TABLE_USE.matcher(body).find());
  }

  /** Returns what a statement may do that calls both routines. */
  public RoutineBody combine(RoutineBody other) {
    return new RoutineBody(
        leavesState || other.leavesState,
        endsTransactions || other.endsTransactions,
        usesTables || other.usesTables);
  }

  /** A keyword can directly follow a number, as in {@code 1e3FROM}. */
  private static Pattern createWordPattern(String words) {
    return Pattern.compile("(?i)(?<![a-z_])(" + words + ")\\b");
  }
}
