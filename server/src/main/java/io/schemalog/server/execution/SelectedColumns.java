package io.schemalog.server.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toUnmodifiableMap;
import static java.util.stream.Collectors.toUnmodifiableSet;

import io.schemalog.plan.Expression;
import io.schemalog.plan.Parameters;
import io.schemalog.plan.Plan;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What a SELECT tells its client of a table's columns.
 *
 * @param omitsRows whether an OFFSET or the router's merge may discard selected rows
 */
public record SelectedColumns(Plan.Select plan, Parameters parameters, boolean omitsRows) {
  /** Returns the ids of the columns that the result depends on, other than by computed values. */
  public Set<Integer> listExaminedIds() {
    return plan.aggregates().isEmpty()
        ? collectColumnIds(
            Stream.concat(listOutputs(), listCriteria().flatMap(SelectedColumns::listLeaves)))
        : Set.of();
  }

  /**
   * Returns the ids of the columns that each computed value depends on, by a digest that is equal
   * where another SELECT computes the same value. That of aggregates covers the selection too.
   */
  public Map<UUID, Set<Integer>> listComputedValues() {
    if (plan.aggregates().isEmpty()) {
      return listOutputs()
          .filter(Expression.Call.class::isInstance)
          .collect(
              toUnmodifiableMap(
                  SelectedColumns::computeDigest,
                  output -> collectColumnIds(listLeaves(output)),
                  (ids, _) -> ids));
    }
    Stream<Expression> inputs =
        Stream.concat(plan.aggregates().stream().map(Plan.Aggregate::argument), listCriteria());
    return Map.of(
        computeDigest(plan.outputs(), plan.aggregates(), plan.selection(), parameters.values()),
        collectColumnIds(inputs.flatMap(SelectedColumns::listLeaves)));
  }

  /** Returns the ids of the columns that the result has unchanged. */
  public Set<Integer> listReturnedIds() {
    return collectColumnIds(listOutputs());
  }

  private Stream<Expression> listOutputs() {
    return plan.outputs().stream().map(Plan.Output::expression);
  }

  private Stream<Expression> listCriteria() {
    return Stream.concat(
        plan.selection().conditions().stream(),
        plan.selection().order().stream().map(Plan.SortKey::expression));
  }

  private static UUID computeDigest(Object... parts) {
    return UUID.nameUUIDFromBytes(Arrays.deepToString(parts).getBytes(UTF_8));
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
