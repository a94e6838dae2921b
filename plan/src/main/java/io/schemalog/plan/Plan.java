package io.schemalog.plan;

import io.schemalog.catalog.ColumnType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement resolved against a table definition. It has no table name and no literals, and its
 * encoding names columns by id, so it fits every definition that has those columns and types.
 */
public sealed interface Plan {
  PlanKind kind();

  /**
   * A read. With aggregates, it yields one row, and {@code outputs} read the aggregates' values.
   *
   * @param partial whether the router merges the result with those of other shards, in which case
   *     the rows before the offset are returned too
   */
  record Select(
      Selection selection,
      List<Aggregate> aggregates,
      List<Output> outputs,
      boolean distinct,
      boolean partial,
      boolean locking)
      implements Plan {
    @Override
    public PlanKind kind() {
      return locking ? PlanKind.SELECT_FOR_UPDATE : PlanKind.SELECT;
    }
  }

  /** Inserts {@link Parameters#rows}, each of which has one value for each of {@code columns}. */
  record Insert(List<Expression.Field> columns, List<Assignment> onDuplicateKey) implements Plan {
    @Override
    public PlanKind kind() {
      return PlanKind.INSERT;
    }
  }

  /** Applies the assignments from left to right, each seeing the earlier ones' values. */
  record Update(Selection selection, List<Assignment> assignments) implements Plan {
    @Override
    public PlanKind kind() {
      return PlanKind.UPDATE;
    }
  }

  /** Deletes the selected rows. */
  record Delete(Selection selection) implements Plan {
    @Override
    public PlanKind kind() {
      return PlanKind.DELETE;
    }
  }

  /**
   * Which rows a statement reads, and in which order.
   *
   * @param conditions the conjuncts of WHERE
   */
  record Selection(
      List<Expression> conditions,
      List<SortKey> order,
      @Nullable Expression offset,
      @Nullable Expression limit) {}

  /** One expression of ORDER BY. */
  record SortKey(Expression expression, boolean descending) {}

  /** A result column, whose value is converted to {@code type}. */
  record Output(Expression expression, ColumnType type) {}

  /** An aggregate over the selected rows. */
  record Aggregate(AggregateFunction function, Expression argument) {}

  /** Sets {@code column} to {@code value}, or to its default if that is null. */
  record Assignment(Expression.Field column, @Nullable Expression value) {}
}
