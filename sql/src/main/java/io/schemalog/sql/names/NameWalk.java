package io.schemalog.sql.names;

import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Expression.ColumnReference;
import io.schemalog.sql.dml.Functions;
import io.schemalog.sql.dml.Query;
import io.schemalog.sql.dml.Statement;
import io.schemalog.sql.dml.TableReference;
import io.schemalog.sql.names.Source.Block;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Visits every column name of a statement with the tables that it can refer to. */
abstract class NameWalk {
  /** Where a name stands, which decides whether MySQL also looks for it in the select list. */
  enum Clause {
    /** A condition, a select item or an assignment, which sees only tables. */
    ROW,
    /** GROUP BY, an aggregate, a window, or an expression in ORDER BY: tables come first. */
    GROUP,
    /** A whole key of ORDER BY: the select list comes first. */
    SORT_KEY,
    /** HAVING: the grouping keys come first, and then the select list. */
    HAVING
  }

  /** The names of one query block, and through {@code outer} those of the enclosing ones. */
  record Scope(List<Source.Named> sources, Query.@Nullable Select select, @Nullable Scope outer) {
    static final Scope EMPTY = new Scope(List.of(), null, null);

    Stream<Scope> streamLevels() {
      return Stream.iterate(this, level -> level != null, Scope::outer);
    }
  }

  private record Operand(Expression expression, Clause clause) {}

  private final List<Source.Derived> commonTables = new ArrayList<>();

  abstract void visitColumn(ColumnReference column, Scope scope, Clause clause);

  /** Called after the columns of the block. {@code isNested} is false for the client's result. */
  abstract void visitBlock(Block block, boolean isNested);

  abstract void visitJoin(Source.Joined join);

  /** Stands for the column list of {@code insert} and the targets of its updates. */
  abstract void visitInsert(Statement.Insert insert);

  /** Returns false for a key of a named window, which only {@code SyntaxDetails} tells apart. */
  boolean isHaving(Query.Select select, Expression laterExpression) {
    return true;
  }

  /** MySQL's parser drops these operators, so {@code +name} and {@code {x name}} are names. */
  static Expression unwrapName(Expression expression) {
    return expression instanceof Expression.Operation(String operator, List<Expression> operands)
            && (operator.equals("{}") || (operator.equals("+") && operands.size() == 1))
        ? unwrapName(operands.getLast())
        : expression;
  }

  static boolean isColumn(Expression expression, String name) {
    return unwrapName(expression) instanceof ColumnReference column
        && column.name().equalsIgnoreCase(name);
  }

  final void walkStatement(Statement statement) {
    switch (statement) {
      case Query query -> walkQuery(query, Scope.EMPTY, /* isNested= */ false);
      case Statement.Insert insert -> walkInsert(insert);
      case Statement.Update update -> {
        Scope scope =
            walkWrite(update.commonTables(), update.from(), update.where(), update.orderBy());
        update
            .assignments()
            .forEach(
                each -> walkExpressions(List.of(each.column(), each.value()), scope, Clause.ROW));
      }
      case Statement.Delete delete ->
          walkWrite(delete.commonTables(), delete.from(), delete.where(), delete.orderBy());
    }
  }

  private void walkInsert(Statement.Insert insert) {
    visitInsert(insert);
    String table = insert.table().name().name();
    List<Source.Named> sources = new ArrayList<>(List.of(new Source.Table(table, table, false)));
    walkExpressions(insert.rows(), new Scope(List.copyOf(sources), null, null), Clause.ROW);
    if (insert.rowAlias() != null) {
      sources.add(new Source.Table(table, insert.rowAlias(), /* needsQualifier= */ true));
    }
    Scope inserted = new Scope(List.copyOf(sources), null, null);
    if (insert.renamedRow() instanceof Statement.RenamedRow(String alias, List<String> names)) {
      sources.add(new Source.Derived(alias, names, null));
    }
    Block block = insert.query() == null ? null : walkQuery(insert.query(), Scope.EMPTY, true);
    sources.addAll(listLeaves(block == null ? null : block.from()));
    for (Statement.Assignment update : insert.updates()) {
      walkOperands(
          List.of(new Operand(update.value(), Clause.ROW)),
          new Scope(sources, null, null),
          inserted);
    }
  }

  private Scope walkWrite(
      List<Query.CommonTable> tables,
      TableReference from,
      @Nullable Expression where,
      List<Expression> orderBy) {
    walkCommonTables(tables, Scope.EMPTY);
    Scope scope = new Scope(listLeaves(walkFrom(from, new ArrayList<>(), Scope.EMPTY)), null, null);
    walkExpressions(Stream.ofNullable(where).toList(), scope, Clause.ROW);
    walkExpressions(orderBy, scope, Clause.ROW);
    return scope;
  }

  /** Returns the block that names the columns of {@code query}, if it has one. */
  private @Nullable Block walkQuery(Query query, Scope outer, boolean isNested) {
    return walkQuery(query, outer, isNested, _ -> {});
  }

  /** {@code onNamed} gets the result before the other terms are walked. */
  private @Nullable Block walkQuery(
      Query query, Scope outer, boolean isNested, Consumer<@Nullable Block> onNamed) {
    int outerTableCount = commonTables.size();
    walkCommonTables(query.commonTables(), outer);
    boolean isOneBlock =
        query.terms().size() == 1 && query.terms().getFirst() instanceof Query.Select;
    List<@Nullable Block> blocks = new ArrayList<>();
    for (Query.Term term : query.terms()) {
      blocks.add(
          switch (term) {
            case Query.Select select ->
                walkSelect(select, isOneBlock ? query.orderBy() : List.of(), outer, isNested);
            case Query.Nested(Query nested) -> walkQuery(nested, outer, isNested);
            case Query.Values(List<Expression> rows) -> {
              walkExpressions(rows, outer, Clause.ROW);
              yield null;
            }
          });
      if (blocks.size() == 1) {
        onNamed.accept(blocks.getFirst());
      }
    }
    Block first = blocks.getFirst();
    if (!isOneBlock) {
      // Around one block in parentheses, MySQL may sort by the columns of its tables too.
      boolean seesTables = blocks.size() == 1 && first != null;
      Scope tables = seesTables ? new Scope(listLeaves(first.from()), null, outer) : outer;
      walkExpressions(
          query.orderBy(),
          new Scope(List.of(new Source.Derived("", List.of(), first)), null, tables),
          Clause.ROW);
    }
    commonTables.subList(outerTableCount, commonTables.size()).clear();
    return first;
  }

  private void walkCommonTables(List<Query.CommonTable> tables, Scope outer) {
    for (Query.CommonTable table : tables) {
      // A use inside the definition is recursive, unless it may mean an outer namesake.
      boolean hasNamesake =
          commonTables.stream().anyMatch(other -> other.alias().equals(table.name()));
      int index = commonTables.size();
      Consumer<@Nullable Block> definition =
          block ->
              commonTables.set(index, new Source.Derived(table.name(), table.columnNames(), block));
      commonTables.add(new Source.Derived(table.name(), List.of(), null));
      definition.accept(
          walkQuery(
              table.query(), outer, /* isNested= */ true, hasNamesake ? _ -> {} : definition));
    }
  }

  private Block walkSelect(
      Query.Select select, List<Expression> orderBy, Scope outer, boolean isNested) {
    Source from = select.from() == null ? null : walkFrom(select.from(), new ArrayList<>(), outer);
    Scope scope = new Scope(listLeaves(from), select, outer);
    walkExpressions(select.items().stream().map(Query.Item::value).toList(), scope, Clause.ROW);
    walkExpressions(Stream.ofNullable(select.where()).toList(), scope, Clause.ROW);
    walkExpressions(select.groupBy(), scope, Clause.GROUP);
    for (Expression later : select.laterExpressions()) {
      walkExpressions(
          List.of(later), scope, isHaving(select, later) ? Clause.HAVING : Clause.GROUP);
    }
    for (Expression key : orderBy) {
      boolean isName = unwrapName(key) instanceof ColumnReference;
      walkExpressions(List.of(key), scope, isName ? Clause.SORT_KEY : Clause.GROUP);
    }
    Block block = new Block(select.items(), from);
    visitBlock(block, isNested);
    return block;
  }

  /** {@code preceding} collects the sources that a lateral subquery sees. */
  private Source walkFrom(TableReference reference, List<Source.Named> preceding, Scope outer) {
    if (reference instanceof TableReference.Join join) {
      Source.Joined joined =
          new Source.Joined(
              join,
              walkFrom(join.left(), preceding, outer),
              walkFrom(join.right(), preceding, outer));
      visitJoin(joined);
      if (join.condition() != null) {
        walkExpressions(
            List.of(join.condition()), new Scope(listLeaves(joined), null, outer), Clause.ROW);
      }
      return joined;
    }
    preceding.add(walkLeaf(reference, new Scope(List.copyOf(preceding), null, outer), outer));
    return preceding.getLast();
  }

  private Source.Named walkLeaf(TableReference reference, Scope lateral, Scope outer) {
    return switch (reference) {
      case TableReference.Table table ->
          new Source.Table(table.name().name(), table.alias(), false);
      case TableReference.CommonTableUse(String name, String alias) -> {
        Source.Derived table =
            commonTables.reversed().stream()
                .filter(candidate -> candidate.alias().equals(name))
                .findFirst()
                .orElseThrow();
        yield new Source.Derived(alias, table.columnNames(), table.block());
      }
      case TableReference.Derived derived ->
          new Source.Derived(
              derived.alias(),
              derived.columnNames(),
              walkQuery(derived.query(), derived.isLateral() ? lateral : outer, true));
      case TableReference.JsonTable(Expression document, String alias) -> {
        walkExpressions(List.of(document), lateral, Clause.ROW);
        yield new Source.Derived(alias, List.of(), null);
      }
      case TableReference.Join _ -> throw new IllegalArgumentException("a join is no leaf");
    };
  }

  private void walkExpressions(List<? extends Expression> roots, Scope scope, Clause clause) {
    walkOperands(roots.stream().map(root -> new Operand(root, clause)).toList(), scope, scope);
  }

  /** {@code inserted} is the scope of the argument of {@code VALUES()}. */
  private void walkOperands(List<Operand> roots, Scope scope, Scope inserted) {
    Deque<Operand> pending = new ArrayDeque<>(roots);
    while (!pending.isEmpty()) {
      Operand next = pending.removeLast();
      switch (next.expression) {
        case ColumnReference column -> visitColumn(column, scope, next.clause);
        case Expression.Subquery(Query query) -> walkQuery(query, scope, /* isNested= */ true);
        case Expression.Call call when call.name().equals("VALUES") ->
            walkExpressions(call.operands(), inserted, Clause.ROW);
        default -> {
          boolean isAggregated =
              next.clause == Clause.HAVING
                  && next.expression instanceof Expression.Call call
                  && Functions.isAggregate(call.name());
          for (Expression operand : next.expression.operands()) {
            pending.add(new Operand(operand, isAggregated ? Clause.GROUP : next.clause));
          }
        }
      }
    }
  }

  static List<Source.Named> listLeaves(@Nullable Source source) {
    return source == null ? List.of() : source.streamLeaves().toList();
  }
}
