package io.schemalog.sql.query;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Operator;
import io.schemalog.plan.Parameters;
import io.schemalog.plan.Refusals;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import io.schemalog.sql.query.syntax.ExpressionParser;
import io.schemalog.sql.query.syntax.NameScope;
import io.schemalog.sql.query.syntax.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The grammar of queries, by recursive descent over the text of one shape. */
final class StatementParser {
  /** Valid MySQL that may follow a complete clause, and how its refusal names it. */
  private static final Map<String, String> UNSUPPORTED_CLAUSES =
      Map.ofEntries(
          Map.entry("GROUP", "GROUP BY"),
          Map.entry("HAVING", "HAVING"),
          Map.entry("WINDOW", "windows"),
          Map.entry("UNION", "UNION"),
          Map.entry("EXCEPT", "EXCEPT"),
          Map.entry("INTERSECT", "INTERSECT"),
          Map.entry("INTO", "SELECT ... INTO"),
          Map.entry("PARTITION", "partitions"),
          Map.entry("LOCK", "LOCK IN SHARE MODE; use FOR UPDATE"),
          Map.entry("FOR", "FOR SHARE; use FOR UPDATE"),
          Map.entry("OF", "FOR UPDATE OF"),
          Map.entry("NOWAIT", "NOWAIT"),
          Map.entry("SKIP", "SKIP LOCKED"));

  private final String text;
  private final TokenCursor tokens;
  private final NameScope scope = new NameScope();
  private final ExpressionParser expressions;

  private StatementParser(String text) {
    this.text = text;
    this.tokens = new TokenCursor(text);
    this.expressions = new ExpressionParser(tokens, scope);
  }

  /** Parses the text of a {@code ShapeKey}. */
  static Shape parseShape(String text) {
    StatementParser parser = new StatementParser(text);
    Statement statement = parser.parseStatement();
    return new Shape(
        statement,
        text,
        parser.expressions.getParameterCount(),
        parser.scope.getColumnNames(),
        parser.scope.resolveQualifiers(),
        parser.scope.getTableAlias());
  }

  private Statement parseStatement() {
    Statement statement =
        switch (tokens.readToken().value().toUpperCase(Locale.ROOT)) {
          case "SELECT" -> parseSelect();
          case "INSERT" -> parseInsert();
          case "UPDATE" -> parseUpdate();
          default -> parseDelete();
        };
    if (!tokens.isAtEnd()) {
      throw createUnexpectedTokenError();
    }
    return statement;
  }

  private Statement parseSelect() {
    boolean distinct = tokens.acceptAny("DISTINCT", "DISTINCTROW");
    if (!distinct) {
      tokens.accept("ALL");
    }
    // There is no query cache to bypass.
    tokens.accept("SQL_NO_CACHE");
    refuseModifiers(
        "SQL_CALC_FOUND_ROWS",
        "HIGH_PRIORITY",
        "STRAIGHT_JOIN",
        "SQL_BIG_RESULT",
        "SQL_SMALL_RESULT",
        "SQL_BUFFER_RESULT");
    expressions.setAggregatesAllowed(true);
    List<Statement.Item> items = tokens.readList(this::parseItem);
    expressions.setAggregatesAllowed(false);
    if (!tokens.accept("FROM")) {
      throw createUnexpectedTokenError();
    }
    parseTable();
    Statement.Selection selection = parseSelection(items, true);
    boolean locking = tokens.accept("FOR", "UPDATE");
    return new Statement.Select(items, expressions.getAggregates(), selection, distinct, locking);
  }

  private Statement.Item parseItem() {
    if (expressions.acceptStar()) {
      return new Statement.Item("*", null);
    }
    Token first = tokens.peekToken(0);
    Expression expression = expressions.parseExpression();
    String name;
    if (tokens.accept("AS") || tokens.isAtIdentifier() || tokens.isAt(Token.Kind.STRING)) {
      name = tokens.isAt(Token.Kind.STRING) ? tokens.readString() : tokens.readIdentifier();
    } else if (expression instanceof Expression.Name column) {
      name = column.name();
    } else if (expression instanceof Expression.Constant(String constant)) {
      // MySQL names adjacent strings after the first.
      name = first.kind() == Token.Kind.STRING ? first.value() : constant;
    } else {
      name = text.substring(first.start(), tokens.peekToken(0).start()).strip();
      // MySQL names a literal without its parentheses.
      name = name.replaceFirst("(?i)^[( ]+(NULL|[\\d.][\\w.]*)[) ]+$", "$1");
    }
    return new Statement.Item(name, expression);
  }

  private Statement parseInsert() {
    refuseModifiers("IGNORE", "DELAYED", "LOW_PRIORITY", "HIGH_PRIORITY");
    tokens.accept("INTO");
    tokens.readIdentifier();
    List<String> columns = null;
    List<Statement.RowTemplate> rows;
    if (tokens.accept("SET")) {
      List<Statement.Assignment> assignments = tokens.readList(this::parseAssignment);
      columns = assignments.stream().map(Statement.Assignment::column).toList();
      rows =
          List.of(
              createRow(
                  assignments.stream()
                      .<@Nullable Expression>map(Statement.Assignment::value)
                      .toList(),
                  0));
    } else {
      if (tokens.isAt("(") && !tokens.accept("(", ")")) {
        columns = tokens.readParenthesizedList(expressions::parseColumnName);
      }
      if (!tokens.acceptAny("VALUES", "VALUE")) {
        throw createUnexpectedTokenError();
      }
      rows = tokens.readList(this::parseRow);
    }
    if (tokens.accept("AS")) {
      scope.setRowAlias(tokens.readIdentifier());
      if (tokens.isAt("(")) {
        throw Refusals.create("column aliases after a row alias");
      }
    }
    expressions.allowInsertedRow();
    List<Statement.Assignment> onDuplicateKey =
        tokens.accept("ON", "DUPLICATE", "KEY", "UPDATE")
            ? tokens.readList(this::parseAssignment)
            : List.of();
    return new Statement.Insert(columns, rows, onDuplicateKey, scope.getRowAliasReferences());
  }

  private Statement.RowTemplate parseRow() {
    int firstParameter = expressions.getParameterCount();
    List<@Nullable Expression> values = new ArrayList<>();
    tokens.expect("(");
    while (values.isEmpty() ? !tokens.isAt(")") : tokens.accept(",")) {
      values.add(parseValueOrDefault());
    }
    tokens.expect(")");
    return createRow(values, firstParameter);
  }

  private Statement.RowTemplate createRow(List<@Nullable Expression> values, int firstParameter) {
    List<Expression> row = new ArrayList<>();
    for (Expression value : values) {
      if (value != null && !value.isConstant()) {
        throw Refusals.create("a column among the values of an INSERT");
      }
      row.add(value == null ? new Expression.Constant(Parameters.DEFAULT) : value);
    }
    return new Statement.RowTemplate(
        row, firstParameter, expressions.getParameterCount() - firstParameter);
  }

  private Statement parseUpdate() {
    refuseModifiers("IGNORE", "LOW_PRIORITY");
    parseTable();
    if (!tokens.accept("SET")) {
      throw createUnexpectedTokenError();
    }
    return new Statement.Update(
        tokens.readList(this::parseAssignment), parseSelection(List.of(), false));
  }

  private Statement parseDelete() {
    refuseModifiers("IGNORE", "LOW_PRIORITY", "QUICK");
    if (!tokens.accept("FROM")) {
      throw Refusals.create("DELETE with a list of tables");
    }
    parseTable();
    return new Statement.Delete(parseSelection(List.of(), false));
  }

  private void parseTable() {
    tokens.readIdentifier();
    if (tokens.accept("AS") || tokens.isAtIdentifier()) {
      scope.setTableAlias(tokens.readIdentifier());
    }
    if (tokens.isAtAny("USE", "FORCE", "IGNORE")) {
      throw Refusals.create("index hints");
    }
    if (tokens.isAtAny(
        ",", "JOIN", "INNER", "CROSS", "LEFT", "RIGHT", "NATURAL", "STRAIGHT_JOIN", "USING")) {
      throw Refusals.create("joins");
    }
  }

  private Statement.Assignment parseAssignment() {
    String column = expressions.parseColumnName();
    tokens.accept(":");
    tokens.expect("=");
    return new Statement.Assignment(column, parseValueOrDefault());
  }

  private @Nullable Expression parseValueOrDefault() {
    return !tokens.isAt("DEFAULT", "(") && tokens.accept("DEFAULT")
        ? null
        : expressions.parseExpression();
  }

  private Statement.Selection parseSelection(List<Statement.Item> items, boolean offsetAllowed) {
    List<Expression> conditions = new ArrayList<>();
    if (tokens.accept("WHERE")) {
      collectConjuncts(expressions.parseExpression(), conditions);
    }
    expressions.setAggregatesAllowed(!expressions.getAggregates().isEmpty());
    List<Statement.Ordering> order =
        tokens.accept("ORDER", "BY") ? tokens.readList(() -> parseOrdering(items)) : List.of();
    Expression offset = null;
    Expression limit = tokens.accept("LIMIT") ? expressions.parseParameter() : null;
    if (limit != null && offsetAllowed && tokens.accept(",")) {
      offset = limit;
      limit = expressions.parseParameter();
    } else if (limit != null && offsetAllowed && tokens.accept("OFFSET")) {
      offset = expressions.parseParameter();
    }
    return new Statement.Selection(conditions, order, offset, limit);
  }

  private Statement.Ordering parseOrdering(List<Statement.Item> items) {
    // MySQL drops parentheses and unary plus before it looks for a position or an alias.
    int start = tokens.getIndex();
    int depth = 0;
    while (tokens.isAtAny("(", "+")) {
      depth += tokens.readToken().matches("(") ? 1 : 0;
    }
    boolean isNumber = tokens.isAt(Token.Kind.NUMBER);
    String name = tokens.peekToken(0).value();
    Expression expression = tokens.isAtIdentifier() ? readAlias(items, depth) : null;
    boolean isAliasBesideStar =
        expression instanceof Expression.Name
            && items.stream().anyMatch(item -> item.expression() == null);
    if (expression == null) {
      tokens.rewindTo(start);
      expression = expressions.parseExpression();
    }
    boolean descending = tokens.isAt("DESC");
    tokens.acceptAny("ASC", "DESC");
    boolean positional = isNumber && expression instanceof Expression.Constant(Long _);
    return new Statement.Ordering(
        expression, positional, descending, isAliasBesideStar ? name : null);
  }

  /** A sort key that is a bare name means a result column before it means a table's column. */
  private @Nullable Expression readAlias(List<Statement.Item> items, int parenthesisDepth) {
    String alias = tokens.readIdentifier();
    for (int depth = 0; depth < parenthesisDepth; depth++) {
      if (!tokens.accept(")")) {
        return null;
      }
    }
    if (!tokens.isAtEnd() && !tokens.isAtAny(",", "ASC", "DESC", "LIMIT", "FOR")) {
      return null;
    }
    Expression.Name column = null;
    for (Statement.Item item : items) {
      if (item.expression() == null || !item.name().equalsIgnoreCase(alias)) {
        continue;
      }
      // As in MySQL, a computed item takes precedence over an earlier column of the same name.
      if (!(item.expression() instanceof Expression.Name name)) {
        return item.expression();
      }
      if (column != null && !column.name().equalsIgnoreCase(name.name())) {
        throw createAmbiguousOrderError(alias);
      }
      column = name;
    }

    return column;
  }

  static SqlException createAmbiguousOrderError(String alias) {
    return new SqlException(
        SqlError.AMBIGUOUS_COLUMN, "Column '" + alias + "' in order clause is ambiguous");
  }

  private static void collectConjuncts(Expression condition, List<Expression> conjuncts) {
    if (condition instanceof Expression.Call call && call.operator() == Operator.AND) {
      call.operands().forEach(operand -> collectConjuncts(operand, conjuncts));
    } else {
      conjuncts.add(condition);
    }
  }

  private void refuseModifiers(String... modifiers) {
    if (tokens.isAtAny(modifiers)) {
      throw Refusals.create("the modifier " + tokens.peekToken(0).value().toUpperCase(Locale.ROOT));
    }
  }

  private SqlException createUnexpectedTokenError() {
    String feature = UNSUPPORTED_CLAUSES.get(tokens.peekToken(0).value().toUpperCase(Locale.ROOT));
    return feature != null && tokens.isAt(Token.Kind.WORD)
        ? Refusals.create(feature)
        : tokens.createError("unexpected token");
  }
}
