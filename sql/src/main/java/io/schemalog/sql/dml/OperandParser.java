package io.schemalog.sql.dml;

import io.schemalog.catalog.Values;
import io.schemalog.sql.dml.DmlStatement.Feature;
import io.schemalog.sql.dml.Expression.Call;
import io.schemalog.sql.dml.Expression.ColumnReference;
import io.schemalog.sql.dml.Expression.Literal;
import io.schemalog.sql.dml.Expression.Operation;
import io.schemalog.sql.dml.Expression.Parameter;
import io.schemalog.sql.dml.Expression.Row;
import io.schemalog.sql.dml.Expression.Star;
import io.schemalog.sql.dml.Expression.Subquery;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.Token.Kind;
import io.schemalog.sql.parser.TokenCursor;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses the operands of operators: literals, names, calls and bracketed constructs. */
final class OperandParser {
  private static final int MAX_INTEGER_DIGITS = 20;
  private static final Set<String> CONSTANT_KEYWORDS =
      Functions.splitWords(
          """
          TRUE FALSE DEFAULT CURRENT_DATE CURRENT_TIME CURRENT_TIMESTAMP CURRENT_USER LOCALTIME
          LOCALTIMESTAMP UTC_DATE UTC_TIME UTC_TIMESTAMP\
          """);

  private final ParserState state;
  private final TokenCursor cursor;

  OperandParser(ParserState state, TokenCursor cursor) {
    this.state = state;
    this.cursor = cursor;
  }

  Expression parseOperand() {
    return switch (cursor.peekToken(0).kind()) {
      case STRING, NUMBER, HEX_DIGITS, BINARY_DIGITS -> parseLiteral();
      case SYMBOL -> parseSymbol();
      case WORD -> cursor.peekToken(1).matches(".") ? parseName() : parseWord();
      case QUOTED_IDENTIFIER, END -> parseName();
    };
  }

  private Expression parseLiteral() {
    Token token = cursor.readToken();
    String text = token.value();
    if (token.kind() == Kind.STRING) {
      StringBuilder joined = new StringBuilder(text);
      while (cursor.isAt(Kind.STRING)) {
        joined.append(cursor.readString());
      }
      Literal literal = new Literal(joined.toString());
      return cursor.isNationalString(token) ? new Operation("_UTF8MB3", literal) : literal;
    }
    if (token.kind() == Kind.HEX_DIGITS) {
      return new Literal(HexFormat.of().parseHex(text.length() % 2 == 0 ? text : "0" + text));
    }
    return token.kind() == Kind.NUMBER
            && text.length() <= MAX_INTEGER_DIGITS
            && text.chars().allMatch(Character::isDigit)
        ? new Literal(Values.fromInteger(new BigInteger(text)))
        : new Operation(token.kind().name(), new Literal(text));
  }

  private Expression parseSymbol() {
    if (cursor.accept("?")) {
      return new Parameter(state.parameterCount++);
    }
    if (cursor.accept("@")) {
      return parseVariable();
    }
    if (cursor.accept("{")) {
      Expression escape =
          new Operation("{}", new Literal(state.readName()), state.expressions.parseExpression());
      cursor.expect("}");
      return escape;
    }
    if (!cursor.isAt("(")) {
      throw cursor.createError("expected an expression");
    }
    if (state.queries.isAtSubquery()) {
      return new Subquery(state.queries.parseSubquery());
    }
    Row row = state.expressions.parseRow();
    return row.operands().size() == 1 ? row.operands().getFirst() : row;
  }

  private Expression parseVariable() {
    boolean isSystemVariable = cursor.accept("@");
    state.features.add(isSystemVariable ? Feature.SYSTEM_VARIABLE : Feature.USER_VARIABLE);
    StringBuilder name = new StringBuilder();
    do {
      name.append(name.isEmpty() ? "" : ".")
          .append(cursor.isAt(Kind.NUMBER) ? cursor.readToken().value() : state.readName());
    } while (cursor.accept("."));
    Expression variable =
        new Operation(isSystemVariable ? "@@" : "@", new Literal(name.toString()));
    return state.expressions.acceptOperator(":=")
        ? new Operation(":=", variable, state.expressions.parseExpression())
        : variable;
  }

  private Expression parseWord() {
    String word = cursor.peekToken(0).value().toUpperCase(Locale.ROOT);
    Token next = cursor.peekToken(1);
    if (isLiteralPrefix(word, next.kind())) {
      cursor.readToken();
      return new Operation(word, parseLiteral());
    }
    if (cursor.accept("NULL")) {
      return new Literal(null);
    }
    if (cursor.accept("EXISTS")) {
      return new Operation(word, new Subquery(state.queries.parseSubquery()));
    }
    if (cursor.isAt("ROW", "(")) {
      return state.expressions.parseRow();
    }
    if (cursor.accept("CASE")) {
      return parseCase();
    }
    if (cursor.accept("INTERVAL")) {
      Expression amount = state.expressions.parseExpression();
      return amount instanceof Row arguments
          ? new Call(word, arguments.operands())
          : new Operation(word, amount, new Literal(state.readName()));
    }
    if (cursor.accept("MATCH")) {
      return parseMatch();
    }
    if (next.matches("(") && Functions.isBuiltIn(word)) {
      cursor.readToken();
      return parseCall(word);
    }
    if (CONSTANT_KEYWORDS.contains(word)) {
      cursor.readToken();
      return new Operation(word);
    }
    return parseName();
  }

  private static boolean isLiteralPrefix(String word, Kind nextKind) {
    return word.startsWith("_")
        ? nextKind == Kind.STRING || nextKind == Kind.HEX_DIGITS || nextKind == Kind.BINARY_DIGITS
        : nextKind == Kind.STRING
            && (word.equals("DATE") || word.equals("TIME") || word.equals("TIMESTAMP"));
  }

  private Expression parseName() {
    int start = state.getStart();
    List<String> names = state.readDottedNames();
    if (cursor.accept(".", "*")) {
      return new Star(state.toTableName(names));
    }
    if (!cursor.isAt("(")) {
      return toColumn(start, names);
    }
    // A quoted name can be a stored function that has the name of a keyword.
    String name = String.join(".", names).toUpperCase(Locale.ROOT);
    return parseCall(Functions.isBuiltIn(name) ? "`" + name + "`" : name);
  }

  /** {@code names} have been read from the offset {@code start}. */
  ColumnReference toColumn(int start, List<String> names) {
    ColumnReference column =
        new ColumnReference(
            names.size() == 1 ? null : state.toTableName(names.subList(0, names.size() - 1)),
            names.getLast());
    if (state.details != null) {
      state.details.nameSpans.put(column, new SyntaxDetails.Span(start, state.getEnd()));
    }
    return column;
  }

  private Expression parseCase() {
    List<Expression> parts = new ArrayList<>();
    if (!cursor.isAt("WHEN")) {
      parts.add(state.expressions.parseExpression());
    }
    while (cursor.acceptAny("WHEN", "THEN", "ELSE")) {
      parts.add(state.expressions.parseExpression());
    }
    cursor.expect("END");
    return new Operation("CASE", parts);
  }

  private Expression parseMatch() {
    List<Expression> parts =
        new ArrayList<>(
            cursor.isAt("(")
                ? cursor.readParenthesizedList(state.expressions::parseColumn)
                : cursor.readList(state.expressions::parseColumn));
    cursor.expect("AGAINST", "(");
    parts.add(state.parseNested(state.expressions::parseArithmetic));
    state.skipArguments();
    return new Operation("MATCH", parts);
  }

  private Expression parseCall(String name) {
    state.functions.add(name);
    cursor.expect("(");
    boolean isDistinct = cursor.isAtAny("DISTINCT", "DISTINCTROW");
    cursor.acceptAny("DISTINCT", "DISTINCTROW", "ALL", "LEADING", "TRAILING", "BOTH");
    if (name.equals("EXTRACT") || name.equals("GET_FORMAT")) {
      state.readName();
      cursor.accept(",");
    }
    cursor.accept("FROM");
    List<Expression> arguments = new ArrayList<>();
    if (!cursor.isAt(")") && !cursor.accept("*")) {
      do {
        arguments.add(
            name.equals("POSITION")
                ? state.parseNested(state.expressions::parseArithmetic)
                : state.expressions.parseExpression());
      } while (!name.equals("CONVERT") && cursor.acceptAny(",", "FROM", "FOR", "IN"));
    }
    arguments.addAll(state.expressions.parseOrderBy());
    if (cursor.acceptAny("AS", "USING", "SEPARATOR", "RETURNING", "AT", ",")
        || name.equals("JSON_VALUE")) {
      state.skipArguments();
    } else {
      cursor.expect(")");
    }
    if (name.equals("NTH_VALUE")) {
      cursor.accept("FROM", "FIRST");
    }
    cursor.accept("RESPECT", "NULLS");
    boolean hasWindow = cursor.accept("OVER");
    if (hasWindow) {
      arguments.addAll(parseWindow());
    }
    Call call = new Call(name, arguments);
    state.recordModifier(call, SyntaxDetails.Modifier.DISTINCT, isDistinct);
    state.recordModifier(call, SyntaxDetails.Modifier.WINDOW, hasWindow);
    return call;
  }

  /** Parses a window's name or specification, and returns its expressions. */
  List<Expression> parseWindow() {
    List<Expression> parts = new ArrayList<>();
    if (!cursor.accept("(")) {
      cursor.readIdentifier();
      return parts;
    }
    if (cursor.isAtIdentifier()) {
      cursor.readIdentifier();
    }
    if (cursor.accept("PARTITION", "BY")) {
      parts.addAll(cursor.readList(state.expressions::parseSortKey));
      parts.forEach(key -> state.recordModifier(key, SyntaxDetails.Modifier.PARTITION, true));
    }
    parts.addAll(state.expressions.parseOrderBy());
    if (cursor.acceptAny("ROWS", "RANGE")) {
      boolean hasEnd = cursor.accept("BETWEEN");
      do {
        if (!cursor.accept("CURRENT", "ROW")) {
          if (!cursor.accept("UNBOUNDED")) {
            parts.add(state.parseNested(this::parseOperand));
          }
          cursor.expectAny("PRECEDING", "FOLLOWING");
        }
      } while (hasEnd && cursor.accept("AND"));
    }
    cursor.expect(")");
    return parts;
  }
}
