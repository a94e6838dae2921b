package io.schemalog.sql.query.merge;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnAlias;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.ColumnConflict;
import io.schemalog.catalog.identity.ColumnCorrespondence;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.plan.CollationRules;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Plan;
import io.schemalog.sql.query.CommonTypes;
import io.schemalog.sql.query.OperandWidening;
import io.schemalog.sql.query.QueryPlan;
import io.schemalog.sql.query.ResultColumn;
import io.schemalog.sql.query.syntax.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The columns of a multi-shard result, and where each plan's rows have them. Columns are matched by
 * name, never by position, since the shards' definitions differ while a change rolls out. A name
 * that means different columns on different shards is refused: see {@link ColumnCorrespondence}.
 */
final class MergedLayout {
  private final Statement.Select select;
  private final List<QueryPlan> plans;
  private final List<ResultColumn> columns = new ArrayList<>();

  /** For each merged column, its index among the columns of each of {@link #plans}. */
  private final List<int[]> columnIndexes = new ArrayList<>();

  /** Throws a retryable error if the distinct {@code plans} have no common result. */
  MergedLayout(Statement.Select select, List<QueryPlan> plans) {
    this.select = select;
    this.plans = plans;
    checkReadColumns();
    if (plans.size() > 1) {
      OperandWidening.listOperands(select).forEach(this::checkOperandTypes);
    }
    int[] nextIndexes = new int[plans.size()];
    for (Statement.Item item : select.items()) {
      boolean isStar = item.expression() == null;
      if (isStar) {
        addCommonColumns(nextIndexes);
      } else {
        addColumn(nextIndexes.clone());
      }
      Arrays.setAll(
          nextIndexes,
          plan -> nextIndexes[plan] + (isStar ? getDefinition(plan).columns().size() : 1));
    }
  }

  List<ResultColumn> getColumns() {
    return columns;
  }

  /** Returns, for each merged column, its ordinal in the rows of {@code plan}. */
  int[] findOrdinals(QueryPlan plan) {
    int planIndex = plans.indexOf(plan);
    return columnIndexes.stream().mapToInt(indexes -> indexes[planIndex]).toArray();
  }

  /** Returns the common type of each aggregate. */
  List<ColumnType> mergeAggregateTypes() {
    return IntStream.range(0, select.aggregates().size())
        .mapToObj(index ->
            mergeComparedTypes("an aggregate", plan -> plan.getAggregateTypes().get(index)))
        .toList();
  }

  /** Returns the sort keys, as fields that are numbered from 0 and have their common types. */
  List<Plan.SortKey> mergeSortKeys() {
    List<Plan.SortKey> keys = new ArrayList<>();
    for (Statement.Ordering ordering : select.selection().order()) {
      int index = keys.size();
      if (ordering.positional()) {
        checkPosition((Expression.Constant) ordering.expression());
      }
      Function<QueryPlan, ColumnType> getType =
          plan -> plan.rowTypes().get(plan.columns().size() + index);
      ColumnType type = mergeComparedTypes("a sort key", getType);
      for (QueryPlan plan : plans) {
        checkSameOrder(getType.apply(plan), type);
      }
      keys.add(
          new Plan.SortKey(
              new Expression.Field(Expression.Source.TABLE, 0, index, type),
              ordering.descending()));
    }
    return keys;
  }

  /** For {@code *} this covers the omitted columns too, since each plan reads all of its own. */
  private void checkReadColumns() {
    for (QueryPlan plan : plans) {
      for (QueryPlan other : plans) {
        if (plan.definition().equals(other.definition())) {
          continue;
        }
        ColumnCorrespondence correspondence =
            ColumnCorrespondence.between(plan.definition(), other.definition());
        for (Column column : plan.readColumns()) {
          ColumnConflict conflict = correspondence.findConflict(column);
          if (conflict != null) {
            throw createMismatch(conflict.describe());
          }
        }
      }
    }
  }

  /** Refuses an expression that gives equal rows different values on different shards. */
  private void checkOperandTypes(OperandWidening.Operand operand) {
    ColumnType first = plans.getFirst().getOperandType(operand.name());
    for (QueryPlan plan : plans) {
      ColumnType other = plan.getOperandType(operand.name());
      if (!hasEquivalentValues(first, other, operand)
          && !hasEquivalentValues(other, first, operand)) {
        throw createMismatch(
            "an expression uses column '%s', which is %s on some and %s on others"
                .formatted(operand.name(), first, other));
      }
    }
  }

  private static boolean hasEquivalentValues(
      ColumnType narrow, ColumnType wide, OperandWidening.Operand operand) {
    boolean sameScale = narrow.scale() == wide.scale();
    return switch (narrow.family()) {
      case INTEGER, DECIMAL ->
          CommonTypes.isExactNumber(wide) && (sameScale || !operand.dependsOnScale());
      case DATE, DATETIME, TIME ->
          TypeConversion.isWidening(narrow, wide)
              && ((sameScale && narrow.family() == wide.family()) || !operand.dependsOnScale());
      default ->
          TypeConversion.preservesEncoding(narrow, wide)
              && CommonTypes.hasFixedScale(narrow) == CommonTypes.hasFixedScale(wide);
    };
  }

  private void addCommonColumns(int[] firstIndexes) {
    for (Column column : getDefinition(0).columns()) {
      int[] ordinals =
          plans.stream().mapToInt(plan -> findNamesake(column, plan.definition())).toArray();
      if (Arrays.stream(ordinals).allMatch(ordinal -> ordinal >= 0)) {
        Arrays.setAll(ordinals, plan -> ordinals[plan] + firstIndexes[plan]);
        addColumn(ordinals);
      }
    }
  }

  private static int findNamesake(Column column, TableDefinition definition) {
    int ordinal = definition.resolveOrdinal(column.name());
    ColumnAlias alias = column.alias();
    return ordinal >= 0 || alias == null ? ordinal : definition.resolveOrdinal(alias.name());
  }

  private void addColumn(int[] indexes) {
    Function<QueryPlan, ResultColumn> getColumn =
        plan -> plan.columns().get(indexes[plans.indexOf(plan)]);
    ResultColumn first = getColumn.apply(plans.getFirst());
    String subject = "column '" + first.name() + "'";
    Function<QueryPlan, ColumnType> getType = getColumn.andThen(ResultColumn::type);
    ColumnType type =
        select.distinct() ? mergeComparedTypes(subject, getType) : mergeTypes(subject, getType);
    boolean nullable = plans.stream().map(getColumn).anyMatch(ResultColumn::nullable);
    columns.add(new ResultColumn(first.name(), type, nullable, first.source()));
    columnIndexes.add(indexes);
  }

  /** Shards that compare by different collations have no common order, minimum or duplicates. */
  private ColumnType mergeComparedTypes(String subject, Function<QueryPlan, ColumnType> getType) {
    ColumnType merged = mergeTypes(subject, getType);
    ColumnType first = getType.apply(plans.getFirst());
    if (CommonTypes.hasFixedScale(merged)
        && plans.stream().map(getType).anyMatch(type -> type.kind() != merged.kind())) {
      throw createMismatch(subject + " is rounded to a FLOAT on some and to a DOUBLE on others");
    }
    Collation collation = first.collation();
    for (QueryPlan plan : plans) {
      Collation other = getType.apply(plan).collation();
      if (collation == null || other == null) {
        return merged;
      }
      if (!Objects.equals(collation.findCollator(), other.findCollator())) {
        throw createMismatch(
            "%s has collation %s on some and %s on others"
                .formatted(subject, collation.name(), other.name()));
      }
      collation = CollationRules.combine(collation, other);
    }
    return merged.withCollation(requireNonNull(collation));
  }

  private ColumnType mergeTypes(String subject, Function<QueryPlan, ColumnType> getType) {
    ColumnType merged = getType.apply(plans.getFirst());
    for (QueryPlan plan : plans) {
      ColumnType type = getType.apply(plan);
      ColumnType common = CommonTypes.findCommonType(merged, type);
      if (common == null) {
        throw createMismatch(subject + " is " + merged + " on some and " + type + " on others");
      }
      merged = common;
    }
    return merged;
  }

  /** After {@code *}, one position can be different columns on different shards. */
  private void checkPosition(Expression.Constant position) {
    int index = ((Long) requireNonNull(position.value())).intValue() - 1;
    if (index >= columns.size()
        || Arrays.stream(columnIndexes.get(index)).anyMatch(planIndex -> planIndex != index)) {
      throw createMismatch("ORDER BY " + (index + 1) + " is not the same column on all of them");
    }
  }

  /** A shard that sorts labels differently has applied LIMIT to the wrong rows. */
  private static void checkSameOrder(ColumnType type, ColumnType merged) {
    if (!merged.containsLabelsInOrder(type)) {
      throw createMismatch("they sort a key of type " + type + " in different orders");
    }
  }

  private TableDefinition getDefinition(int planIndex) {
    return plans.get(planIndex).definition();
  }

  static SqlException createMismatch(String difference) {
    return new SqlException(
        SqlError.SCHEMA_MISMATCH,
        "The shards differ: " + difference + "; retry when the change has reached all of them");
  }
}
