package io.schemalog.sql.dml;

import io.schemalog.sql.dml.Expression.Literal;
import io.schemalog.sql.dml.Expression.Operation;
import io.schemalog.sql.dml.Expression.Row;
import io.schemalog.sql.dml.Expression.Subquery;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.Token.Kind;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses operators, with MySQL's precedence. */
final class ExpressionParser {
  private static final List<String> LOGICAL_OPERATORS = List.of("OR", "XOR", "AND");
  private static final Set<String> COMPARISONS = Functions.splitWords("= <=> <= >= <> != < >");
  private static final Set<String> LONG_SYMBOLS =
      Functions.splitWords("<= <=> >= <> != << >> || && := -> ->>");

  private final ParserState state;
  private final TokenCursor cursor;
  private final OperandParser operands;

  /** The operator at the token {@code operatorIndex}, which each level of precedence asks for. */
  private String operator = "";

  private int operatorIndex = -1;
  private int operatorTokenCount;

  ExpressionParser(ParserState state, TokenCursor cursor) {
    this.state = state;
    this.cursor = cursor;
    this.operands = new OperandParser(state, cursor);
  }

  Expression parseExpression() {
    return state.parseNested(() -> parseLogical(0));
  }

  Expression parseOperand() {
    return operands.parseOperand();
  }

  Expression.ColumnReference parseColumn() {
    return operands.toColumn(state.getStart(), state.readDottedNames());
  }

  List<Expression> parseWindow() {
    return operands.parseWindow();
  }

  /** Parses a list in parentheses, with or without the keyword {@code ROW}. */
  Row parseRow() {
    cursor.accept("ROW");
    return new Row(state.readParenthesizedList(this::parseExpression));
  }

  /** Parses the keys of an {@code ORDER BY} clause, if one is next. */
  List<Expression> parseOrderBy() {
    return cursor.accept("ORDER", "BY") ? cursor.readList(this::parseSortKey) : List.of();
  }

  Expression parseSortKey() {
    Expression key = parseExpression();
    state.recordModifier(key, SyntaxDetails.Modifier.DESCENDING, cursor.isAt("DESC"));
    cursor.acceptAny("ASC", "DESC");
    return key;
  }

  boolean acceptOperator(String expected) {
    boolean isFound = peekOperator().equals(expected);
    if (isFound) {
      readOperator();
    }
    return isFound;
  }

  private Expression parseLogical(int level) {
    int start = state.getStart();
    if (level == LOGICAL_OPERATORS.size()) {
      return state.recordSpan(start, parseNegation());
    }
    Expression first = parseLogical(level + 1);
    String name = LOGICAL_OPERATORS.get(level);
    if (!peekOperator().equals(name)) {
      return first;
    }
    List<Expression> terms = new ArrayList<>(List.of(first));
    while (acceptOperator(name)) {
      terms.add(parseLogical(level + 1));
    }
    return state.recordSpan(start, new Operation(name, terms));
  }

  private Expression parseNegation() {
    if (cursor.accept("NOT")) {
      return new Operation("NOT", state.parseNested(this::parseNegation));
    }
    Expression left = parsePredicate();
    while (true) {
      if (COMPARISONS.contains(peekOperator())) {
        String comparison = readOperator();
        left =
            cursor.peekToken(1).matches("(") && cursor.isAtAny("ALL", "ANY", "SOME")
                ? new Operation(
                    comparison + " " + readOperator(),
                    left,
                    new Subquery(state.queries.parseSubquery()))
                : new Operation(comparison, left, parsePredicate());
      } else if (cursor.accept("IS")) {
        String prefix = cursor.accept("NOT") ? "IS NOT " : "IS ";
        String truthValue = peekOperator();
        cursor.expectAny("NULL", "TRUE", "FALSE", "UNKNOWN");
        left = new Operation(prefix + truthValue, left);
      } else {
        return left;
      }
    }
  }

  private Expression parsePredicate() {
    Expression left = parseArithmetic();
    String negation = cursor.accept("NOT") ? "NOT " : "";
    if (cursor.accept("IN")) {
      return new Operation(
          negation + "IN",
          left,
          state.queries.isAtSubquery() ? new Subquery(state.queries.parseSubquery()) : parseRow());
    }
    if (cursor.accept("BETWEEN")) {
      Expression low = parseArithmetic();
      if (!acceptOperator("AND")) {
        throw cursor.createError("expected AND");
      }
      return new Operation(
          negation + "BETWEEN", left, low, state.parseNested(this::parsePredicate));
    }
    if (cursor.accept("LIKE")) {
      Expression pattern = parseConcatenation();
      return cursor.accept("ESCAPE")
          ? new Operation(negation + "LIKE", left, pattern, parseConcatenation())
          : new Operation(negation + "LIKE", left, pattern);
    }
    String name = peekOperator();
    if (cursor.acceptAny("REGEXP", "RLIKE")
        || cursor.accept("SOUNDS", "LIKE")
        || cursor.accept("MEMBER", "OF")) {
      return new Operation(negation + name, left, parseArithmetic());
    }
    if (!negation.isEmpty()) {
      throw cursor.createError("expected IN, BETWEEN, LIKE or REGEXP");
    }
    return left;
  }

  Expression parseArithmetic() {
    return parseArithmetic(1);
  }

  private Expression parseArithmetic(int minPrecedence) {
    Expression left = parseConcatenation();
    for (int precedence; (precedence = getPrecedence(peekOperator())) >= minPrecedence; ) {
      left = new Operation(readOperator(), left, parseArithmetic(precedence + 1));
    }
    return left;
  }

  private static int getPrecedence(String operator) {
    return switch (operator) {
      case "|" -> 1;
      case "&" -> 2;
      case "<<", ">>" -> 3;
      case "+", "-" -> 4;
      case "*", "/", "%", "DIV", "MOD" -> 5;
      case "^" -> 6;
      default -> 0;
    };
  }

  private Expression parseConcatenation() {
    Expression left = parseUnary();
    while (acceptOperator("||")) {
      left = new Operation("||", left, parseUnary());
    }
    return left;
  }

  private Expression parseUnary() {
    if (cursor.isAtAny("+", "-", "~", "!", "BINARY")) {
      int start = state.getStart();
      String prefix = readOperator();
      Expression operand = state.parseNested(this::parseUnary);
      return prefix.equals("-") && operand instanceof Literal(Long number)
          ? state.recordSpan(start, new Literal(-number))
          : new Operation(prefix, operand);
    }
    Expression value = state.recordSpan(state.getStart(), operands.parseOperand());
    while (cursor.isAt("COLLATE") || peekOperator().startsWith("->")) {
      value = new Operation(readOperator(), value, new Literal(state.readName()));
    }
    return value;
  }

  private String readOperator() {
    String result = peekOperator();
    for (int count = 0; count < operatorTokenCount; count++) {
      cursor.readToken();
    }
    return result;
  }

  /** Returns the next word in upper case, or the longest operator that the next symbols form. */
  private String peekOperator() {
    if (operatorIndex != cursor.getIndex()) {
      operatorIndex = cursor.getIndex();
      operatorTokenCount = 1;
      Token token = cursor.peekToken(0);
      operator =
          switch (token.kind()) {
            case WORD -> token.value().toUpperCase(Locale.ROOT);
            case SYMBOL -> joinSymbols(token);
            default -> "";
          };
    }
    return operator;
  }

  private String joinSymbols(Token first) {
    String symbols = first.value();
    for (Token next = cursor.peekToken(1);
        next.kind() == Kind.SYMBOL
            && next.start() == first.start() + symbols.length()
            && LONG_SYMBOLS.contains(symbols + next.value());
        next = cursor.peekToken(++operatorTokenCount)) {
      symbols += next.value();
    }
    return switch (symbols) {
      case "&&" -> "AND";
      case "||" -> cursor.getDialect().pipesAsConcat() ? symbols : "OR";
      default -> symbols;
    };
  }
}
