package io.schemalog.sql.query;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.CharacterSets;
import io.schemalog.plan.AggregateFunction;
import io.schemalog.plan.CollationRules;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Operator;
import io.schemalog.plan.Plan;
import io.schemalog.plan.Refusals;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Resolves the names in expressions against a definition, and records the columns they read. */
public final class ExpressionBinder {
  /** Its conditions select rows by the shard's own types, without {@link OperandWidening}. */
  static final String WHERE_CLAUSE = "where clause";

  private final TableDefinition definition;
  private final OperandWidening widening;
  private final Map<Integer, Column> readColumnsById = new HashMap<>();
  private List<Plan.Aggregate> aggregates = List.of();
  private List<ColumnType> aggregateTypes = List.of();

  public ExpressionBinder(TableDefinition definition, OperandWidening widening) {
    this.widening = widening;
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

  public void setAggregates(List<Plan.Aggregate> selected, List<ColumnType> types) {
    aggregates = selected;
    aggregateTypes = types;
  }

  /** {@code clause} names the part of the statement in errors. */
  public Expression bind(Expression expression, String clause) {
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
    checkComparable(expression, CollationRules.deriveCollation(expression));
  }

  /** Refuses to store computed text as bytes that would be in another character set in MySQL. */
  void checkAssignable(Expression.Field column, Expression value) {
    if (value instanceof Expression.Call && column.type().family() == TypeKind.Family.BYTES) {
      visitColumns(value, this::checkUsableAsBytes);
    }
  }

  private void checkComparable(Expression operand, Collation collation) {
    visitColumns(
        operand,
        field -> {
          Collation declared = field.type().collation();
          if (field.type().kind() == TypeKind.JSON) {
            throw Refusals.create("comparing the JSON column '" + getName(field) + "'");
          } else if (declared != null && !declared.isComparable()) {
            throw Refusals.create(
                "comparing the column '%s', whose collation is %s"
                    .formatted(getName(field), declared.name()));
          } else if (collation.equals(Collation.BINARY)) {
            checkUsableAsBytes(field);
          }
        });
    if (collation.equals(CollationRules.CONFLICT)) {
      throw new SqlException(
          SqlError.ILLEGAL_COLLATION_MIX,
          "Illegal mix of collations: the compared columns have different ones");
    }
  }

  private void checkUsableAsBytes(Expression.Field field) {
    Collation collation = field.type().collation();
    if (collation != null && !CharacterSets.isUtf8Subset(collation.charset())) {
      throw Refusals.create(
          "an expression that uses the %s column '%s' as a binary string"
              .formatted(collation.charset(), getName(field)));
    }
  }

  /** Visits the table's columns that can supply the value of {@code expression}, or part of it. */
  private static void visitColumns(Expression expression, Consumer<Expression.Field> visitor) {
    if (expression instanceof Expression.Call call
        && (call.operator() == Operator.COALESCE || call.operator() == Operator.CONCAT)) {
      call.operands().forEach(operand -> visitColumns(operand, visitor));
    } else if (expression instanceof Expression.Field field && field.columnId() != 0) {
      visitor.accept(field);
    }
  }

  private String getName(Expression.Field field) {
    return definition.columns().get(field.ordinal()).name();
  }

  private Expression bindCall(Expression.Call call, String clause) {
    List<Expression> operands = new ArrayList<>();
    for (Expression operand : call.operands()) {
      Expression value = bind(operand, clause);
      value = clause.equals(WHERE_CLAUSE) ? value : widening.convertOperand(value);
      operands.add(call.operator() == Operator.CONCAT ? removeSumScale(value) : value);
    }
    Expression.Call bound = new Expression.Call(call.operator(), operands);
    if (call.operator().isComparison()) {
      operands.forEach(operand -> checkComparable(operand, bound.collation()));
    }
    return bound;
  }

  /** As a string, MySQL's SUM of approximate numbers has all its digits, whatever their scale. */
  private Expression removeSumScale(Expression operand) {
    return operand instanceof Expression.Field field
            && field.source() == Expression.Source.AGGREGATES
            && aggregates.get(field.ordinal()).function() == AggregateFunction.SUM
        ? new Expression.Field(
            field.source(), 0, field.ordinal(), ResultTypes.removeFixedScale(field.type()))
        : operand;
  }

  private Expression.Field bindColumn(Expression.Source source, String name, String clause) {
    int ordinal = definition.resolveOrdinal(name);
    if (ordinal < 0) {
      throw createUnknownColumnError(name, clause);
    }
    Column column = definition.columns().get(ordinal);
    readColumnsById.put(column.id(), column);
    return Expression.Field.of(source, definition, ordinal);
  }
}
