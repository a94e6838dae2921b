package io.schemalog.sql.dml;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.MysqlVersion;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.sql.dml.DmlStatement.Feature;
import io.schemalog.sql.dml.Expression.Row;
import io.schemalog.sql.dml.Query.CommonTable;
import io.schemalog.sql.dml.Statement.Assignment;
import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses one query, {@code INSERT}, {@code REPLACE}, {@code UPDATE} or {@code DELETE}. */
public final class DmlParser {
  private static final String[] SELECT_OPTIONS = {
    "ALL",
    "DISTINCT",
    "DISTINCTROW",
    "HIGH_PRIORITY",
    "STRAIGHT_JOIN",
    "SQL_SMALL_RESULT",
    "SQL_BIG_RESULT",
    "SQL_BUFFER_RESULT",
    "SQL_NO_CACHE",
    "SQL_CALC_FOUND_ROWS"
  };

  /** Every supported server executes the versioned comments up to this version. */
  private static final int MAX_COMMENT_VERSION = MysqlVersion.OLDEST.id();

  private final DmlStatement.Source source;
  private final ParserState state;
  private final TokenCursor cursor;

  private DmlParser(DmlStatement.Source source) {
    this.source = source;
    this.cursor = new TokenCursor(source.sql(), source.dialect());
    this.state = new ParserState(cursor, source.foldsTableNames());
  }

  /**
   * Parses {@code sql}, which may begin with {@code EXPLAIN}.
   *
   * @param foldsTableNames whether the servers have a nonzero {@code lower_case_table_names}
   * @return null if {@code sql} is a statement of another kind
   * @throws SqlException 1064 for a syntax error, and 1235 if servers could read it otherwise
   */
  public static @Nullable DmlStatement parse(
      String sql, SqlDialect dialect, boolean foldsTableNames) {
    SqlLexer lexer = dialect.createLexer(sql);
    Token first = lexer.readToken();
    if (!beginsStatement(first) && !beginsExplanation(first)) {
      return null;
    }
    if (dialect.highNotPrecedence()) {
      throw createRefusal("The sql_mode HIGH_NOT_PRECEDENCE");
    }
    if (sql.contains("/*!")) {
      checkCommentVersions(lexer);
    }
    return new DmlParser(new DmlStatement.Source(sql, dialect, foldsTableNames)).parseStatement();
  }

  /** Returns a new tree of {@code statement}, whose nodes {@code details} then describes. */
  public static Statement parseAgain(DmlStatement statement, SyntaxDetails details) {
    DmlParser parser = new DmlParser(statement.source());
    parser.state.details = details;
    return requireNonNull(parser.parseStatement()).syntax();
  }

  static SqlException createRefusal(String subject) {
    return new SqlException(SqlError.NOT_SUPPORTED, subject + " is not supported by routers");
  }

  private static boolean beginsStatement(Token token) {
    return Stream.of(
            "SELECT", "INSERT", "UPDATE", "DELETE", "REPLACE", "WITH", "TABLE", "VALUES", "(")
        .anyMatch(token::matches);
  }

  private static boolean beginsExplanation(Token token) {
    return token.matches("EXPLAIN") || token.matches("DESCRIBE") || token.matches("DESC");
  }

  private static void checkCommentVersions(SqlLexer lexer) {
    while (lexer.readToken().kind() != Token.Kind.END) {
      // The lexer records the versions.
    }
    if (lexer.getMaxCommentVersion() > MAX_COMMENT_VERSION) {
      throw createRefusal(
          "A versioned comment for %d, which not every server executes,"
              .formatted(lexer.getMaxCommentVersion()));
    }
  }

  private @Nullable DmlStatement parseStatement() {
    if (beginsExplanation(cursor.peekToken(0))) {
      cursor.readToken();
      cursor.accept("ANALYZE");
      if (cursor.accept("FORMAT", "=")) {
        state.readName();
      }
      if (!beginsStatement(cursor.peekToken(0))) {
        return null;
      }
      state.features.add(Feature.EXPLAIN);
    }
    if (cursor.isAt("REPLACE")) {
      state.features.add(Feature.REPLACE);
    }
    Statement syntax =
        cursor.acceptAny("INSERT", "REPLACE")
            ? parseInsert()
            : parseAfter(state.queries.parseCommonTables());
    if (!cursor.isAtEnd()) {
      throw cursor.createError("expected the end of the statement");
    }
    return new DmlStatement(
        syntax,
        List.copyOf(state.tables),
        Set.copyOf(state.functions),
        Set.copyOf(state.features),
        state.parameterCount,
        source);
  }

  private Statement parseAfter(List<CommonTable> commonTables) {
    if (cursor.accept("UPDATE")) {
      skipModifiers();
      TableReference from = state.joins.parseTableList();
      cursor.expect("SET");
      return new Statement.Update(
          commonTables,
          from,
          parseAssignments(),
          state.queries.parseWhere(),
          state.queries.parseOrderAndLimit());
    }
    return cursor.accept("DELETE")
        ? parseDelete(commonTables)
        : state.queries.parseQuery(commonTables);
  }

  private Statement parseInsert() {
    skipModifiers();
    cursor.accept("INTO");
    TableReference.Table table = state.joins.createTable(state.readTableName(), null);
    state.joins.skipPartitions();
    List<Expression.ColumnReference> columns =
        cursor.isAt("(") && !state.queries.isAtSubquery()
            ? state.readParenthesizedList(state.expressions::parseColumn)
            : List.of();
    if (state.details != null && cursor.peekToken(-1).matches(")") && !columns.isEmpty()) {
      state.details.columnListEnd = cursor.peekToken(-1).start();
    }
    List<Row> rows = List.of();
    Query query = null;
    if (cursor.accept("SET")) {
      if (state.details != null) {
        state.details.assignmentsStart = state.getStart();
      }
      List<Assignment> assignments = parseAssignments();
      columns = assignments.stream().map(Assignment::column).toList();
      rows = List.of(new Row(assignments.stream().map(Assignment::value).toList()));
    } else if (cursor.acceptAny("VALUES", "VALUE")) {
      rows =
          cursor.readList(
              () -> (Row) state.recordSpan(state.getStart(), state.expressions.parseRow()));
    } else {
      query = state.queries.parseQuery();
    }
    String rowAlias = cursor.accept("AS") ? state.foldName(cursor.readIdentifier()) : null;
    Statement.RenamedRow renamedRow = null;
    if (rowAlias != null && cursor.isAt("(")) {
      renamedRow = new Statement.RenamedRow(rowAlias, state.readNameList());
      rowAlias = null;
    }
    List<Assignment> updates =
        cursor.accept("ON", "DUPLICATE", "KEY", "UPDATE") ? parseAssignments() : List.of();
    if (state.details != null) {
      state.details.insertColumns = columns;
    }
    List<String> columnNames = columns.stream().map(Expression.ColumnReference::name).toList();
    return new Statement.Insert(table, columnNames, rows, query, rowAlias, renamedRow, updates);
  }

  private Statement parseDelete(List<CommonTable> commonTables) {
    skipModifiers();
    boolean hasFrom = cursor.accept("FROM");
    List<TableName> targets =
        cursor.readList(() -> {
          TableName target = state.readTableName();
          cursor.accept(".", "*");
          return target;
        });
    TableReference from;
    if (cursor.accept(hasFrom ? "USING" : "FROM")) {
      from = state.joins.parseTableList();
    } else if (hasFrom && targets.size() == 1) {
      TableReference.Table table =
          state.joins.createTable(targets.getFirst(), state.joins.parseAlias());
      state.joins.skipPartitions();
      targets = List.of(new TableName(null, table.alias()));
      from = table;
    } else {
      throw cursor.createError(hasFrom ? "expected USING" : "expected FROM");
    }
    return new Statement.Delete(
        commonTables,
        targets,
        from,
        state.queries.parseWhere(),
        state.queries.parseOrderAndLimit());
  }

  private List<Assignment> parseAssignments() {
    return cursor.readList(() -> {
      Expression.ColumnReference column = state.expressions.parseColumn();
      if (!state.expressions.acceptOperator(":=")) {
        cursor.expect("=");
      }
      return new Assignment(column, state.expressions.parseExpression());
    });
  }

  private void skipModifiers() {
    while (cursor.acceptAny("LOW_PRIORITY", "HIGH_PRIORITY", "DELAYED", "QUICK", "IGNORE")) {
      // None affects where the statement runs.
    }
  }

  /** Returns whether the next token is one of the keywords that may follow SELECT. */
  public static boolean isAtSelectOption(TokenCursor cursor) {
    return cursor.isAtAny(SELECT_OPTIONS);
  }
}
