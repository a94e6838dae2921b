package io.schemalog.sql.query;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.plan.AggregateFunction;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Operator;
import io.schemalog.plan.Plan;
import io.schemalog.plan.Refusals;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Resolves the names in expressions against a definition, and records the columns they read. */
final class ExpressionBinder {
  private final TableDefinition definition;
  private final Map<Integer, Column> readColumnsById = new HashMap<>();
  private List<ColumnType> aggregateTypes = List.of();

  ExpressionBinder(TableDefinition definition) {
    this.definition = definition;
  }

  static SqlException createUnknownColumnError(String name, String clause) {
    return new SqlException(
        SqlError.UNKNOWN_COLUMN, "Unknown column '" + name + "' in '" + clause + "'");
  }

  static boolean readsColumn(Expression expression) {
    return expression instanceof Expression.Call call
        ? call.operands().stream().anyMatch(ExpressionBinder::readsColumn)
        : expression instanceof Expression.Field field && field.source() == Expression.Source.TABLE;
  }

  Collection<Column> getReadColumns() {
    return readColumnsById.values();
  }

  void setAggregateTypes(List<ColumnType> types) {
    aggregateTypes = types;
  }

  /** {@code clause} names the part of the statement in errors. */
  Expression bind(Expression expression, String clause) {
    return switch (expression) {
      case Expression.Constant _, Expression.Parameter _ -> expression;
      case Expression.Name name -> bindColumn(name.source(), name.name(), clause);
      case Expression.Field aggregate ->
          new Expression.Field(
              aggregate.source(), 0, aggregate.ordinal(), aggregateTypes.get(aggregate.ordinal()));
      case Expression.Call call -> bindCall(call, clause);
    };
  }

  Expression.Field bindColumn(String name, String clause) {
    return bindColumn(Expression.Source.TABLE, name, clause);
  }

  Plan.Aggregate bindAggregate(Plan.Aggregate aggregate, String clause) {
    Expression argument = bind(aggregate.argument(), clause);
    if (aggregate.function() == AggregateFunction.MIN
        || aggregate.function() == AggregateFunction.MAX) {
      checkComparable(argument);
    }
    return new Plan.Aggregate(aggregate.function(), argument);
  }

  /** Refuses a value whose order Schemalog does not implement. */
  void checkComparable(Expression expression) {
    if (expression instanceof Expression.Call call
        && (call.operator() == Operator.COALESCE || call.operator() == Operator.CONCAT)) {
      call.operands().forEach(this::checkComparable);
    }
    if (expression instanceof Expression.Field field && field.columnId() != 0) {
      String name = definition.columns().get(field.ordinal()).name();
      Collation collation = field.type().collation();
      if (field.type().kind() == TypeKind.JSON) {
        throw Refusals.create("comparing the JSON column '" + name + "'");
      }
      if (collation != null && !collation.isComparable()) {
        throw Refusals.create(
            "comparing the column '%s', whose collation is %s and not %s"
                .formatted(name, collation.name(), Collation.DEFAULT.name()));
      }
    }
  }

  private Expression bindCall(Expression.Call call, String clause) {
    List<Expression> operands = new ArrayList<>();
    for (Expression operand : call.operands()) {
      operands.add(bind(operand, clause));
    }
    if (call.operator().isComparison()) {
      operands.forEach(this::checkComparable);
    }
    return new Expression.Call(call.operator(), operands);
  }

  private Expression.Field bindColumn(Expression.Source source, String name, String clause) {
    int ordinal = definition.findOrdinal(name);
    if (ordinal < 0) {
      throw createUnknownColumnError(name, clause);
    }
    Column column = definition.columns().get(ordinal);
    readColumnsById.put(column.id(), column);
    return Expression.Field.of(source, definition, ordinal);
  }
}
