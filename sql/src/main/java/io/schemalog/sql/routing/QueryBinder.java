package io.schemalog.sql.routing;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Query;
import io.schemalog.sql.dml.TableReference;
import io.schemalog.sql.dml.TableReference.JoinKind;
import io.schemalog.sql.routing.Relation.Origin;
import io.schemalog.sql.routing.Relation.Output;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the table uses of a statement, each with the bounds that its own query block puts on it.
 *
 * <p>A {@code WHERE} bounds every table of its block, an inner join's condition both operands, and
 * an outer join's only the operand that may be NULL. Rows outside those bounds cannot affect the
 * result, so a shard that lacks them gives the same one.
 */
final class QueryBinder {
  /** Bounds the work of comparing each condition with each table. */
  private static final int MAX_TABLE_USE_COUNT = 1000;

  private record CommonTable(String name, @Nullable List<Output> columns) {}

  /** A query block's names, and its columns unless they are not known. */
  record Block(Scope scope, @Nullable List<Output> columns) {}

  final List<TableUse> uses = new ArrayList<>();

  /** Null unless the blocks are to be kept. */
  @Nullable IdentityHashMap<Query.Select, Block> blocks;

  private final String database;
  private final Placement placement;
  private final Function<String, @Nullable TableDefinition> definitions;
  private final List<CommonTable> commonTables = new ArrayList<>();
  private final IdentityHashMap<Query, @Nullable List<Output>> subqueryColumns =
      new IdentityHashMap<>();

  QueryBinder(
      String database,
      Placement placement,
      Function<String, @Nullable TableDefinition> definitions) {
    this.database = database;
    this.placement = placement;
    this.definitions = definitions;
  }

  /** Returns the columns of {@code query}, or null if they are not known. */
  @Nullable List<Output> bindQuery(Query query, Scope outer) {
    int outerTableCount = commonTables.size();
    bindCommonTables(query.commonTables());
    List<Output> columns = null;
    if (query.terms().size() == 1 && query.terms().getFirst() instanceof Query.Select select) {
      columns = bindSelect(select, query.orderBy(), outer);
    } else {
      for (Query.Term term : query.terms()) {
        switch (term) {
          case Query.Select select -> bindSelect(select, List.of(), outer);
          case Query.Nested(Query nested) -> columns = bindQuery(nested, outer);
          case Query.Values(List<Expression> rows) -> bindSubqueries(rows, outer);
        }
      }
      bindSubqueries(query.orderBy(), Scope.EMPTY);
    }
    commonTables.subList(outerTableCount, commonTables.size()).clear();
    return query.terms().size() == 1 ? columns : null;
  }

  void bindCommonTables(List<Query.CommonTable> tables) {
    for (Query.CommonTable table : tables) {
      // A use inside the definition, recursive or of an outer namesake, has unknown columns.
      commonTables.add(new CommonTable(table.name(), null));
      List<Output> columns = bindQuery(table.query(), Scope.EMPTY);
      commonTables.set(
          commonTables.size() - 1,
          new CommonTable(table.name(), deriveColumns(columns, table.columnNames())));
    }
  }

  private @Nullable List<Output> bindSelect(
      Query.Select select, List<Expression> orderBy, Scope outer) {
    Scope scope = bindBlock(select.from(), select.where(), select.items(), outer);
    bindSubqueries(select.items().stream().map(Query.Item::value).toList(), scope);
    bindSubqueries(select.groupBy(), scope);
    bindSubqueries(select.laterExpressions(), scope);
    bindSubqueries(orderBy, scope);
    List<Output> columns = listColumns(select, scope);
    if (blocks != null) {
      blocks.put(select, new Block(scope, columns));
    }
    return columns;
  }

  Block getBlock(Query.Select select) {
    return requireNonNull(requireNonNull(blocks).get(select));
  }

  private static @Nullable List<Output> listColumns(Query.Select select, Scope scope) {
    List<Output> columns = new ArrayList<>();
    for (Query.Item item : select.items()) {
      if (item.value() instanceof Expression.Star star) {
        Relation relation = scope.relation();
        List<Output> expanded = relation == null ? null : relation.expandStar(star.table());
        if (expanded == null) {
          return null;
        }
        columns.addAll(expanded);
      } else {
        String name =
            item.alias() == null && item.value() instanceof Expression.ColumnReference column
                ? column.name()
                : item.alias();
        columns.add(new Output(name, ConditionAnalysis.findOrigin(item.value(), scope)));
      }
    }
    return columns;
  }

  /** Binds the tables and the condition of a query block, an UPDATE or a DELETE. */
  Scope bindBlock(
      @Nullable TableReference from,
      @Nullable Expression where,
      List<Query.Item> items,
      Scope outer) {
    Relation relation = from == null ? null : bindReference(from, null, outer);
    Scope scope = new Scope(relation, items, outer);
    if (where != null) {
      applyCondition(where, scope, relation);
    }
    return scope;
  }

  /** Binds the outermost subqueries of {@code expressions}. */
  void bindSubqueries(List<? extends Expression> expressions, Scope scope) {
    Deque<Expression> pending = new ArrayDeque<>(expressions);
    while (!pending.isEmpty()) {
      Expression expression = pending.removeLast();
      pending.addAll(expression.operands());
      if (expression instanceof Expression.Subquery(Query query)) {
        subqueryColumns.put(query, deriveColumns(bindQuery(query, scope), List.of()));
      }
    }
  }

  TableUse bindTable(TableReference.Table table) {
    String name = table.name().name();
    String qualifier = table.name().database();
    if (qualifier != null && !qualifier.equals(database)) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          "Table '%s.%s' is outside the routed database '%s'".formatted(qualifier, name, database));
    }
    TableDefinition definition = definitions.apply(name);
    if (definition == null) {
      throw new SqlException(
          SqlError.NO_SUCH_TABLE, "Table '%s.%s' doesn't exist".formatted(database, name));
    }
    PlacementRule rule = placement.findRule(name);
    if (rule == null) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          "Table '%s' has no placement rule; add one, or name a shard as in '%s:0'"
              .formatted(name, database));
    }
    if (uses.size() == MAX_TABLE_USE_COUNT) {
      throw new SqlException(
          SqlError.LIMIT_EXCEEDED,
          "The statement uses tables more often than the limit of " + MAX_TABLE_USE_COUNT);
    }
    uses.add(
        new TableUse(uses.size(), name, table.alias(), definition, rule, placement.shardCount()));
    return uses.getLast();
  }

  /** {@code preceding} is what a lateral subquery certainly sees, before any outer name. */
  private Relation bindReference(
      TableReference reference, @Nullable Relation preceding, Scope outer) {
    return switch (reference) {
      case TableReference.Table table -> new Relation.Base(bindTable(table));
      case TableReference.CommonTableUse(String name, String alias) ->
          new Relation.Derived(alias, findCommonTable(name).columns());
      case TableReference.Derived derived -> {
        Scope visible = derived.isLateral() ? new Scope(preceding, List.of(), null) : outer;
        yield new Relation.Derived(
            derived.alias(),
            deriveColumns(bindQuery(derived.query(), visible), derived.columnNames()));
      }
      case TableReference.JsonTable(Expression document, String alias) -> {
        bindSubqueries(List.of(document), Scope.EMPTY);
        yield new Relation.Derived(alias, null);
      }
      case TableReference.Join join -> bindJoin(join, outer);
    };
  }

  private Relation bindJoin(TableReference.Join join, Scope outer) {
    Relation left = bindReference(join.left(), null, outer);
    Relation right =
        bindReference(join.right(), join.kind() == JoinKind.RIGHT ? null : left, outer);
    Relation joined = new Relation.Joined(join, left, right);
    Relation filtered =
        switch (join.kind()) {
          case INNER -> joined;
          case LEFT -> right;
          case RIGHT -> left;
        };
    if (join.condition() != null) {
      // A condition sees its operands, and outer queries, but no other table of its block.
      applyCondition(join.condition(), new Scope(joined, List.of(), outer), filtered);
    }
    for (String name : join.usingColumns()) {
      Origin first = left.resolveColumn(null, name);
      Origin second = right.resolveColumn(null, name);
      filtered
          .streamTables()
          .forEach(use -> {
            addBound(use, ConditionAnalysis.findBound(use, first, second));
            addBound(use, ConditionAnalysis.findBound(use, second, first));
          });
    }
    return joined;
  }

  private void applyCondition(Expression condition, Scope scope, @Nullable Relation filtered) {
    bindSubqueries(List.of(condition), scope);
    if (filtered != null) {
      filtered
          .streamTables()
          .filter(use -> use.key != null)
          .forEach(use ->
              addBound(
                  use,
                  new ConditionAnalysis(use, scope, subqueryColumns::get).findBound(condition)));
    }
  }

  private static void addBound(TableUse use, @Nullable KeyBound bound) {
    if (bound != null) {
      use.bounds.add(bound);
    }
  }

  private CommonTable findCommonTable(String name) {
    return commonTables.reversed().stream()
        .filter(table -> table.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Returns {@code columns} as another query sees them. A constant loses its value there, since it
   * gets a type and a collation of its own.
   */
  private static @Nullable List<Output> deriveColumns(
      @Nullable List<Output> columns, List<String> names) {
    if (columns == null || (!names.isEmpty() && names.size() != columns.size())) {
      return null;
    }
    return IntStream.range(0, columns.size())
        .mapToObj(index ->
            new Output(
                names.isEmpty() ? columns.get(index).name() : names.get(index),
                columns.get(index).origin() instanceof Origin.Stored stored
                    ? new Origin.Stored(stored.use(), stored.columnName(), false)
                    : Origin.UNKNOWN))
        .toList();
  }
}
