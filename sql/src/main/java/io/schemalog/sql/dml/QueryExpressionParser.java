package io.schemalog.sql.dml;

import io.schemalog.catalog.Values;
import io.schemalog.sql.dml.DmlStatement.Feature;
import io.schemalog.sql.dml.Expression.Star;
import io.schemalog.sql.dml.Query.CommonTable;
import io.schemalog.sql.dml.Query.Item;
import io.schemalog.sql.dml.Query.Select;
import io.schemalog.sql.dml.SyntaxDetails.Span;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.Token.Kind;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses queries: common tables, set operations, query blocks and their final clauses. */
final class QueryExpressionParser {

  private final ParserState state;
  private final TokenCursor cursor;

  QueryExpressionParser(ParserState state, TokenCursor cursor) {
    this.state = state;
    this.cursor = cursor;
  }

  /** Returns whether the next parentheses hold a query, and not an expression or a join of one. */
  boolean isAtSubquery() {
    int openCount = 0;
    while (cursor.peekToken(openCount).matches("(")) {
      openCount++;
    }
    Token first = cursor.peekToken(openCount);
    if (openCount == 0
        || !(first.matches("SELECT")
            || first.matches("WITH")
            || first.matches("TABLE")
            || (first.matches("VALUES") && cursor.peekToken(openCount + 1).matches("ROW")))) {
      return false;
    }
    int level = openCount;
    for (int distance = openCount; openCount > 1; distance++) {
      Token token = cursor.peekToken(distance);
      level += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
      if (token.kind() == Kind.END) {
        return false;
      }
      if (level < openCount) {
        openCount--;
        if (Stream.of("UNION", "EXCEPT", "INTERSECT", "ORDER", "LIMIT", ")", "FOR", "LOCK")
            .noneMatch(cursor.peekToken(distance + 1)::matches)) {
          return false;
        }
      }
    }
    return true;
  }

  Query parseSubquery() {
    cursor.expect("(");
    Query query = parseQuery();
    cursor.expect(")");
    return query;
  }

  Query parseQuery() {
    int outerNameCount = state.commonTableNames.size();
    Query query = state.parseNested(() -> parseQuery(parseCommonTables()));
    state.commonTableNames.subList(outerNameCount, state.commonTableNames.size()).clear();
    return query;
  }

  /** Parses the query that follows {@code commonTables}. */
  Query parseQuery(List<CommonTable> commonTables) {
    int start = state.getStart();
    List<Query.Term> terms = new ArrayList<>(List.of(parseTerm()));
    boolean isUnionAll = true;
    boolean isUnion = true;
    boolean isDistinct = false;
    while (cursor.isAtAny("UNION", "EXCEPT", "INTERSECT")) {
      isUnionAll &= cursor.isAt("UNION", "ALL");
      isUnion &= cursor.readToken().matches("UNION");
      isDistinct = !cursor.isAt("ALL");
      cursor.acceptAny("DISTINCT", "ALL");
      terms.add(parseTerm());
    }
    int termsEnd = state.getEnd();
    List<Expression> orderBy = state.expressions.parseOrderBy();
    List<Expression> limit = parseLimit();
    int lockingStart = state.getStart();
    while (parseInto() || parseLockingClause()) {
      // These clauses come in any order.
    }
    Query query = new Query(commonTables, terms, orderBy);
    if (state.details != null) {
      state.details.queries.put(
          query,
          new SyntaxDetails.QueryClauses(
              new Span(start, termsEnd),
              isUnionAll,
              isUnion && isDistinct,
              limit.size() < 2 ? null : limit.getFirst(),
              limit.isEmpty() ? null : limit.getLast(),
              state.getEnd() > lockingStart ? new Span(lockingStart, state.getEnd()) : null));
    }
    return query;
  }

  /** Parses a {@code WITH} clause if one is next, and makes its names visible. */
  List<CommonTable> parseCommonTables() {
    if (!cursor.accept("WITH")) {
      return List.of();
    }
    boolean isRecursive = cursor.accept("RECURSIVE");
    return cursor.readList(() -> {
      String name = state.foldName(cursor.readIdentifier());
      List<String> columnNames = cursor.isAt("(") ? state.readNameList() : List.of();
      cursor.expect("AS");
      if (isRecursive) {
        state.commonTableNames.add(name);
      }
      Query query = parseSubquery();
      state.commonTableNames.add(name);
      return new CommonTable(name, columnNames, query);
    });
  }

  /** Parses the optional {@code ORDER BY} and {@code LIMIT}, and returns the sort keys. */
  List<Expression> parseOrderAndLimit() {
    List<Expression> orderBy = state.expressions.parseOrderBy();
    if (!parseLimit().isEmpty() && state.details != null) {
      state.details.hasWriteLimit = true;
    }
    return orderBy;
  }

  /** Returns the offset and the count of a {@code LIMIT}, the count alone, or nothing. */
  private List<Expression> parseLimit() {
    if (!cursor.accept("LIMIT")) {
      return List.of();
    }
    Expression first = parseLimitValue();
    if (cursor.accept("OFFSET")) {
      return List.of(parseLimitValue(), first);
    }
    return cursor.accept(",") ? List.of(first, parseLimitValue()) : List.of(first);
  }

  private Expression parseLimitValue() {
    return cursor.accept("?")
        ? new Expression.Parameter(state.parameterCount++)
        : new Expression.Literal(Values.fromInteger(cursor.readInteger()));
  }

  @Nullable Expression parseWhere() {
    return cursor.accept("WHERE") ? state.expressions.parseExpression() : null;
  }

  private Query.Term parseTerm() {
    if (cursor.isAt("(")) {
      return new Query.Nested(parseSubquery());
    }
    if (cursor.accept("TABLE")) {
      return new Select(
          List.of(new Item(new Star(null), null)),
          state.joins.createReference(state.readTableName(), null),
          null,
          List.of(),
          List.of());
    }
    if (cursor.accept("VALUES")) {
      return new Query.Values(cursor.readList(state.expressions::parseRow));
    }
    cursor.expect("SELECT");
    boolean isDistinct = false;
    while (DmlParser.isAtSelectOption(cursor)) {
      isDistinct |= cursor.isAtAny("DISTINCT", "DISTINCTROW");
      if (cursor.readToken().matches("SQL_CALC_FOUND_ROWS")) {
        state.features.add(Feature.CALC_FOUND_ROWS);
      }
    }
    List<Item> items = cursor.readList(this::parseItem);
    int itemsEnd = state.getEnd();
    parseInto();
    TableReference from =
        cursor.accept("FROM") && !cursor.accept("DUAL") ? state.joins.parseTableList() : null;
    Expression where = parseWhere();
    int whereEnd = state.getEnd();
    List<Expression> groupBy =
        cursor.accept("GROUP", "BY") ? parseGroupingKeys() : List.<Expression>of();
    boolean hasHaving = cursor.isAt("HAVING");
    Select select = new Select(items, from, where, groupBy, parseHavingAndWindows());
    if (state.details != null) {
      Expression having = hasHaving ? select.laterExpressions().getFirst() : null;
      state.details.selects.put(
          select, new SyntaxDetails.SelectClauses(isDistinct, itemsEnd, whereEnd, having));
    }
    return select;
  }

  private List<Expression> parseGroupingKeys() {
    List<Expression> keys = cursor.readList(state.expressions::parseExpression);
    if (cursor.accept("WITH", "ROLLUP")) {
      state.features.add(Feature.ROLLUP);
    }
    return keys;
  }

  private List<Expression> parseHavingAndWindows() {
    List<Expression> expressions = new ArrayList<>();
    if (cursor.accept("HAVING")) {
      expressions.add(state.expressions.parseExpression());
    }
    if (cursor.accept("WINDOW")) {
      do {
        cursor.readIdentifier();
        cursor.expect("AS");
        expressions.addAll(state.expressions.parseWindow());
      } while (cursor.accept(","));
    }
    return expressions;
  }

  private Item parseItem() {
    int start = state.getStart();
    boolean isStar = cursor.accept("*");
    Expression value = isStar ? new Star(null) : state.expressions.parseExpression();
    int end = state.getEnd();
    boolean hasAlias =
        !isStar && (cursor.accept("AS") || cursor.isAtIdentifier() || cursor.isAt(Kind.STRING));
    Item item = new Item(value, hasAlias ? state.readName() : null);
    if (state.details != null) {
      state.details.itemSpans.put(item, new Span(start, end));
    }
    return item;
  }

  private boolean parseInto() {
    if (!cursor.accept("INTO")) {
      return false;
    }
    if (cursor.isAtAny("OUTFILE", "DUMPFILE")) {
      throw DmlParser.createRefusal("SELECT ... INTO a file");
    }
    state.features.add(Feature.INTO);
    cursor.readList(state.expressions::parseOperand);
    return true;
  }

  private boolean parseLockingClause() {
    if (cursor.accept("FOR", "UPDATE") || cursor.accept("FOR", "SHARE")) {
      if (cursor.accept("OF")) {
        cursor.readList(state::readTableName);
      }
      if (!cursor.accept("NOWAIT")) {
        cursor.accept("SKIP", "LOCKED");
      }
    } else if (!cursor.accept("LOCK", "IN", "SHARE", "MODE")) {
      return false;
    }
    state.features.add(Feature.LOCKING_READ);
    return true;
  }
}
