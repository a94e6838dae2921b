package io.schemalog.sql.routing;

import static io.schemalog.sql.routing.SpreadQuery.createRefusal;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Expression.ColumnReference;
import io.schemalog.sql.dml.Expression.Operation;
import io.schemalog.sql.dml.Expression.Subquery;
import io.schemalog.sql.dml.Query;
import io.schemalog.sql.dml.SyntaxDetails;
import io.schemalog.sql.dml.TableReference;
import io.schemalog.sql.dml.TableReference.JoinKind;
import io.schemalog.sql.routing.Relation.Origin;
import io.schemalog.sql.routing.Relation.Output;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proves that each shard can compute its own rows of a query.
 *
 * <p>Each sharded table begins as a <em>group</em> of its own. An equality of two co-located keys
 * unites their groups, since the rows that it matches are on one shard. A block must end with one
 * group, and a subquery with none: its tables must be equal to an <em>anchor</em>, a table of the
 * row for which it is evaluated.
 */
final class Colocation {
  /** Two tables whose keys are equal in every row that passes a condition. */
  private record Equality(TableUse first, TableUse second) {}

  /** Compared by identity. */
  private static final class Group {
    final Set<TableUse> uses = new HashSet<>();
  }

  private final QueryBinder binder;
  private final SyntaxDetails details;

  /** The tables whose key an outer join can replace with NULL, on any shard. */
  private final Set<TableUse> nullableUses = new HashSet<>();

  private final Map<String, Query> commonTables = new HashMap<>();

  /** Whether each common table that was used is sharded; null inside its own definition. */
  private final Map<String, @Nullable Boolean> usedCommonTables = new HashMap<>();

  private final Set<String> recursiveTables = new HashSet<>();

  /** Those of a derived table whose duplicates the merge removes, if there is one. */
  private SyntaxDetails.@Nullable QueryClauses deduplicatedClauses;

  Colocation(QueryBinder binder, SyntaxDetails details) {
    this.binder = binder;
    this.details = details;
  }

  /** The merge itself does the grouping of a single block, and the order and limit. */
  void checkOutermostQuery(Query query) {
    for (TableUse use : binder.uses) {
      if (use.rule instanceof PlacementRule.OnShard(int shard)) {
        throw createRefusal(
            "table '%s', which only shard %d has, with the rows of others"
                .formatted(use.table, shard));
      }
    }
    Group group;
    if (query.terms().size() == 1 && query.terms().getFirst() instanceof Query.Select select) {
      addCommonTables(query);
      SyntaxDetails.SelectClauses clauses = details.findClauses(select);
      if (clauses != null
          && clauses.isDistinct()
          && select.where() == null
          && select.groupBy().isEmpty()
          && select.laterExpressions().isEmpty()
          && select.items().stream().allMatch(item -> item.value() instanceof ColumnReference)
          && select.from() instanceof TableReference.Derived table) {
        deduplicatedClauses = details.getClauses(table.query());
      }
      group = visitSelect(select, query.orderBy(), new Group());
    } else {
      group = visitTerms(query, new Group());
    }
    if (group == null) {
      throw createRefusal("a query whose outermost block has no sharded table");
    }
  }

  Origin resolveLocally(Query.Select select, ColumnReference column) {
    Relation relation = binder.getBlock(select).scope().relation();
    return relation == null ? Origin.ABSENT : relation.resolveColumn(column.table(), column.name());
  }

  boolean locatesRow(Origin origin) {
    return origin instanceof Origin.Stored stored
        && stored.isKey()
        && !nullableUses.contains(stored.use());
  }

  boolean groupsByKey(Query.Select select) {
    List<Output> columns = binder.getBlock(select).columns();
    for (Expression key : select.groupBy()) {
      Origin origin =
          key instanceof ColumnReference column ? resolveLocally(select, column) : Origin.UNKNOWN;
      for (int index = 0; columns != null && index < columns.size(); index++) {
        if (key.equals(new Expression.Literal(index + 1L))
            || (origin.equals(Origin.ABSENT)
                && ((ColumnReference) key).name().equalsIgnoreCase(columns.get(index).name()))) {
          origin = columns.get(index).origin();
        }
      }
      if (locatesRow(origin)) {
        return true;
      }
    }
    return false;
  }

  private boolean partitionsByKey(Query.Select select, Expression call) {
    return call.operands().stream()
        .anyMatch(operand ->
            details.hasModifier(operand, SyntaxDetails.Modifier.PARTITION)
                && operand instanceof ColumnReference column
                && locatesRow(resolveLocally(select, column)));
  }

  boolean selectsKey(Query.Select select) {
    return listSelectedOrigins(select).stream().anyMatch(this::locatesRow);
  }

  /** Unlike the block's columns, this is known for {@code *} with {@code USING}. */
  List<Origin> listSelectedOrigins(Query.Select select) {
    Relation relation = binder.getBlock(select).scope().relation();
    List<Origin> origins = new ArrayList<>();
    for (Query.Item item : select.items()) {
      if (item.value() instanceof ColumnReference column) {
        origins.add(resolveLocally(select, column));
      } else if (item.value() instanceof Expression.Star star && relation != null) {
        List<Output> columns = relation.expandStar(star.table());
        if (columns != null) {
          columns.forEach(column -> origins.add(column.origin()));
        }
      }
    }
    return origins;
  }

  /** Returns the group of a query inside another, or null if each shard has all its rows. */
  private @Nullable Group visitInnerQuery(Query query, Group anchors) {
    Group group = visitTerms(query, anchors);
    if (group != null && details.getClauses(query).count() != null) {
      throw createRefusal("LIMIT in a subquery");
    }
    return group;
  }

  private @Nullable Group visitTerms(Query query, Group anchors) {
    addCommonTables(query);
    boolean isSetOperation = query.terms().size() > 1;
    Group united = new Group();
    int shardedCount = 0;
    for (Query.Term term : query.terms()) {
      Group group =
          switch (term) {
            case Query.Nested(Query nested) -> visitInnerQuery(nested, anchors);
            case Query.Select select ->
                visitInnerSelect(select, isSetOperation ? List.of() : query.orderBy(), anchors);
            case Query.Values(List<Expression> rows) -> {
              visitSubqueries(rows, Scope.EMPTY, anchors);
              yield null;
            }
          };
      if (group != null) {
        shardedCount++;
        united.uses.addAll(group.uses);
      }
    }
    if (isSetOperation || !(query.terms().getFirst() instanceof Query.Select)) {
      visitSubqueries(query.orderBy(), Scope.EMPTY, anchors);
    }
    if (shardedCount > 0
        && (shardedCount < query.terms().size() || !isConcatenation(details.getClauses(query)))) {
      throw createRefusal(
          "a set operation other than a UNION of sharded tables, or one inside a query");
    }
    return shardedCount == 0 ? null : united;
  }

  private boolean isConcatenation(SyntaxDetails.QueryClauses clauses) {
    return clauses.isUnionAll()
        || (clauses.isUnionDistinct() && clauses.equals(deduplicatedClauses));
  }

  private @Nullable Group visitInnerSelect(
      Query.Select select, List<Expression> orderBy, Group anchors) {
    Group group = visitSelect(select, orderBy, anchors);
    List<Expression> aggregates =
        SyntaxDetails.listNodes(listExpressions(select, orderBy)).stream()
            .filter(details::isAggregate)
            .toList();
    for (Expression aggregate : aggregates) {
      List<ColumnReference> columns =
          SyntaxDetails.listNodes(List.of(aggregate)).stream()
              .flatMap(node ->
                  node instanceof ColumnReference column ? Stream.of(column) : Stream.empty())
              .toList();
      if (!columns.isEmpty()
          && columns.stream()
              .allMatch(name -> resolveLocally(select, name).equals(Origin.ABSENT))) {
        throw createRefusal("a subquery that aggregates the rows of an outer query");
      }
    }
    SyntaxDetails.SelectClauses clauses = details.findClauses(select);
    if (group == null) {
      return null;
    } else if ((!aggregates.isEmpty() || !select.groupBy().isEmpty()) && !groupsByKey(select)) {
      throw createRefusal("a subquery that groups the rows of several shards");
    } else if (clauses != null && clauses.isDistinct() && !selectsKey(select)) {
      throw createRefusal("DISTINCT in a subquery that selects no sharding column");
    }
    return group;
  }

  private @Nullable Group visitSelect(
      Query.Select select, List<Expression> orderBy, Group outerAnchors) {
    Scope scope = binder.getBlock(select).scope();
    Group anchors = unite(List.of(outerAnchors));
    TableReference from = select.from();
    List<Group> groups =
        from == null
            ? new ArrayList<>()
            : visitReference(
                from, requireNonNull(scope.relation()), requireNonNull(scope.outer()), anchors);
    linkGroups(groups, List.of(anchors), listEqualities(select.where(), scope));
    if (groups.size() > 1) {
      throw createRefusal(
          "a join of %s without an equality of their sharding columns"
              .formatted(listNames(groups)));
    }
    List<Expression> expressions = listExpressions(select, orderBy);
    if (!groups.isEmpty()
        && SyntaxDetails.listNodes(expressions).stream()
            .anyMatch(node ->
                details.hasModifier(node, SyntaxDetails.Modifier.WINDOW)
                    && !partitionsByKey(select, node))) {
      throw createRefusal("a window function whose own PARTITION BY has no sharding column");
    }
    anchors.uses.addAll(unite(groups).uses);
    visitSubqueries(expressions, scope, anchors);
    visitCondition(select.where(), scope, anchors);
    return groups.isEmpty() ? null : groups.getFirst();
  }

  private List<Group> visitReference(
      TableReference reference, Relation relation, Scope outer, Group anchors) {
    Group group = null;
    switch (reference) {
      case TableReference.Table _ -> {
        TableUse use = ((Relation.Base) relation).use();
        if (use.key != null) {
          group = new Group();
          group.uses.add(use);
        }
      }
      case TableReference.Derived derived -> group = visitInnerQuery(derived.query(), anchors);
      case TableReference.CommonTableUse use -> group = visitCommonTable(use.name());
      case TableReference.JsonTable table ->
          visitSubqueries(List.of(table.document()), Scope.EMPTY, anchors);
      case TableReference.Join join -> {
        return visitJoin(join, (Relation.Joined) relation, outer, anchors);
      }
    }
    return new ArrayList<>(group == null ? List.of() : List.of(group));
  }

  private List<Group> visitJoin(
      TableReference.Join join, Relation.Joined relation, Scope outer, Group anchors) {
    List<Group> left = visitReference(join.left(), relation.left(), outer, anchors);
    boolean isLateral = join.right() instanceof TableReference.Derived table && table.isLateral();
    List<Group> right =
        visitReference(
            join.right(),
            relation.right(),
            outer,
            isLateral ? unite(concatenate(left, List.of(anchors))) : anchors);
    Scope scope = new Scope(relation, List.of(), outer);
    List<Equality> equalities = listEqualities(join.condition(), scope);
    for (String name : join.usingColumns()) {
      addEquality(
          relation.left().resolveColumn(null, name),
          relation.right().resolveColumn(null, name),
          equalities);
    }
    List<Group> groups;
    if (join.kind() == JoinKind.INNER) {
      groups = concatenate(left, right);
      linkGroups(groups, List.of(anchors), equalities);
    } else {
      groups = join.kind() == JoinKind.LEFT ? left : right;
      List<Group> optional = join.kind() == JoinKind.LEFT ? right : left;
      nullableUses.addAll(unite(optional).uses);
      linkGroups(optional, concatenate(groups, List.of(anchors)), equalities);
      if (!optional.isEmpty()) {
        throw createRefusal(
            "an outer join of %s without an equality with a sharding column of the other side"
                .formatted(listNames(optional)));
      }
    }
    visitCondition(join.condition(), scope, unite(concatenate(groups, List.of(anchors))));
    return groups;
  }

  private void addCommonTables(Query query) {
    for (Query.CommonTable table : query.commonTables()) {
      if (commonTables.put(table.name(), table.query()) != null) {
        throw createRefusal("two common tables with the name '" + table.name() + "'");
      }
    }
  }

  /** All uses of a common table share its {@link TableUse}s, so a sharded one can have one. */
  private @Nullable Group visitCommonTable(String name) {
    Group group = null;
    boolean isUsed = usedCommonTables.containsKey(name);
    if (!isUsed) {
      usedCommonTables.put(name, null);
      group = visitInnerQuery(requireNonNull(commonTables.get(name)), new Group());
      usedCommonTables.put(name, group != null);
    } else if (usedCommonTables.get(name) == null) {
      recursiveTables.add(name);
    }
    if (Boolean.TRUE.equals(usedCommonTables.get(name))
        && (isUsed || recursiveTables.contains(name))) {
      throw createRefusal("several uses of the common table '" + name + "'");
    }
    return group;
  }

  /** In a condition that must be true, it does not matter whether {@code IN} is false or NULL. */
  private void visitCondition(@Nullable Expression condition, Scope scope, Group anchors) {
    for (Expression conjunct : listConjuncts(condition)) {
      if (!(conjunct instanceof Operation(String operator, List<Expression> operands)
          && operator.equals("IN")
          && tryVisitMembership(operands, scope, anchors, /* allowsNull= */ true))) {
        visitSubqueries(List.of(conjunct), scope, anchors);
      }
    }
  }

  private void visitSubqueries(List<Expression> expressions, Scope scope, Group anchors) {
    List<Expression> pending = new ArrayList<>(expressions);
    while (!pending.isEmpty()) {
      Expression node = pending.removeLast();
      if (node instanceof Subquery(Query query)) {
        requireAnchored(visitInnerQuery(query, anchors));
      } else if (!(node instanceof Operation(String operator, List<Expression> operands)
          && (operator.equals("IN") || operator.equals("NOT IN"))
          && tryVisitMembership(operands, scope, anchors, /* allowsNull= */ false))) {
        pending.addAll(node.operands());
      }
    }
  }

  /** Visits {@code key IN (SELECT key ...)}, whose matches are on the shard of the left row. */
  private boolean tryVisitMembership(
      List<Expression> operands, Scope scope, Group anchors, boolean allowsNull) {
    if (!(operands.getLast() instanceof Subquery(Query query))
        || query.terms().size() > 1
        || !(query.terms().getFirst() instanceof Query.Select select)) {
      return false;
    }
    List<Expression> values =
        operands.getFirst() instanceof Expression.Row row
            ? row.operands()
            : List.of(operands.getFirst());
    visitSubqueries(values, scope, anchors);
    Group group = visitInnerQuery(query, anchors);
    List<Output> columns = binder.getBlock(select).columns();
    if (group == null || columns == null || columns.size() != values.size()) {
      requireAnchored(group);
      return true;
    }
    List<Equality> equalities = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      Origin value = ConditionAnalysis.findOrigin(values.get(index), scope);
      Origin member = columns.get(index).origin();
      if (allowsNull || (locatesRow(value) && locatesRow(member))) {
        addEquality(value, member, equalities);
      }
    }
    List<Group> groups = new ArrayList<>(List.of(group));
    linkGroups(groups, List.of(unite(List.of(anchors))), equalities);
    groups.forEach(Colocation::requireAnchored);
    return true;
  }

  private static void requireAnchored(@Nullable Group group) {
    if (group != null) {
      throw createRefusal(
          "a subquery on %s whose sharding column is not equal to one of the outer query"
              .formatted(listNames(List.of(group))));
    }
  }

  /** Moves each of {@code free} that is equal to another, or to one of {@code fixed}, into it. */
  private static void linkGroups(List<Group> free, List<Group> fixed, List<Equality> equalities) {
    for (int previousCount = -1; previousCount != free.size(); ) {
      previousCount = free.size();
      for (Equality equality : equalities) {
        Group source = findGroup(free, equality.first);
        Group target = findGroup(concatenate(free, fixed), equality.second);
        if (source != null && target != null && !source.equals(target)) {
          target.uses.addAll(source.uses);
          free.remove(source);
        }
      }
    }
  }

  private static List<Equality> listEqualities(@Nullable Expression condition, Scope scope) {
    List<Equality> equalities = new ArrayList<>();
    for (Expression conjunct : listConjuncts(condition)) {
      if (conjunct instanceof Operation(String operator, List<Expression> operands)
          && operator.equals("=")) {
        addEquality(
            ConditionAnalysis.findOrigin(operands.getFirst(), scope),
            ConditionAnalysis.findOrigin(operands.getLast(), scope),
            equalities);
      }
    }
    return equalities;
  }

  private static void addEquality(Origin first, Origin second, List<Equality> equalities) {
    if (first instanceof Origin.Stored left
        && second instanceof Origin.Stored right
        && left.isKey()
        && right.isKey()
        && ConditionAnalysis.areColocated(left.use(), right.use())) {
      equalities.add(new Equality(left.use(), right.use()));
      equalities.add(new Equality(right.use(), left.use()));
    }
  }

  private static List<Expression> listConjuncts(@Nullable Expression condition) {
    if (condition instanceof Operation(String operator, List<Expression> operands)
        && operator.equals("AND")) {
      return operands.stream().flatMap(operand -> listConjuncts(operand).stream()).toList();
    }
    return condition == null ? List.of() : List.of(condition);
  }

  /** Returns the expressions of a block, except its conditions on rows. */
  private static List<Expression> listExpressions(Query.Select select, List<Expression> orderBy) {
    List<Expression> expressions = new ArrayList<>(orderBy);
    select.items().forEach(item -> expressions.add(item.value()));
    expressions.addAll(select.groupBy());
    expressions.addAll(select.laterExpressions());
    return expressions;
  }

  private static @Nullable Group findGroup(List<Group> groups, TableUse use) {
    return groups.stream().filter(group -> group.uses.contains(use)).findFirst().orElse(null);
  }

  private static Group unite(List<Group> groups) {
    Group united = new Group();
    groups.forEach(group -> united.uses.addAll(group.uses));
    return united;
  }

  private static List<Group> concatenate(List<Group> first, List<Group> second) {
    List<Group> groups = new ArrayList<>(first);
    groups.addAll(second);
    return groups;
  }

  private static List<String> listNames(List<Group> groups) {
    return unite(groups).uses.stream().map(use -> use.table).distinct().sorted().toList();
  }
}
