package io.schemalog.sql.merge;

import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Expression.ColumnReference;
import io.schemalog.sql.dml.Query;
import io.schemalog.sql.dml.SyntaxDetails;
import io.schemalog.sql.dml.TableReference;
import io.schemalog.sql.merge.MergePlan.Area;
import io.schemalog.sql.merge.MergePlan.Field;
import io.schemalog.sql.merge.MergePlan.Summary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that only counts the rows of {@code inner}, or tests for one, as ORMs write it. */
record SummarizedQuery(Query inner, Summary summary) {
  private static final int MAX_LABEL_LENGTH = 255;

  /** Returns null unless {@code query} is one. */
  static @Nullable SummarizedQuery find(Query query, SyntaxDetails details, SourceText text) {
    SyntaxDetails.QueryClauses clauses = details.getClauses(query);
    if (query.terms().size() > 1
        || !(query.terms().getFirst() instanceof Query.Select select)
        || !query.commonTables().isEmpty()
        || clauses.count() != null
        || clauses.locking() != null
        || select.items().size() > 1
        || select.where() != null
        || !select.groupBy().isEmpty()
        || !select.laterExpressions().isEmpty()) {
      return null;
    }
    Query.Item item = select.items().getFirst();
    SyntaxDetails.Span span = details.findSpan(item.value());
    if (span == null || (item.alias() != null && !item.alias().matches("[ -~]*"))) {
      return null;
    }
    String written = item.alias() != null ? item.alias() : text.copy(span).text();
    String label = written.substring(0, Math.min(written.length(), MAX_LABEL_LENGTH));
    SummarizedQuery found = null;
    if (select.from() == null
        && item.value() instanceof Expression.Operation(String operator, List<Expression> operands)
        && operator.equals("EXISTS")) {
      Query inner = ((Expression.Subquery) operands.getFirst()).query();
      found = new SummarizedQuery(inner, new Summary(label, true, null));
    } else if (select.from() instanceof TableReference.Derived table
        && table.columnNames().isEmpty()
        && item.value() instanceof Expression.Call call
        && call.name().equals("COUNT")
        && details.isAggregate(call)
        && !details.hasModifier(call, SyntaxDetails.Modifier.DISTINCT)) {
      found = findCount(table.query(), call.operands(), label);
    }
    return found != null && found.inner.commonTables().isEmpty() ? found : null;
  }

  private static @Nullable SummarizedQuery findCount(
      Query inner, List<Expression> arguments, String label) {
    if (arguments.isEmpty() || arguments.getFirst() instanceof Expression.Literal(Long _)) {
      return new SummarizedQuery(inner, new Summary(label, false, null));
    }
    if (arguments.getFirst() instanceof ColumnReference column
        && inner.terms().getFirst() instanceof Query.Select select
        && column.name().equalsIgnoreCase(select.items().getFirst().alias())) {
      return new SummarizedQuery(inner, new Summary(label, false, new Field(Area.LEADING, 0)));
    }
    return null;
  }
}
