package io.schemalog.sql.dml;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the syntax tree omits because only a statement that is rewritten needs it: the offsets of
 * its parts, and the clauses that do not affect its shards. Nodes are compared by identity.
 */
public final class SyntaxDetails {
  /** A range of the statement's characters, from the start of a token to the end of one. */
  public record Span(int start, int end) {}

  /**
   * The clauses of a query block.
   *
   * @param itemsEnd the offset after the select list
   * @param whereEnd the offset after {@code FROM} and {@code WHERE}
   */
  public record SelectClauses(
      boolean isDistinct, int itemsEnd, int whereEnd, @Nullable Expression having) {}

  /**
   * The clauses of a query expression. {@code offset} and {@code count} are literals or parameters.
   *
   * @param body from the first token to the end of the last term
   * @param isUnionAll whether it has no other set operator
   * @param isUnionDistinct whether it has only unions, of which the last removes duplicates
   * @param locking its {@code FOR UPDATE} and the like, or null
   */
  public record QueryClauses(
      Span body,
      boolean isUnionAll,
      boolean isUnionDistinct,
      @Nullable Expression offset,
      @Nullable Expression count,
      @Nullable Span locking) {}

  /** A keyword that modifies an expression. */
  public enum Modifier {
    /** Of a sort key. */
    DESCENDING,
    /** Of an aggregate. */
    DISTINCT,
    /** Of a call with {@code OVER}. */
    WINDOW,
    /** Of a key of {@code PARTITION BY}. */
    PARTITION
  }

  final IdentityHashMap<Expression, Span> spans = new IdentityHashMap<>();
  final IdentityHashMap<Query.Select, SelectClauses> selects = new IdentityHashMap<>();
  final IdentityHashMap<Query, QueryClauses> queries = new IdentityHashMap<>();

  final IdentityHashMap<Expression.ColumnReference, Span> nameSpans = new IdentityHashMap<>();
  final IdentityHashMap<Query.Item, Span> itemSpans = new IdentityHashMap<>();
  List<Expression.ColumnReference> insertColumns = List.of();

  /** The offset of the parenthesis that ends an insert's column list, or -1. */
  int columnListEnd = -1;

  /** The offset of the first assignment of an {@code INSERT ... SET}, or -1. */
  int assignmentsStart = -1;

  boolean hasWriteLimit;

  private final Map<Modifier, Set<Expression>> modified = new EnumMap<>(Modifier.class);

  /**
   * Returns the text of an operand, or of an expression that is no operand of a comparison or of
   * arithmetic. It excludes enclosing parentheses. A row of an insert's {@code VALUES} has its text
   * with them. Other nodes have none.
   */
  public @Nullable Span findSpan(Expression expression) {
    return spans.get(expression);
  }

  /** Returns the text of {@code column} with its qualifiers, wherever it stands. */
  public Span getNameSpan(Expression.ColumnReference column) {
    return requireNonNull(nameSpans.get(column));
  }

  /** Returns the text of {@code item} without its alias, or null for that of {@code TABLE}. */
  public @Nullable Span findItemSpan(Query.Item item) {
    return itemSpans.get(item);
  }

  /** Returns what {@link Statement.Insert#columnNames} has the names of. */
  public List<Expression.ColumnReference> listInsertColumns() {
    return insertColumns;
  }

  public int getAssignmentsStart() {
    return assignmentsStart;
  }

  public int getColumnListEnd() {
    return columnListEnd;
  }

  /** Returns whether an {@code UPDATE} or a {@code DELETE} has a {@code LIMIT} of its own. */
  public boolean hasWriteLimit() {
    return hasWriteLimit;
  }

  /** Returns null for a {@code TABLE} statement. */
  public @Nullable SelectClauses findClauses(Query.Select select) {
    return selects.get(select);
  }

  public QueryClauses getClauses(Query query) {
    return requireNonNull(queries.get(query));
  }

  public boolean hasModifier(Expression expression, Modifier modifier) {
    return modified.getOrDefault(modifier, Set.of()).contains(expression);
  }

  /** Returns whether {@code expression} combines the rows of a group. */
  public boolean isAggregate(Expression expression) {
    return expression instanceof Expression.Call call
        && Functions.isAggregate(call.name())
        && !hasModifier(call, Modifier.WINDOW);
  }

  /** Returns {@code roots} and their operands at any depth, without the content of subqueries. */
  public static List<Expression> listNodes(List<? extends Expression> roots) {
    List<Expression> nodes = new ArrayList<>(roots);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.addAll(nodes.get(index).operands());
    }
    return nodes;
  }

  void addModifier(Expression expression, Modifier modifier) {
    modified
        .computeIfAbsent(modifier, _ -> Collections.newSetFromMap(new IdentityHashMap<>()))
        .add(expression);
  }
}
