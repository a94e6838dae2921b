package io.schemalog.sql.dml;

import io.schemalog.sql.dml.DmlStatement.Feature;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.Token.Kind;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the parsers of one statement share: each other, the tokens and the uses found so far. */
final class ParserState {
  /** A pair of parentheses takes up to two levels. */
  private static final int MAX_DEPTH = 250;

  final TokenCursor cursor;
  final ExpressionParser expressions;
  final QueryExpressionParser queries;
  final JoinParser joins;
  final Set<TableName> tables = new LinkedHashSet<>();
  final Set<String> functions = new HashSet<>();
  final Set<Feature> features = EnumSet.noneOf(Feature.class);

  /** The common tables that are visible at the cursor. */
  final List<String> commonTableNames = new ArrayList<>();

  /** Null unless the statement is parsed in order to be rewritten. */
  @Nullable SyntaxDetails details;

  int parameterCount;
  private final boolean foldsTableNames;
  private int depth;

  ParserState(TokenCursor cursor, boolean foldsTableNames) {
    this.cursor = cursor;
    this.foldsTableNames = foldsTableNames;
    this.expressions = new ExpressionParser(this, cursor);
    this.queries = new QueryExpressionParser(this, cursor);
    this.joins = new JoinParser(this, cursor);
  }

  /** Calls {@code parser}, which may recurse without a parenthesis that the tokenizer counts. */
  <T> T parseNested(Supplier<T> parser) {
    if (++depth > MAX_DEPTH) {
      throw cursor.createError("nested deeper than the limit of " + MAX_DEPTH);
    }
    T result = parser.get();
    depth--;
    return result;
  }

  /** Returns the offset of the next token. */
  int getStart() {
    return cursor.peekToken(0).start();
  }

  /** Returns the offset after the previous token. */
  int getEnd() {
    return cursor.peekToken(-1).end();
  }

  /**
   * Records that {@code expression} has been read from the offset {@code start}, and returns it.
   */
  Expression recordSpan(int start, Expression expression) {
    if (details != null) {
      details.spans.putIfAbsent(expression, new SyntaxDetails.Span(start, getEnd()));
    }
    return expression;
  }

  void recordModifier(Expression expression, SyntaxDetails.Modifier modifier, boolean isPresent) {
    if (details != null && isPresent) {
      details.addModifier(expression, modifier);
    }
  }

  /** Returns the name of a database, table or alias as the server compares it. */
  String foldName(String name) {
    return foldsTableNames ? TableName.foldCase(name) : name;
  }

  /** Reads one to three names with dots between them. The last may be {@code *}. */
  List<String> readDottedNames() {
    List<String> names = new ArrayList<>(3);
    names.add(cursor.peekToken(1).matches(".") ? readName() : cursor.readIdentifier());
    while (names.size() < 3 && !cursor.isAt(".", "*") && cursor.accept(".")) {
      names.add(readName());
    }
    return names;
  }

  /** Reads a name in a position where reserved words and strings are allowed too. */
  String readName() {
    if (!cursor.isAt(Kind.WORD)
        && !cursor.isAt(Kind.QUOTED_IDENTIFIER)
        && !cursor.isAt(Kind.STRING)) {
      throw cursor.createError("expected a name");
    }
    return cursor.readToken().value();
  }

  TableName readTableName() {
    return toTableName(readDottedNames());
  }

  TableName toTableName(List<String> names) {
    if (names.size() > 2) {
      throw cursor.createError("a table name has at most two parts");
    }
    return new TableName(
        names.size() == 2 ? foldName(names.getFirst()) : null, foldName(names.getLast()));
  }

  /** Reads a list in parentheses, which may be empty. */
  <T> List<T> readParenthesizedList(Supplier<T> elementReader) {
    return cursor.accept("(", ")") ? List.of() : cursor.readParenthesizedList(elementReader);
  }

  List<String> readNameList() {
    return readParenthesizedList(this::readName);
  }

  /** Skips a type or column definitions, through the parenthesis that closes the call. */
  void skipArguments() {
    for (int level = 1; level > 0; cursor.readToken()) {
      if (cursor.isAtAny("SELECT", "TABLE", "?", "@")) {
        throw cursor.createError("expected )");
      }
      level += cursor.isAt("(") ? 1 : cursor.isAt(")") ? -1 : 0;
    }
  }
}
