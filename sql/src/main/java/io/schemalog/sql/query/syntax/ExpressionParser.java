package io.schemalog.sql.query.syntax;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.plan.AggregateFunction;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Operator;
import io.schemalog.plan.Plan;
import io.schemalog.plan.Refusals;
import io.schemalog.sql.parser.KnownCollations;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The operands of expressions: literals, parameters, columns, functions and aggregates. */
public final class ExpressionParser {
  private static final Expression ZERO = new Expression.Constant(0L);
  private static final Expression ONE = new Expression.Constant(1L);

  private final TokenCursor tokens;
  private final NameScope scope;
  private final OperatorParser operators;
  private final List<Plan.Aggregate> aggregates = new ArrayList<>();
  private int parameterCount;
  private boolean aggregatesAllowed;
  private boolean insertedRowAllowed;

  public ExpressionParser(TokenCursor tokens, NameScope scope) {
    this.tokens = tokens;
    this.scope = scope;
    this.operators = new OperatorParser(tokens, this::parseOperand);
  }

  public int getParameterCount() {
    return parameterCount;
  }

  public List<Plan.Aggregate> getAggregates() {
    return aggregates;
  }

  public void setAggregatesAllowed(boolean allowed) {
    aggregatesAllowed = allowed;
  }

  public void allowInsertedRow() {
    insertedRowAllowed = true;
  }

  public Expression parseExpression() {
    return operators.parseDisjunction();
  }

  public Expression parseParameter() {
    if (!tokens.accept("?")) {
      throw tokens.createError("expected a number");
    }
    return new Expression.Parameter(parameterCount++);
  }

  public String parseColumnName() {
    Expression.Name column = parseColumn();
    if (column.source() == Expression.Source.INSERTED) {
      throw new SqlException(
          SqlError.UNKNOWN_COLUMN,
          "Unknown column '%s': a row alias cannot be assigned".formatted(column.name()));
    }
    return column.name();
  }

  /** Consumes {@code *} or {@code table.*} if it is next. */
  public boolean acceptStar() {
    int start = tokens.getIndex();
    List<String> qualifier = new ArrayList<>();
    while (tokens.isAtIdentifier() && tokens.peekToken(1).matches(".")) {
      qualifier.add(tokens.readIdentifier());
      tokens.expect(".");
    }
    if (tokens.accept("*")) {
      scope.addReference(qualifier, null);
      return true;
    }
    tokens.rewindTo(start);
    return false;
  }

  private Expression parseOperand() {
    Token token = tokens.peekToken(0);
    return switch (token.kind()) {
      case NUMBER -> new Expression.Constant(Literals.parseNumber(tokens.readToken().value()));
      case STRING -> parseAdjacentStrings();
      case HEX_DIGITS, BINARY_DIGITS ->
          throw Refusals.create("a binary literal in the select list or in ORDER BY");
      case WORD -> parseWord(token.value().toUpperCase(Locale.ROOT));
      case QUOTED_IDENTIFIER -> parseColumn();
      case SYMBOL, END -> parseSymbol();
    };
  }

  private Expression parseAdjacentStrings() {
    StringBuilder value = new StringBuilder();
    while (tokens.isAt(Token.Kind.STRING)) {
      value.append(tokens.readString());
    }
    return new Expression.Constant(value.toString());
  }

  private Expression parseSymbol() {
    if (tokens.isAt("?")) {
      if (tokens.peekToken(1).matches("?")) {
        throw Refusals.create("adjacent literals; write one string");
      }
      return parseParameter();
    } else if (tokens.isAt("{")) {
      throw Refusals.create("ODBC escapes");
    } else if (tokens.isAt("@")) {
      throw Refusals.create("variables in a query on a table");
    } else if (tokens.isAt("~")) {
      throw Refusals.create("the operator ~");
    } else if (!tokens.accept("(")) {
      throw tokens.createError("expected an expression");
    }
    Expression expression = parseExpression();
    if (tokens.isAt(",")) {
      throw Refusals.create("row constructors");
    }
    tokens.expect(")");
    return expression;
  }

  private Expression parseWord(String word) {
    boolean isCall = tokens.peekToken(1).matches("(");
    if (tokens.isAtAny("SELECT", "EXISTS", "ALL")) {
      throw Refusals.create("subqueries");
    } else if (tokens.isAtAny("CASE", "INTERVAL", "BINARY", "CURRENT_TIME", "CURRENT_USER")
        || tokens.isAtAny("LOCALTIME", "LOCALTIMESTAMP", "UTC_DATE", "UTC_TIME", "UTC_TIMESTAMP")) {
      throw Refusals.create(word);
    } else if (tokens.isAtAny("DATE", "TIME", "TIMESTAMP")
        && (tokens.peekToken(1).matches("?") || tokens.peekToken(1).kind() == Token.Kind.STRING)) {
      throw Refusals.create("a " + word + " literal; use a string");
    } else if (KnownCollations.findIntroducedCharacterSet(word) != null) {
      throw Refusals.create("a character set introducer in the select list or in ORDER BY");
    } else if (tokens.acceptAny("NULL", "TRUE", "FALSE")) {
      return word.equals("NULL") ? new Expression.Constant(null) : word.equals("TRUE") ? ONE : ZERO;
    } else if (isCall && !tokens.isAtAny("NOT", "AND", "OR", "IN")) {
      tokens.readToken();
      return parseFunction(word);
    } else if (tokens.accept("CURRENT_TIMESTAMP")) {
      return operators.createCall(Operator.NOW, List.of(ZERO));
    } else if (tokens.accept("CURRENT_DATE")) {
      return operators.createCall(Operator.CURRENT_DATE, List.of());
    }
    return parseColumn();
  }

  private Expression parseFunction(String name) {
    return switch (name) {
      case "COUNT", "SUM", "MIN", "MAX" -> parseAggregate(AggregateFunction.valueOf(name));
      case "NOW", "CURRENT_TIMESTAMP" ->
          tokens.accept("(", ")")
              ? operators.createCall(Operator.NOW, List.of(ZERO))
              : parseArguments(name, Operator.NOW);
      case "CURDATE", "CURRENT_DATE" -> parseArguments(name, Operator.CURRENT_DATE);
      case "COALESCE", "IFNULL" -> parseArguments(name, Operator.COALESCE);
      case "CONCAT" -> parseArguments(name, Operator.CONCAT);
      case "VALUES" -> parseInsertedValue();
      default -> throw Refusals.create("the function " + name);
    };
  }

  private Expression parseArguments(String name, Operator operator) {
    List<Expression> arguments =
        tokens.accept("(", ")") ? List.of() : tokens.readParenthesizedList(this::parseExpression);
    if (!operator.acceptsOperandCount(arguments.size())
        || (name.equals("IFNULL") && arguments.size() != 2)) {
      throw tokens.createError(name + " cannot have " + arguments.size() + " arguments");
    }
    return operators.createCall(operator, arguments);
  }

  private Expression parseInsertedValue() {
    if (!insertedRowAllowed) {
      throw Refusals.create("VALUES() outside ON DUPLICATE KEY UPDATE");
    }
    tokens.expect("(");
    String column = parseColumnName();
    tokens.expect(")");
    return new Expression.Name(Expression.Source.INSERTED, column);
  }

  private Expression parseAggregate(AggregateFunction function) {
    if (!aggregatesAllowed) {
      throw new SqlException(SqlError.INVALID_GROUP_FUNCTION_USE, "Invalid use of group function");
    }
    tokens.expect("(");
    if (tokens.isAt("DISTINCT")) {
      throw Refusals.create(function + "(DISTINCT ...)");
    }
    aggregatesAllowed = false;
    boolean countsRows = function == AggregateFunction.COUNT && tokens.accept("*");
    aggregates.add(new Plan.Aggregate(function, countsRows ? ONE : parseExpression()));
    aggregatesAllowed = true;
    tokens.expect(")");
    return new Expression.Field(
        Expression.Source.AGGREGATES, 0, aggregates.size() - 1, ColumnType.BIGINT);
  }

  private Expression.Name parseColumn() {
    List<String> qualifier = new ArrayList<>();
    String name = tokens.readIdentifier();
    while (qualifier.size() < 2 && tokens.accept(".")) {
      qualifier.add(name);
      name = tokens.isAt(Token.Kind.WORD) ? tokens.readToken().value() : tokens.readIdentifier();
    }
    return new Expression.Name(scope.addReference(qualifier, name), name);
  }
}
