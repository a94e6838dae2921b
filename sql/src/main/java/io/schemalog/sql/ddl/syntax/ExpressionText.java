package io.schemalog.sql.ddl.syntax;

import io.schemalog.sql.parser.ReservedWords;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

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
  private static final List<String> OTHER_SYNTAX = List.of("NOT", "REGEXP", "AS", "USING", "FROM");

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
    List<Token> tokens = new ArrayList<>();
    for (Token token : cursor.readParenthesizedTokens()) {
      if (token.kind() == Token.Kind.STRING
          && (tokens.isEmpty()
              || !(isIntroducer(tokens.getLast()) || isTemporalPrefix(tokens.getLast())))) {
        tokens.add(new Token(Token.Kind.WORD, "_" + cursor.getDialect().characterSet(), 0, 0));
      }
      tokens.add(token);
    }
    return formatExpression(expandJsonPaths(joinOperators(tokens)));
  }

  /** Reads an expression in parentheses, and spells it as {@code SHOW CREATE TABLE} does. */
  static String readSql(TokenCursor cursor) {
    return toSql(readText(cursor));
  }

  /** The lexer gives each character of an operator such as {@code <=} its own token. */
  private static List<Token> joinOperators(List<Token> written) {
    List<Token> tokens = new ArrayList<>();
    for (Token token : written) {
      Token previous = tokens.isEmpty() ? null : tokens.getLast();
      if (previous != null
          && previous.kind() == Token.Kind.SYMBOL
          && token.kind() == Token.Kind.SYMBOL
          && previous.end() == token.start()
          && (previous.value() + token.value()).matches("[<>!=]+|->>?|&&|\\|\\|")) {
        tokens.removeLast();
        tokens.add(
            new Token(
                Token.Kind.SYMBOL,
                previous.value() + token.value(),
                previous.start(),
                token.end()));
      } else {
        tokens.add(token);
      }
    }
    return tokens;
  }

  /** Replaces {@code column->_charset'path'} and its unquoting form with function calls. */
  private static List<Token> expandJsonPaths(List<Token> tokens) {
    for (int index = tokens.size() - 3; index > 0; index--) {
      boolean unquotes = tokens.get(index).matches("->>");
      if (unquotes || tokens.get(index).matches("->")) {
        tokens.addAll(index + 3, tokenize(unquotes ? "))" : ")"));
        tokens.set(index, tokenize(",").getFirst());
        tokens.addAll(
            index - 1, tokenize(unquotes ? "json_unquote(json_extract(" : "json_extract("));
      }
    }
    return tokens;
  }

  private static List<Token> tokenize(String text) {
    return Stream.generate(new SqlLexer(text)::readToken)
        .takeWhile(token -> token.kind() != Token.Kind.END)
        .toList();
  }

  private static String formatExpression(List<Token> tokens) {
    List<Integer> outer = listOuterIndexes(tokens);
    Predicate<List<String>> hasAny =
        words ->
            outer.stream()
                .map(tokens::get)
                .anyMatch(token -> words.stream().anyMatch(token::matches));
    boolean hasOwnAnd = hasAny.test(List.of("BETWEEN", "CASE"));
    for (int levelIndex = 0; levelIndex < OPERATOR_LEVELS.size(); levelIndex++) {
      if (levelIndex == LOGICAL_LEVEL_COUNT || hasOwnAnd) {
        if (tokens.isEmpty() || hasAny.test(PREDICATES) || hasAny.test(OTHER_SYNTAX)) {
          return hasAny.test(PREDICATES)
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
        return formatOperations(tokens, operators);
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
      return "-(" + formatExpression(rest) + ")";
    }
    if (first.matches("(") && outer.size() == 2) {
      return formatList(rest.subList(0, rest.size() - 1));
    }
    if (first.kind() == Token.Kind.WORD && outer.size() == 3 && rest.getFirst().matches("(")) {
      return formatWord(first, true) + "(" + formatList(rest.subList(1, rest.size() - 1)) + ")";
    }
    return formatSequence(tokens);
  }

  /** Operators associate to the left, and a run of AND or of OR shares one pair of parentheses. */
  private static String formatOperations(List<Token> tokens, List<Integer> operators) {
    Token firstOperator = tokens.get(operators.getFirst());
    boolean isFlat = firstOperator.matches("AND") || firstOperator.matches("OR");
    StringBuilder text = new StringBuilder("(".repeat(isFlat ? 1 : operators.size()));
    text.append(formatExpression(tokens.subList(0, operators.getFirst())));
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
      text.append(formatExpression(tokens.subList(operators.get(index) + 1, end)));
      text.append(isFlat && !isLast ? "" : ")");
    }
    return text.toString();
  }

  private static String formatList(List<Token> tokens) {
    List<String> items = new ArrayList<>();
    int start = 0;
    for (int index : listOuterIndexes(tokens)) {
      if (tokens.get(index).matches(",")) {
        items.add(formatExpression(tokens.subList(start, index)));
        start = index + 1;
      }
    }
    items.add(formatExpression(tokens.subList(start, tokens.size())));
    return String.join(",", items);
  }

  /** Returns the indexes of the tokens that no parentheses enclose, with the outer parentheses. */
  private static List<Integer> listOuterIndexes(List<Token> tokens) {
    List<Integer> indexes = new ArrayList<>();
    int depth = 0;
    for (int index = 0; index < tokens.size(); index++) {
      depth -= tokens.get(index).matches(")") ? 1 : 0;
      if (depth == 0) {
        indexes.add(index);
      }
      depth += tokens.get(index).matches("(") ? 1 : 0;
    }
    return indexes;
  }

  private static boolean endsOperand(Token token) {
    return token.kind() == Token.Kind.SYMBOL
        ? token.matches(")")
        : !token.matches("INTERVAL")
            && OPERATOR_LEVELS.stream().flatMap(List::stream).noneMatch(token::matches);
  }

  private static String formatSequence(List<Token> tokens) {
    StringBuilder text = new StringBuilder();
    boolean isInType = false;
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      isInType |= token.matches("AS") || token.matches("USING");
      Token previous = tokens.get(Math.max(index - 1, 0));
      boolean followsOperand =
          index > 0 && (previous.kind() != Token.Kind.SYMBOL || previous.matches(")"));
      boolean followsIntroducer = followsOperand && isIntroducer(previous);
      if (token.kind() == Token.Kind.SYMBOL) {
        boolean isInfix = followsOperand && !"(),.".contains(token.value());
        boolean isList = token.matches("(") && previous.matches("IN");
        text.append(isInfix ? " " + token.value() + " " : (isList ? " " : "") + token.value());
      } else {
        boolean isCall = index + 1 < tokens.size() && tokens.get(index + 1).matches("(");
        text.append(followsOperand && !followsIntroducer ? " " : "");
        boolean isKeyword =
            token.kind() == Token.Kind.WORD
                && (isInType
                    || token.matches("END")
                    || previous.matches("COLLATE")
                    || (token.matches("NULL")
                        && (previous.matches("IS") || previous.matches("NOT")))
                    || (index >= 2 && tokens.get(index - 2).matches("INTERVAL")));
        text.append(
            isKeyword
                ? token.value().toLowerCase(Locale.ROOT)
                : formatOperand(token, isCall, followsIntroducer));
      }
    }
    return text.toString();
  }

  private static String formatOperand(Token token, boolean isCall, boolean followsIntroducer) {
    String value = token.value();
    return switch (token.kind()) {
      case STRING -> followsIntroducer ? quoteString(value) : formatString(value);
      case QUOTED_IDENTIFIER -> "`" + value + "`";
      case HEX_DIGITS -> "0x" + value.toLowerCase(Locale.ROOT);
      case BINARY_DIGITS -> "0b" + value;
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
    if (token.matches("NULL")) {
      return "NULL";
    }
    return isCall || isIntroducer(token) || ReservedWords.isReserved(word)
        ? word
        : "`" + token.value() + "`";
  }

  private static boolean isIntroducer(Token token) {
    return token.kind() == Token.Kind.WORD && token.value().startsWith("_");
  }

  private static boolean isTemporalPrefix(Token token) {
    return token.matches("DATE") || token.matches("TIME") || token.matches("TIMESTAMP");
  }
}
