package io.schemalog.sql.merge;

import static io.schemalog.sql.routing.SpreadQuery.createRefusal;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind.Family;
import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Expression.Call;
import io.schemalog.sql.dml.Expression.ColumnReference;
import io.schemalog.sql.dml.Expression.Literal;
import io.schemalog.sql.dml.Expression.Operation;
import io.schemalog.sql.dml.Query;
import io.schemalog.sql.dml.SyntaxDetails;
import io.schemalog.sql.dml.SyntaxDetails.Span;
import io.schemalog.sql.merge.Term.Clause;
import io.schemalog.sql.routing.SpreadQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Resolves the names of the outermost block's expressions as MySQL does, and rewrites them. */
record BlockTerms(Query.Select select, SyntaxDetails details, SourceText text, SpreadQuery query) {
  private static final Set<String> ARITHMETIC = Set.of("+", "-", "*", "/", "%", "MOD");

  /** The operators and functions whose values are integers or dates. */
  private static final Set<String> PLAIN_OPERATIONS =
      Set.of(
          ("=,<=>,<,>,<=,>=,<>,!=,AND,OR,XOR,NOT,IN,NOT IN,BETWEEN,NOT BETWEEN,LIKE,NOT LIKE,"
                  + "IS NULL,IS NOT NULL,EXISTS,DIV,COUNT,BIT_AND,BIT_OR,BIT_XOR,CHAR_LENGTH,DATE,"
                  + "DATEDIFF,DAY,EXTRACT,FIELD,HOUR,ISNULL,LENGTH,MATCH,MONTH,RAND,"
                  + "DENSE_RANK,RANK,ROW_NUMBER,WEEK,YEAR")
              .split(","));

  Term getItem(int index) {
    return new Term(select.items().get(index).value(), Clause.SELECT);
  }

  /** Returns the index of the select list's element with the name {@code column}, or -1. */
  int findItem(ColumnReference column) {
    int found = -1;
    for (int index = select.items().size() - 1; column.table() == null && index >= 0; index--) {
      Query.Item item = select.items().get(index);
      String name =
          item.alias() == null && item.value() instanceof ColumnReference named
              ? named.name()
              : item.alias();
      found = column.name().equalsIgnoreCase(name) ? index : found;
    }
    return found;
  }

  /** Returns the element of the select list that {@code term} names, or else {@code term}. */
  Term resolveAlias(Term term) {
    if (!(term.expression() instanceof ColumnReference column) || term.clause() == Clause.SELECT) {
      return term;
    }
    int index = findItem(column);
    boolean isColumn =
        query.mayHaveColumn(select, column)
            && (term.clause() == Clause.COLUMNS_FIRST
                || select.groupBy().stream()
                    .anyMatch(key ->
                        key instanceof ColumnReference grouped
                            && grouped.name().equalsIgnoreCase(column.name())));
    return index < 0 || isColumn ? term : getItem(index);
  }

  /** Returns whether {@code term}, or what it names, has a node that satisfies {@code test}. */
  boolean contains(Term term, Predicate<Expression> test) {
    List<Term> pending = new ArrayList<>(List.of(term));
    while (!pending.isEmpty()) {
      Term next = resolveAlias(pending.removeLast());
      if (test.test(next.expression())) {
        return true;
      }
      pending.addAll(listOperands(next));
    }
    return false;
  }

  boolean hasAggregate(Term term) {
    return contains(term, details::isAggregate);
  }

  /** Returns whether only a shard's own statement can compute {@code term}. */
  boolean usesRows(Term term) {
    return contains(
        term,
        node ->
            node instanceof ColumnReference
                || node instanceof Expression.Subquery
                || (node instanceof Operation operation && operation.operator().equals("@")));
  }

  /** Returns whether {@code term} can be an element of a select list. */
  boolean isSelectable(Term term) {
    Expression node = term.expression();
    return details.findSpan(node) != null && !(node instanceof Expression.Row) && !isInterval(node);
  }

  List<Term> listOperands(Term term) {
    Expression node = term.expression();
    Clause clause =
        term.clause() == Clause.HAVING && details.isAggregate(node)
            ? Clause.COLUMNS_FIRST
            : term.clause();
    // The parser takes the unit for a column.
    boolean hasUnit =
        node instanceof Call call
            && (call.name().equals("TIMESTAMPDIFF") || call.name().equals("TIMESTAMPADD"));
    return node.operands().stream()
        .skip(hasUnit ? 1 : 0)
        .map(operand -> new Term(operand, clause))
        .toList();
  }

  /** Returns the text of {@code term} for a select list, where no alias is known. */
  Sql render(Term term) {
    return render(term, _ -> null);
  }

  /** Does the same, with the outermost nodes replaced for which {@code replacer} gives a text. */
  Sql render(Term root, Function<Term, @Nullable Sql> replacer) {
    Term term = resolveAlias(root);
    Span whole = getSpan(term);
    List<Object> parts = new ArrayList<>();
    int offset = whole.start();
    List<Term> pending = new ArrayList<>(List.of(term));
    while (!pending.isEmpty()) {
      Term next = pending.removeLast();
      Term named = resolveAlias(next);
      Sql replacement =
          named.clause() != next.clause()
              ? render(named, replacer).insertInto("($)")
              : replacer.apply(next);
      if (replacement == null) {
        pending.addAll(listOperands(next).reversed());
      } else {
        Span span = getSpan(next);
        parts.add(text.copy(offset, span.start()));
        parts.add(replacement);
        offset = span.end();
      }
    }
    parts.add(text.copy(offset, whole.end()));
    return Sql.concatenate(parts.toArray());
  }

  /** Returns the text of {@code expression} as the client wrote it. */
  Sql copy(Expression expression) {
    return text.copy(getSpan(new Term(expression, Clause.SELECT)));
  }

  ValueType findType(Term root) {
    Term term = resolveAlias(root);
    Expression node = term.expression();
    if (node instanceof ColumnReference column) {
      ColumnType type = query.findType(select, column);
      return type == null ? ValueType.UNKNOWN : ValueType.of(type);
    }
    String name =
        switch (node) {
          case Call call -> call.name();
          case Operation operation -> operation.operator();
          default -> "";
        };
    if (name.equals("MIN") || name.equals("MAX")) {
      return findType(listOperands(term).getFirst()).toExtremum();
    } else if (PLAIN_OPERATIONS.contains(name) || node instanceof Literal(Long _)) {
      return ValueType.PLAIN;
    } else if (name.equals("SUM") || name.equals("AVG")) {
      return listOperands(term).stream().anyMatch(this::mayBeRounded)
          ? ValueType.ROUNDED
          : ValueType.PLAIN;
    } else if (ARITHMETIC.contains(name)
        && node.operands().stream().noneMatch(BlockTerms::isInterval)) {
      return mayBeRounded(term) ? ValueType.ROUNDED : ValueType.PLAIN;
    }
    return ValueType.UNKNOWN;
  }

  /** A quotient has hidden digits, as has a {@code FLOAT} or a {@code DOUBLE} with a scale. */
  private boolean mayBeRounded(Term term) {
    return contains(
        term,
        node ->
            switch (node) {
              case Operation operation -> operation.operator().equals("/");
              case ColumnReference column -> {
                ColumnType type = query.findType(select, column);
                yield type == null
                    || type.family() == Family.FLOAT
                    || type.family() == Family.DOUBLE;
              }
              default -> node instanceof Expression.Subquery;
            });
  }

  private static boolean isInterval(Expression node) {
    return node instanceof Operation operation && operation.operator().equals("INTERVAL");
  }

  private Span getSpan(Term term) {
    Span span = details.findSpan(term.expression());
    if (span == null) {
      throw createRefusal("this use of a column or a subquery beside an aggregate");
    }
    return span;
  }
}
