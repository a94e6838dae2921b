package io.schemalog.sql.ddl.syntax;

import io.schemalog.sql.parser.ReservedWords;
import io.schemalog.sql.parser.Token;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Spells a default expression as {@code information_schema.columns} does. This is exact for
 * literals, column references, function calls and one infix operator. MySQL adds parentheses to
 * longer expressions and renames some functions.
 */
final class ExpressionText {
  private static final Map<String, String> FUNCTION_SYNONYMS =
      Map.of(
          "current_timestamp", "now",
          "localtime", "now",
          "localtimestamp", "now",
          "current_date", "curdate",
          "current_time", "curtime",
          "utc_timestamp", "utc_timestamp",
          "utc_date", "utc_date",
          "utc_time", "utc_time",
          "lcase", "lower",
          "ucase", "upper");

  private ExpressionText() {}

  static String formatTokens(List<Token> tokens) {
    StringBuilder text = new StringBuilder();
    boolean hasTopLevelOperator = false;
    int depth = 0;
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      Token previous = tokens.get(Math.max(index - 1, 0));
      boolean followsOperand =
          index > 0 && (previous.kind() != Token.Kind.SYMBOL || previous.matches(")"));
      boolean followsIntroducer = followsOperand && isIntroducer(previous);
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
      if (token.kind() == Token.Kind.SYMBOL) {
        boolean isInfix = followsOperand && "+-*/%".contains(token.value());
        hasTopLevelOperator |= isInfix && depth == 0;
        text.append(isInfix ? " " + token.value() + " " : token.value());
      } else {
        boolean isCall = index + 1 < tokens.size() && tokens.get(index + 1).matches("(");
        text.append(followsOperand && !followsIntroducer ? " " : "");
        boolean isIntervalUnit = index >= 2 && tokens.get(index - 2).matches("INTERVAL");
        text.append(
            isIntervalUnit
                ? token.value().toLowerCase(Locale.ROOT)
                : formatOperand(token, isCall, followsIntroducer));
      }
    }
    return hasTopLevelOperator ? "(" + text + ")" : text.toString();
  }

  private static String formatOperand(Token token, boolean isCall, boolean followsIntroducer) {
    String value = token.value();
    return switch (token.kind()) {
      case STRING -> (followsIntroducer ? "" : "_utf8mb4") + "\\'" + value + "\\'";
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
}
