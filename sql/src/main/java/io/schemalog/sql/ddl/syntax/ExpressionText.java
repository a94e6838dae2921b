package io.schemalog.sql.ddl.syntax;

import static io.schemalog.sql.ddl.syntax.ExpressionTokens.isIntroducer;
import static io.schemalog.sql.ddl.syntax.ExpressionTokens.isTemporalPrefix;
import static io.schemalog.sql.ddl.syntax.ExpressionTokens.listOuterIndexes;

import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Spells a default expression as {@code information_schema.columns} does: each operation in
 * parentheses, and strings with an introducer and escaped quotes.
 */
public final class ExpressionText {
  /** Binary operators, from the loosest binding to the tightest. */
  private static final List<List<String>> OPERATOR_LEVELS =
      List.of(
          List.of("or"),
          List.of("xor"),
          List.of("and"),
          List.of("=", "<>", "!=", "<", "<=", ">", ">=", "<=>"),
          List.of("|"),
          List.of("&"),
          List.of("<<", ">>"),
          List.of("+", "-"),
          List.of("*", "/", "%", "DIV", "MOD"),
          List.of("^"));

  /** The levels before this one bind more loosely than a predicate. */
  private static final int LOGICAL_LEVEL_COUNT = 3;

  private static final List<String> PREDICATES = List.of("BETWEEN", "CASE", "IN", "IS", "LIKE");

  /** Words whose operands the levels do not describe. Text that has one keeps its own brackets. */
  private static final List<String> OTHER_SYNTAX = List.of("NOT", "REGEXP", "RLIKE", "MEMBER");

  /** Words that separate the arguments of a function, so that text with one is no expression. */
  private static final List<String> ARGUMENT_SYNTAX =
      List.of("AS", "USING", "FROM", "RETURNING", "ON", "FOR");

  private static final Map<String, String> FUNCTION_SYNONYMS =
      Map.ofEntries(
          Map.entry("current_timestamp", "now"),
          Map.entry("localtime", "now"),
          Map.entry("localtimestamp", "now"),
          Map.entry("current_date", "curdate"),
          Map.entry("current_time", "curtime"),
          Map.entry("utc_timestamp", "utc_timestamp"),
          Map.entry("utc_date", "utc_date"),
          Map.entry("utc_time", "utc_time"),
          Map.entry("substring", "substr"),
          Map.entry("lcase", "lower"),
          Map.entry("ucase", "upper"));

  private ExpressionText() {}

  /** Spells a string literal that was written without an introducer. */
  public static String formatString(String value) {
    return "_utf8mb4" + quoteString(value);
  }

  /** The dictionary escapes the text of the literal, which has escapes of its own. */
  private static String quoteString(String value) {
    return escape("'" + escape(value) + "'");
  }

  private static String escape(String text) {
    return text.replace("\\", "\\\\")
        .replace("'", "\\'")
        .replace("\n", "\\n")
        .replace("\r", "\\r")
        .replace("\0", "\\0");
  }

  /** Returns the SQL of an expression's text, which is without the dictionary's escapes. */
  public static String toSql(String text) {
    return text.replaceAll("\\\\([\\\\'])", "$1");
  }

  /** Reads an expression in parentheses. */
  static String readText(TokenCursor cursor) {
    return formatExpression(ExpressionTokens.read(cursor), false);
  }

  /** Reads an expression in parentheses, and spells it as {@code SHOW CREATE TABLE} does. */
  static String readSql(TokenCursor cursor) {
    return toSql(readText(cursor));
  }

  /** {@code isOperand} is whether an operator that binds more tightly than NOT takes the result. */
  private static String formatExpression(List<Token> tokens, boolean isOperand) {
    List<Integer> outer = listOuterIndexes(tokens);
    Predicate<List<String>> hasAny =
        words ->
            outer.stream()
                .map(tokens::get)
                .anyMatch(token -> words.stream().anyMatch(token::matches));
    if (tokens.isEmpty() || hasAny.test(ARGUMENT_SYNTAX)) {
      return formatSequence(tokens);
    }
    // MySQL reads "d + INTERVAL 1 DAY * 2" as "(d + INTERVAL 1 DAY) * 2".
    boolean isIndivisible =
        hasAny.test(PREDICATES)
            || (hasAny.test(List.of("INTERVAL"))
                && hasAny.test(List.of("*", "/", "%", "DIV", "MOD", "^")));
    boolean hasOwnAnd = hasAny.test(List.of("BETWEEN", "CASE"));
    for (int levelIndex = 0; levelIndex < OPERATOR_LEVELS.size(); levelIndex++) {
      if (levelIndex == LOGICAL_LEVEL_COUNT || hasOwnAnd) {
        if (isIndivisible || hasAny.test(OTHER_SYNTAX)) {
          return isOperand || isIndivisible
              ? "(" + formatSequence(tokens) + ")"
              : formatSequence(tokens);
        }
      }
      List<String> level = OPERATOR_LEVELS.get(levelIndex);
      List<Integer> operators =
          outer.stream()
              .filter(index -> index > 0 && endsOperand(tokens.get(index - 1)))
              .filter(index -> level.stream().anyMatch(tokens.get(index)::matches))
              .toList();
      if (!operators.isEmpty()) {
        return formatOperations(tokens, operators, levelIndex >= LOGICAL_LEVEL_COUNT);
      }
    }
    Token first = tokens.getFirst();
    if (tokens.size() == 2
        && isTemporalPrefix(first)
        && tokens.getLast().kind() == Token.Kind.STRING) {
      return first.value().toUpperCase(Locale.ROOT) + quoteString(tokens.getLast().value());
    }
    List<Token> rest = tokens.subList(1, tokens.size());
    if (first.matches("-")) {
      return "-(" + formatExpression(rest, false) + ")";
    }
    if (first.matches("(") && outer.size() == 2) {
      List<Token> inner = rest.subList(0, rest.size() - 1);
      boolean isRow =
          listOuterIndexes(inner).stream().anyMatch(index -> inner.get(index).matches(","));
      return isRow ? "(" + formatList(inner) + ")" : formatExpression(inner, isOperand);
    }
    if (first.kind() == Token.Kind.WORD
        && outer.size() == 3
        && rest.getFirst().matches("(")
        && !first.matches("POSITION")) {
      return formatWord(first, true) + "(" + formatList(rest.subList(1, rest.size() - 1)) + ")";
    }
    return formatSequence(tokens);
  }

  /** Operators associate to the left, and a run of AND or of OR shares one pair of parentheses. */
  private static String formatOperations(
      List<Token> tokens, List<Integer> operators, boolean bindsTightly) {
    Token firstOperator = tokens.get(operators.getFirst());
    boolean isFlat = firstOperator.matches("AND") || firstOperator.matches("OR");
    StringBuilder text = new StringBuilder("(".repeat(isFlat ? 1 : operators.size()));
    text.append(formatExpression(tokens.subList(0, operators.getFirst()), bindsTightly));
    for (int index = 0; index < operators.size(); index++) {
      boolean isLast = index + 1 == operators.size();
      int end = isLast ? tokens.size() : operators.get(index + 1);
      String operator =
          switch (tokens.get(operators.get(index)).value().toLowerCase(Locale.ROOT)) {
            case "!=" -> "<>";
            case "mod" -> "%";
            case "div" -> "DIV";
            case String other -> other;
          };
      text.append(' ').append(operator).append(' ');
      text.append(formatExpression(tokens.subList(operators.get(index) + 1, end), bindsTightly));
      text.append(isFlat && !isLast ? "" : ")");
    }
    return text.toString();
  }

  private static String formatList(List<Token> tokens) {
    List<String> items = new ArrayList<>();
    int start = 0;
    for (int index : listOuterIndexes(tokens)) {
      if (tokens.get(index).matches(",")) {
        items.add(formatExpression(tokens.subList(start, index), false));
        start = index + 1;
      }
    }
    items.add(formatExpression(tokens.subList(start, tokens.size()), false));
    return String.join(",", items);
  }

  private static boolean endsOperand(Token token) {
    return token.kind() == Token.Kind.SYMBOL
        ? token.matches(")")
        : !token.matches("INTERVAL")
            && !token.matches("BINARY")
            && OPERATOR_LEVELS.stream().flatMap(List::stream).noneMatch(token::matches);
  }

  private static String formatSequence(List<Token> tokens) {
    StringBuilder text = new StringBuilder();

    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);

      Token previous = tokens.get(Math.max(index - 1, 0));
      boolean followsOperand =
          index > 0 && (previous.kind() != Token.Kind.SYMBOL || previous.matches(")"));
      boolean continuesLiteral =
          token.kind() == Token.Kind.STRING
              && (isIntroducer(previous) || isTemporalPrefix(previous));
      if (token.kind() == Token.Kind.SYMBOL) {
        boolean isInfix = followsOperand && !"(),.".contains(token.value());
        boolean needsSpace =
            (token.matches("(") && previous.matches("IN"))
                || (index > 0 && token.matches("!") && previous.matches("!"));
        text.append(isInfix ? " " + token.value() + " " : (needsSpace ? " " : "") + token.value());
      } else {
        boolean isCall = index + 1 < tokens.size() && tokens.get(index + 1).matches("(");
        text.append(followsOperand && !continuesLiteral ? " " : "");
        boolean isNullTest =
            token.matches("NULL") && (previous.matches("IS") || previous.matches("NOT"));
        text.append(isNullTest ? "null" : formatOperand(token, isCall));
      }
    }
    return text.toString();
  }

  private static String formatOperand(Token token, boolean isCall) {
    String value = token.value();
    return switch (token.kind()) {
      case STRING -> quoteString(value);
      case QUOTED_IDENTIFIER ->
          "`" + value.replace("`", "``").replaceAll("[\\\\']", "\\\\$0") + "`";
      case HEX_DIGITS, BINARY_DIGITS ->
          value.isEmpty()
              ? "X" + quoteString("")
              : (token.kind() == Token.Kind.HEX_DIGITS ? "0x" : "0b")
                  + value.toLowerCase(Locale.ROOT);
      case WORD -> formatWord(token, isCall);
      case NUMBER, SYMBOL, END -> value;
    };
  }

  private static String formatWord(Token token, boolean isCall) {
    String word = token.value().toLowerCase(Locale.ROOT);
    String function = FUNCTION_SYNONYMS.get(word);
    if (function != null) {
      return isCall ? function : function + "()";
    }
    return token.matches("NULL") ? "NULL" : word;
  }
}
