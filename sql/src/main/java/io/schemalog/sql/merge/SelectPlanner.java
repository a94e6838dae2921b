package io.schemalog.sql.merge;

import static io.schemalog.sql.routing.SpreadQuery.createRefusal;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Expression.ColumnReference;
import io.schemalog.sql.dml.Query;
import io.schemalog.sql.dml.SyntaxDetails;
import io.schemalog.sql.dml.SyntaxDetails.Modifier;
import io.schemalog.sql.merge.MergePlan.Area;
import io.schemalog.sql.merge.MergePlan.Field;
import io.schemalog.sql.merge.MergePlan.Grouping;
import io.schemalog.sql.merge.MergePlan.RowKey;
import io.schemalog.sql.merge.MergePlan.SortKey;
import io.schemalog.sql.merge.Term.Clause;
import io.schemalog.sql.routing.SpreadQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans the merge of one query block. Used once. */
final class SelectPlanner {
  /**
   * An element of {@code ORDER BY} or {@code GROUP BY}.
   *
   * @param term null for a column of a {@code *}
   * @param written its text in that clause
   * @param sql its text for a select list
   */
  private record Operand(
      @Nullable Term term, Sql written, Sql sql, ValueType type, boolean isDescending) {}

  /** The labels of each key that is ordered by them. */
  final List<List<String>> keyLabels = new ArrayList<>();

  private final BlockTerms terms;
  private final Query query;
  private final int start;
  private final Query.Select select;
  private final SyntaxDetails.SelectClauses clauses;
  private final SyntaxDetails.QueryClauses queryClauses;
  private final List<Integer> starIndexes;
  private final List<Expression> aggregateCalls;
  private final boolean isAggregated;

  /** Whether a group, or a set of equal rows, can have rows of several shards. */
  private final boolean combinesRows;

  private final ColumnList hidden;

  /** {@code start} is the offset at which the statement for the shards begins. */
  SelectPlanner(BlockTerms terms, Query query, SyntaxDetails.SelectClauses clauses, int start) {
    this.start = start;
    this.terms = terms;
    this.query = query;
    this.select = terms.select();
    this.clauses = clauses;
    this.queryClauses = terms.details().getClauses(query);
    this.starIndexes =
        IntStream.range(0, select.items().size())
            .filter(index -> select.items().get(index).value() instanceof Expression.Star)
            .boxed()
            .toList();
    List<Expression> expressions = new ArrayList<>(query.orderBy());
    select.items().forEach(item -> expressions.add(item.value()));
    expressions.addAll(select.laterExpressions());
    this.aggregateCalls =
        SyntaxDetails.listNodes(expressions).stream().filter(terms.details()::isAggregate).toList();
    this.isAggregated = !select.groupBy().isEmpty() || !aggregateCalls.isEmpty();
    this.combinesRows =
        (isAggregated && !terms.query().groupsByShardingKey(select))
            || (clauses.isDistinct() && !terms.query().selectsShardingKey(select));
    if (combinesRows
        && SyntaxDetails.listNodes(expressions).stream()
            .anyMatch(node -> terms.details().hasModifier(node, Modifier.WINDOW))) {
      throw createRefusal("a window function with GROUP BY or DISTINCT across shards");
    }
    this.hidden = new ColumnList(Area.HIDDEN, isAggregated || combinesRows);
    for (int index = 0; index < countLeadingItems(); index++) {
      hidden.addExisting(terms.render(terms.getItem(index)), new Field(Area.LEADING, index));
    }
  }

  MergePlan createPlan() {
    boolean hasOneRow = isAggregated && select.groupBy().isEmpty();
    List<Operand> order = hasOneRow ? List.of() : resolveKeys(query.orderBy(), Clause.HAVING);
    if (order.stream().anyMatch(key -> key.type.equals(ValueType.LABEL_EXTREMUM))) {
      // MySQL sorts these by text or by number, depending on its plan.
      throw createRefusal("by the MIN or MAX of an ENUM, a SET or a BIT");
    }
    if (clauses.isDistinct()) {
      order.forEach(this::requireSelected);
    }
    return combinesRows ? planGroups(order) : planRows(order);
  }

  /** Each shard computes whole rows of the result. */
  private MergePlan planRows(List<Operand> order) {
    List<Sql> elements = new ArrayList<>();
    for (Operand key : order) {
      // A second RAND() would have another value.
      boolean isRandom = key.term != null && terms.contains(key.term, SelectPlanner::isRandom);
      elements.add(appendDirection(isRandom ? hidden.addReference(key.sql) : key.written, key));
    }
    List<SortKey> keys = order.stream().map(this::addSortKey).toList();
    Sql sql =
        Sql.concatenate(
            formatSelect(),
            terms.text().copy(clauses.whereEnd(), queryClauses.body().end()),
            Sql.join(" ORDER BY ", elements));
    return createPlan(sql, keys, null, null, List.of(), List.of());
  }

  /** The shards sort their groups, so that the router combines adjacent rows. */
  private MergePlan planGroups(List<Operand> order) {
    Map<Sql, Operand> groupKeys = new LinkedHashMap<>();
    for (Operand key :
        isAggregated ? resolveKeys(select.groupBy(), Clause.COLUMNS_FIRST) : listItems()) {
      groupKeys.put(key.sql, key);
    }
    boolean keepsOrder = order.stream().allMatch(key -> groupKeys.containsKey(key.sql));
    Map<Sql, Operand> shardKeys = new LinkedHashMap<>();
    if (keepsOrder) {
      order.forEach(key -> shardKeys.putIfAbsent(key.sql, key));
    }
    groupKeys.forEach(shardKeys::putIfAbsent);
    List<Sql> shardOrderSql =
        shardKeys.values().stream()
            .map(key -> appendDirection(hidden.addOrderReference(key.sql, key.type), key))
            .toList();
    List<SortKey> shardOrder = shardKeys.values().stream().map(this::addSortKey).toList();

    AggregatePlanner aggregates = new AggregatePlanner(terms, hidden, aggregateCalls);
    for (int index = 0; index < select.items().size(); index++) {
      if (terms.hasAggregate(terms.getItem(index))) {
        aggregates.addItem(terms.getItem(index), getField(index));
      }
    }
    Sql havingSql = planHaving(aggregates);
    List<SortKey> finalOrder = new ArrayList<>();
    for (Operand key : keepsOrder ? List.<Operand>of() : order) {
      finalOrder.add(new SortKey(addKey(key, aggregates), key.isDescending));
    }
    List<RowKey> distinctKeys = new ArrayList<>();
    if (isAggregated && clauses.isDistinct() && !select.groupBy().isEmpty()) {
      listItems().forEach(item -> distinctKeys.add(addKey(item, aggregates)));
    }

    List<Sql> groupSql = new ArrayList<>();
    if (isAggregated) {
      select.groupBy().forEach(key -> groupSql.add(terms.copy(key)));
    } else {
      groupKeys.keySet().forEach(key -> groupSql.add(hidden.addReference(key)));
    }
    groupKeys.values().forEach(key -> groupSql.addAll(hidden.addNullReferences(key.sql, key.type)));
    groupSql.addAll(aggregates.getDistinctReferences());
    boolean hasOneRow = isAggregated && select.groupBy().isEmpty();
    if (hasOneRow && !groupSql.isEmpty()) {
      planEmptyGroup(aggregates);
    }
    Field rowCount = hasOneRow ? hidden.add(Sql.of("COUNT(*)")) : null;
    Sql sql =
        Sql.concatenate(
            formatSelect(),
            Sql.join(" GROUP BY ", groupSql),
            havingSql,
            Sql.join(" ORDER BY ", shardOrderSql));
    return createPlan(
        sql,
        shardOrder,
        new Grouping(shardOrder.size(), rowCount, aggregates.getAggregates()),
        aggregates.createEvaluation(),
        distinctKeys,
        finalOrder);
  }

  /** Returns the clause for the shards, which can test it only if it is a condition on rows. */
  private Sql planHaving(AggregatePlanner aggregates) {
    Expression having = clauses.having();
    if (having == null) {
      return Sql.of("");
    }
    Term term = new Term(having, Clause.HAVING);
    if (!isAggregated) {
      return Sql.concatenate(" HAVING ", terms.copy(having));
    }
    aggregates.setCondition(term);
    return Sql.of("");
  }

  /** The shards group by the arguments of {@code DISTINCT}, so they may return no row at all. */
  private void planEmptyGroup(AggregatePlanner aggregates) {
    for (int index = 0; index < select.items().size(); index++) {
      Term item = terms.getItem(index);
      if (!terms.hasAggregate(item)) {
        aggregates.addItem(item, getField(index));
      }
    }
    if (aggregates.hasRowOperand() || !starIndexes.isEmpty()) {
      throw createRefusal("a column or a subquery beside a DISTINCT aggregate without GROUP BY");
    }
  }

  private MergePlan createPlan(
      Sql sql,
      List<SortKey> shardOrder,
      @Nullable Grouping grouping,
      MergePlan.@Nullable Evaluation evaluation,
      List<RowKey> distinctKeys,
      List<SortKey> finalOrder) {
    return new MergePlan(
        sql,
        MergePlanner.copyLocking(terms.text(), queryClauses),
        hidden.size(),
        shardOrder,
        grouping,
        evaluation,
        distinctKeys,
        finalOrder,
        queryClauses.offset(),
        queryClauses.count(),
        clauses.isDistinct(),
        null);
  }

  /** Returns the statement through its {@code WHERE}, once all hidden columns are added. */
  private Sql formatSelect() {
    SourceText text = terms.text();
    return Sql.concatenate(
        text.copy(start, clauses.itemsEnd()),
        hidden.format(", "),
        " ",
        text.copy(clauses.itemsEnd(), clauses.whereEnd()));
  }

  /** Omits the constants. A whole key of {@code ORDER BY} prefers an alias, as {@code HAVING}. */
  private List<Operand> resolveKeys(List<Expression> keys, Clause clause) {
    List<Operand> operands = new ArrayList<>();
    for (Expression key : keys) {
      int index =
          key instanceof ColumnReference column && clause == Clause.HAVING
              ? terms.findItem(column)
              : -1;
      if (key instanceof Expression.Literal(Long position) && position >= 0) {
        operands.add(resolvePosition(position, key));
      } else if (index >= 0) {
        operands.add(createOperand(terms.getItem(index), key));
      } else if (!(key instanceof Expression.Literal || key instanceof Expression.Parameter)) {
        operands.add(createOperand(new Term(key, Clause.COLUMNS_FIRST), key));
      }
    }
    return operands;
  }

  private Operand resolvePosition(long position, Expression key) {
    if (position >= 1 && position <= countLeadingItems()) {
      return createOperand(terms.getItem((int) position - 1), key);
    } else if (position < 1 || starIndexes.isEmpty()) {
      throw new SqlException(
          SqlError.UNKNOWN_COLUMN,
          "Unknown column '%d' in 'order clause' or 'group statement'".formatted(position));
    }
    SpreadQuery.StoredColumn column =
        terms.query().findOutput(select, (int) Math.min(position - 1, Integer.MAX_VALUE));
    if (column == null || !(column.alias() + column.name()).matches("[ -_a-~]+")) {
      throw createRefusal("by the position %d after *".formatted(position));
    }
    Sql sql = Sql.of("`%s`.`%s`".formatted(column.alias(), column.name()));
    return new Operand(
        null, terms.copy(key), sql, toKeyType(ValueType.of(column.type())), isDescending(key));
  }

  private Operand createOperand(Term value, Expression key) {
    Term term = terms.resolveAlias(value);
    return new Operand(
        term,
        terms.copy(key),
        terms.render(term),
        toKeyType(terms.findType(term)),
        isDescending(key));
  }

  /** MySQL groups in a temporary table, except that it sorts for a {@code DISTINCT} aggregate. */
  private ValueType toKeyType(ValueType type) {
    return combinesRows
            && aggregateCalls.stream()
                .noneMatch(call -> terms.details().hasModifier(call, Modifier.DISTINCT))
        ? type.toTemporaryKey()
        : type;
  }

  private boolean isDescending(Expression key) {
    return terms.details().hasModifier(key, Modifier.DESCENDING);
  }

  private static boolean isRandom(Expression node) {
    return node instanceof Expression.Call call && call.name().equals("RAND");
  }

  private List<Operand> listItems() {
    if (!starIndexes.isEmpty()) {
      throw createRefusal("DISTINCT with * that includes no sharding column");
    }
    return IntStream.range(0, select.items().size())
        .mapToObj(index -> createOperand(terms.getItem(index), select.items().get(index).value()))
        .toList();
  }

  /** A hidden column for any other key would keep rows that {@code DISTINCT} removes. */
  private void requireSelected(Operand key) {
    Term term = key.term;
    boolean isItem =
        IntStream.range(0, select.items().size())
            .filter(index -> !starIndexes.contains(index))
            .anyMatch(index -> terms.render(terms.getItem(index)).equals(key.sql));
    if (term != null
        && !isItem
        && terms.contains(
            term,
            node ->
                node instanceof ColumnReference column
                    ? !terms.query().isSelected(select, column)
                    : node instanceof Expression.Subquery
                        || terms.details().isAggregate(node)
                        || (!combinesRows && isRandom(node)))) {
      throw createRefusal("DISTINCT with an ORDER BY of what is not selected");
    }
  }

  private RowKey addKey(Operand key, AggregatePlanner aggregates) {
    return key.term != null && terms.hasAggregate(key.term)
        ? aggregates.addKey(key.term)
        : addSortKey(key).key();
  }

  private SortKey addSortKey(Operand key) {
    keyLabels.add(key.type.labels());
    return new SortKey(hidden.addKey(key.sql, key.type), key.isDescending);
  }

  private Field getField(int itemIndex) {
    if (itemIndex < countLeadingItems()) {
      return new Field(Area.LEADING, itemIndex);
    } else if (itemIndex < starIndexes.getLast()) {
      throw createRefusal("an aggregate between two *");
    }
    return new Field(Area.TRAILING, select.items().size() - 1 - itemIndex);
  }

  private int countLeadingItems() {
    return starIndexes.isEmpty() ? select.items().size() : starIndexes.getFirst();
  }

  private static Sql appendDirection(Sql sql, Operand key) {
    return Sql.concatenate(sql, key.isDescending ? " DESC" : "");
  }
}
