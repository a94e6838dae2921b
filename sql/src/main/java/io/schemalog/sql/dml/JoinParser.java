package io.schemalog.sql.dml;

import io.schemalog.sql.dml.DmlStatement.Feature;
import io.schemalog.sql.dml.TableReference.Join;
import io.schemalog.sql.dml.TableReference.JoinKind;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.TokenCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the table references of {@code FROM}, {@code UPDATE} and {@code DELETE}. */
final class JoinParser {
  /** Bounds the depth of a join's tree. MySQL allows 61 tables in each query block. */
  private static final int MAX_JOIN_COUNT = 500;

  private final ParserState state;
  private final TokenCursor cursor;
  private int joinCount;

  JoinParser(ParserState state, TokenCursor cursor) {
    this.state = state;
    this.cursor = cursor;
  }

  TableReference parseTableList() {
    TableReference left = parseJoin().tree;
    while (cursor.accept(",")) {
      countJoin();
      left = Join.createCrossJoin(left, parseJoin().tree);
    }
    return left;
  }

  /** Returns a use of the table or the common table {@code name}. */
  TableReference createReference(TableName name, @Nullable String alias) {
    return name.database() == null && state.commonTableNames.contains(name.name())
        ? new TableReference.CommonTableUse(name.name(), alias == null ? name.name() : alias)
        : createTable(name, alias);
  }

  TableReference.Table createTable(TableName name, @Nullable String alias) {
    state.tables.add(name);
    return new TableReference.Table(name, alias == null ? name.name() : alias);
  }

  void skipPartitions() {
    if (cursor.accept("PARTITION")) {
      state.readNameList();
    }
  }

  @Nullable String parseAlias() {
    return cursor.accept("AS") || cursor.isAtIdentifier()
        ? state.foldName(cursor.readIdentifier())
        : null;
  }

  /** A chain of joins, whose first table factor is {@code depth} left operands below the root. */
  private record Chain(TableReference tree, int depth) {}

  private Chain parseJoin() {
    Chain left = new Chain(parseFactor(), 0);
    while (cursor.isAtAny("NATURAL", "LEFT", "RIGHT", "INNER", "CROSS", "JOIN", "STRAIGHT_JOIN")) {
      countJoin();
      left = parseJoinWith(left);
    }
    return left;
  }

  private Chain parseJoinWith(Chain left) {
    boolean isNatural = cursor.accept("NATURAL");
    JoinKind kind = parseJoinKind();
    Chain right = isNatural ? new Chain(parseFactor(), 0) : state.parseNested(this::parseJoin);
    Expression condition = null;
    List<String> usingColumns = List.of();
    if (!isNatural) {
      if (cursor.accept("USING")) {
        usingColumns = state.readNameList();
      } else if (!cursor.isAt("ON", "DUPLICATE", "KEY") && cursor.accept("ON")) {
        condition = state.expressions.parseExpression();
      } else if (kind == JoinKind.INNER) {
        return new Chain(
            attachCrossJoin(left.tree, right.tree, right.depth), left.depth + right.depth + 1);
      } else {
        throw cursor.createError("expected ON or USING");
      }
    }
    return new Chain(
        new Join(kind, left.tree, right.tree, condition, usingColumns, isNatural), left.depth + 1);
  }

  private JoinKind parseJoinKind() {
    JoinKind kind =
        cursor.accept("LEFT")
            ? JoinKind.LEFT
            : cursor.accept("RIGHT") ? JoinKind.RIGHT : JoinKind.INNER;
    if (kind == JoinKind.INNER) {
      cursor.acceptAny("INNER", "CROSS");
    } else {
      cursor.accept("OUTER");
      state.features.add(Feature.OUTER_JOIN);
    }
    cursor.expectAny("JOIN", "STRAIGHT_JOIN");
    return kind;
  }

  /** MySQL binds a join without a condition to the first table factor of its right operand. */
  private static TableReference attachCrossJoin(
      TableReference left, TableReference right, int depth) {
    if (depth == 0 || !(right instanceof Join join)) {
      return Join.createCrossJoin(left, right);
    }
    return new Join(
        join.kind(),
        attachCrossJoin(left, join.left(), depth - 1),
        join.right(),
        join.condition(),
        join.usingColumns(),
        join.isNatural());
  }

  private TableReference parseFactor() {
    boolean isLateral = cursor.accept("LATERAL");
    if (isLateral || state.queries.isAtSubquery()) {
      Query query = state.queries.parseSubquery();
      return new TableReference.Derived(
          query,
          isLateral,
          readRequiredAlias(),
          cursor.isAt("(") ? state.readNameList() : List.of());
    }
    String closing = cursor.accept("(") ? ")" : cursor.accept("{", "OJ") ? "}" : null;
    if (closing != null) {
      TableReference nested = state.parseNested(this::parseTableList);
      cursor.expect(closing);
      return nested;
    }
    if (cursor.accept("JSON_TABLE", "(")) {
      Expression document = state.expressions.parseExpression();
      state.skipArguments();
      return new TableReference.JsonTable(document, readRequiredAlias());
    }
    TableName name = state.readTableName();
    skipPartitions();
    TableReference table = createReference(name, parseAlias());
    skipIndexHints();
    return table;
  }

  private String readRequiredAlias() {
    cursor.accept("AS");
    return state.foldName(cursor.readIdentifier());
  }

  private void skipIndexHints() {
    while (cursor.acceptAny("USE", "IGNORE", "FORCE")) {
      cursor.expectAny("KEY", "INDEX");
      if (cursor.accept("FOR") && !cursor.accept("JOIN")) {
        cursor.expectAny("ORDER", "GROUP");
        cursor.expect("BY");
      }
      state.readNameList();
    }
  }

  private void countJoin() {
    if (++joinCount > MAX_JOIN_COUNT) {
      throw cursor.createError("more joins than the limit of " + MAX_JOIN_COUNT);
    }
  }
}
