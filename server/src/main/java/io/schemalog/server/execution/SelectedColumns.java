package io.schemalog.server.execution;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.schemalog.plan.Expression;
import io.schemalog.plan.Plan;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What a SELECT tells its client of a table's columns.
 *
 * @param omitsRows whether an OFFSET or the router's merge may discard selected rows
 */
public record SelectedColumns(Plan.Select plan, boolean omitsRows) {
  /** Returns the ids of the columns that the result depends on. */
  public Set<Integer> listExaminedIds() {
    return collectColumnIds(
        Stream.of(
                plan.outputs().stream().map(Plan.Output::expression),
                plan.aggregates().stream().map(Plan.Aggregate::argument),
                plan.selection().conditions().stream(),
                plan.selection().order().stream().map(Plan.SortKey::expression))
            .flatMap(Function.identity())
            .flatMap(SelectedColumns::listLeaves));
  }

  /** Returns the ids of the columns whose value the client gets for every selected row. */
  public Set<Integer> listReturnedIds() {
    return omitsRows
        ? Set.of()
        : collectColumnIds(plan.outputs().stream().map(Plan.Output::expression));
  }

  private static Stream<Expression> listLeaves(Expression expression) {
    return expression instanceof Expression.Call call
        ? call.operands().stream().flatMap(SelectedColumns::listLeaves)
        : Stream.of(expression);
  }

  private static Set<Integer> collectColumnIds(Stream<Expression> expressions) {
    return expressions
        .filter(Expression.Field.class::isInstance)
        .map(Expression.Field.class::cast)
        .filter(field -> field.source() == Expression.Source.TABLE)
        .map(Expression.Field::columnId)
        .collect(toUnmodifiableSet());
  }
}
