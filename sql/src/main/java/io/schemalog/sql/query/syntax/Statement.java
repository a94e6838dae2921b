package io.schemalog.sql.query.syntax;

import io.schemalog.plan.Expression;
import io.schemalog.plan.Plan;
import io.schemalog.plan.PlanKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A parsed query. It is independent of any table definition: its expressions refer to columns by
 * {@link Expression.Name}.
 */
public sealed interface Statement {
  PlanKind kind();

  /**
   * A SELECT. Its items refer to {@code aggregates} by index, as fields of an undetermined type.
   */
  record Select(
      List<Item> items,
      List<Plan.Aggregate> aggregates,
      Selection selection,
      boolean distinct,
      boolean locking)
      implements Statement {
    @Override
    public PlanKind kind() {
      return locking ? PlanKind.SELECT_FOR_UPDATE : PlanKind.SELECT;
    }
  }

  /**
   * An INSERT. {@code columns} is null if the statement lists none. {@code rowAliasReferences} are
   * the names that it qualifies by its row alias, which has only the inserted columns.
   */
  record Insert(
      @Nullable List<String> columns,
      List<RowTemplate> rows,
      List<Assignment> onDuplicateKey,
      List<String> rowAliasReferences)
      implements Statement {
    @Override
    public PlanKind kind() {
      return PlanKind.INSERT;
    }
  }

  /** An UPDATE. */
  record Update(List<Assignment> assignments, Selection selection) implements Statement {
    @Override
    public PlanKind kind() {
      return PlanKind.UPDATE;
    }
  }

  /** A DELETE. */
  record Delete(Selection selection) implements Statement {
    @Override
    public PlanKind kind() {
      return PlanKind.DELETE;
    }
  }

  /** An item of the select list. A null {@code expression} is {@code *}. */
  record Item(String name, @Nullable Expression expression) {}

  /** The conjuncts of WHERE, ORDER BY and LIMIT. */
  record Selection(
      List<Expression> conditions,
      List<Ordering> order,
      @Nullable Expression offset,
      @Nullable Expression limit) {}

  /**
   * A sort key. If {@code positional}, it is the constant number of a result column.
   *
   * @param columnAlias the alias by which it names a selected column, if {@code *} is selected too
   */
  record Ordering(
      Expression expression,
      boolean positional,
      boolean descending,
      @Nullable String columnAlias) {}

  /** A null {@code value} is DEFAULT. */
  record Assignment(String column, @Nullable Expression value) {}

  /** A row of VALUES, whose constant expressions use a contiguous range of the parameters. */
  record RowTemplate(List<Expression> values, int firstParameter, int parameterCount) {}
}
